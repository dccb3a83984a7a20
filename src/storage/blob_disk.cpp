#include "storage/blob_disk.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <limits>
#include <map>
#include <mutex>
#include <set>
#include <stdexcept>

#include "blob_store/blob_client.h"
#include "storage/blob/integrity_ledger.h"
#include "storage/blob/segment_pool.h"
#include "storage/blob/summary_cache.h"
#include "storage/directory.h"

namespace gridse::storage {
namespace {

using protocol::Blob;
using protocol::BlobReference;
using protocol::get_segment_id;
using protocol::kPermanentSegmentId;
using protocol::SegmentSummary;

// Maintenance summarizes a segment once it has run this often without a change to it, which takes about 8 s.
constexpr int kIdleRunsBeforeSummary = 16;
// Left free for checkpoints, and for an etcd member on the same file system.
constexpr std::uintmax_t kMaxReservedBytes = std::uintmax_t{512} << 20;
constexpr std::uintmax_t kMaxReservedPercent = 10;

class SegmentedBlobDisk final : public FileBlobDisk {
 public:
  SegmentedBlobDisk(const std::filesystem::path& directory, CorruptionPolicy policy,
                    std::function<void()> on_index_loss)
      : directory_(directory),
        ledger_(directory),
        pool_(directory, policy, std::move(on_index_loss)),
        summaries_(directory) {
    ledger_.load_file(pool_.list_segments());
    for (const SegmentId id : pool_.list_segments()) {
      idle_run_counts_[id] = 0;
    }
  }

  void write_blobs(const std::vector<const Blob*>& blobs) override {
    std::map<SegmentId, std::vector<const Blob*>> batches;
    std::uint64_t byte_count = 0;
    for (const Blob* blob : blobs) {
      batches[get_segment_id(blob->reference().snapshot_id())].push_back(blob);
      byte_count += blob->content().size();
    }
    // An empty write is a probe, and must fail on a full disk too.
    const bool may_use_reserve = !blobs.empty() && std::ranges::all_of(blobs, &Blob::may_use_reserve);
    if (byte_count >= get_available_bytes(may_use_reserve)) {
      throw DiskFullError(fmt::format("{} has no space for {} bytes", directory_.string(), byte_count));
    }
    const std::scoped_lock lock(write_mutex_);
    for (const auto& batch : batches) {
      idle_run_counts_[batch.first] = 0;
      ledger_.track_change(batch.first, [&] {
        pool_.create_and_use_segment(batch.first, [&](Segment& segment) { segment.write_blobs(batch.second); });
      });
      ledger_.add_sample_blob(batch.second.front()->reference());
    }
  }

  std::optional<std::string> read_blob(const BlobReference& reference) override {
    std::optional<std::string> content;
    use_segment_of(reference, [&](Segment& segment) { content = segment.read_blob(reference); });
    return content;
  }

  void delete_blob_if_corrupt(const BlobReference& reference) override {
    const std::scoped_lock lock(write_mutex_);
    const SegmentId id = get_segment_id(reference.snapshot_id());
    idle_run_counts_[id] = 0;
    bool is_deleted = false;
    ledger_.track_change(id, [&] {
      pool_.use_segment(id, [&](Segment& segment) { is_deleted = segment.delete_blob_if_corrupt(reference); });
    });
    if (is_deleted) {
      ledger_.add_missing_blob(reference);
      ledger_.record_corruption();
    }
  }

  bool contains_blob(const BlobReference& reference) override {
    bool is_present = false;
    use_segment_of(reference, [&](Segment& segment) { is_present = segment.contains_blob(reference); });
    return is_present;
  }

  std::vector<BlobReference> list_blobs(const std::optional<BlobReference>& position, std::size_t limit) override {
    std::vector<BlobReference> references;
    std::optional<BlobReference> position_in_segment = position;
    std::optional<SegmentId> id = position ? get_segment_id(position->snapshot_id()) : kPermanentSegmentId;
    while (id && references.size() < limit) {
      visit_blobs(*id, position_in_segment, [&](const BlobReference& reference) {
        references.push_back(reference);
        return references.size() < limit;
      });
      position_in_segment.reset();
      id = find_older_segment(id == kPermanentSegmentId ? std::numeric_limits<SegmentId>::max() : *id);
    }
    return references;
  }

  void visit_blobs(SegmentId id, const std::optional<BlobReference>& position, const BlobVisitor& visitor) override {
    pool_.use_segment(id, [&](Segment& segment) { segment.visit_blobs(position, visitor); });
  }

  std::vector<SegmentId> list_segments() override { return pool_.list_segments(); }

  SegmentSummary summarize_segment(SegmentId id) override {
    // A later checkpoint would change the file version.
    pool_.use_segment(id, &Segment::run_maintenance);
    // No write is in progress under the lock, so a write that the summary lacks changes the version afterwards.
    std::unique_lock lock(write_mutex_);
    const std::string file_version = pool_.read_file_version(id);
    lock.unlock();
    SegmentSummary summary;
    summary.set_segment_id(id);
    visit_blobs(id, std::nullopt, [&summary](const BlobReference& reference) {
      add_to_summary(reference, summary);
      return true;
    });
    if (pool_.read_file_version(id) == file_version) {
      cache_summary(merge_buckets(summary), file_version);
    }
    return summary;
  }

  std::optional<SegmentSummary> find_cached_summary(SegmentId id) override {
    return summaries_.find_summary(id, pool_.read_file_version(id));
  }

  void delete_segments_between(std::int64_t after_id, std::int64_t before_id) override {
    while (const auto id = find_older_segment(get_segment_id(before_id))) {
      if (*id <= after_id) {
        return;
      }
      pool_.delete_segment(*id);
      summaries_.erase_summary(*id);
      ledger_.erase_segment(*id);
    }
  }

  void compact_segment(SegmentId id, const std::vector<Blob>& kept_blobs) override {
    std::set<std::string> kept_digests;
    for (const Blob& blob : kept_blobs) {
      kept_digests.insert(blob.reference().digest());
    }
    bool has_other_blob = false;
    visit_blobs(id, std::nullopt, [&](const BlobReference& reference) {
      has_other_blob = !kept_digests.contains(reference.digest());
      return !has_other_blob;
    });
    if (!has_other_blob) {
      return;
    }
    try {
      pool_.replace_log(id, [&](BlobLog& log) {
        for (const Blob& blob : kept_blobs) {
          log.append_blobs(std::array{&blob});
        }
      });
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_space_on_device) {
        throw;
      }
      spdlog::warn("cannot delete the expired blobs of segment {}: {}", id, error.what());
      return;
    }
    summaries_.erase_summary(id);
    ledger_.erase_segment(id);
  }

  void delete_snapshots_before(std::int64_t snapshot_id) override {
    delete_segments_between(protocol::kPermanentSnapshotId, snapshot_id);
    ledger_.erase_missing_blobs([snapshot_id](const BlobReference& reference) {
      return reference.snapshot_id() != protocol::kPermanentSnapshotId && reference.snapshot_id() < snapshot_id;
    });
  }

  protocol::DiskHealth run_maintenance() override {
    for (const SegmentId id : pool_.get_open_segments()) {
      pool_.use_segment(id, &Segment::run_maintenance);
    }
    summarize_idle_segment();
    summaries_.save_changes();
    if (const std::uint64_t count = pool_.get_lost_segment_count(); recorded_loss_count_.exchange(count) != count) {
      ledger_.record_corruption();
    }
    ledger_.erase_missing_blobs([this](const BlobReference& reference) { return read_blob(reference).has_value(); });
    ledger_.run_maintenance();
    return {.available_bytes = get_available_bytes(),
            .lost_file_count = pool_.get_lost_segment_count() + damaged_index_count_,
            .capacity_bytes = std::filesystem::space(directory_).capacity};
  }

  [[nodiscard]] protocol::IntegrityStatus get_integrity_status() const override { return ledger_.get_status(); }

  [[nodiscard]] std::optional<SegmentId> find_unchecked_segment() const override {
    return ledger_.find_unchecked_segment();
  }

  std::optional<BlobReference> mark_segment_checked(SegmentId id) override {
    std::optional<BlobReference> lost_blob = ledger_.find_sample_blob(id);
    if (lost_blob && read_blob(*lost_blob)) {
      lost_blob.reset();
    } else if (lost_blob) {
      ledger_.add_missing_blob(*lost_blob);
    }
    visit_blobs(id, std::nullopt, [this](const BlobReference& reference) {
      ledger_.add_sample_blob(reference);
      return false;
    });
    // The program that copied the segment may not have synced it. Any of its files may be absent.
    for (const auto& suffix : kSegmentFileSuffixes) {
      try_sync_path(get_segment_path(directory_, id).concat(suffix));
    }
    const std::scoped_lock lock(write_mutex_);
    ledger_.mark_segment_checked(id);
    return lost_blob;
  }

  void forget_missing_blobs() override {
    ledger_.erase_missing_blobs([](const BlobReference&) { return true; });
  }

  [[nodiscard]] std::optional<BlobReference> get_scrub_position() const override {
    return ledger_.get_scrub_position();
  }

  void set_scrub_position(const std::optional<BlobReference>& position) override {
    ledger_.set_scrub_position(position);
  }

 private:
  void use_segment_of(const BlobReference& reference, const SegmentPool::Action& action) {
    pool_.use_segment(get_segment_id(reference.snapshot_id()), action);
  }

  void cache_summary(const SegmentSummary& summary, const std::string& file_version) {
    if (const auto previous = summaries_.find_summary(summary.segment_id(), file_version)) {
      if (previous->SerializeAsString() == summary.SerializeAsString()) {
        return;
      }
      summaries_.set_summary(summary, file_version);
      ++damaged_index_count_;  // The references have changed without a write.
      ledger_.record_corruption();
    } else if (!summary.replica_sets().empty()) {
      summaries_.set_summary(summary, file_version);
    }
  }

  // Summarizes at most one segment, which bounds the duration of maintenance.
  void summarize_idle_segment() {
    std::vector<SegmentId> idle_ids;
    for (const std::scoped_lock lock(write_mutex_); auto& [id, run_count] : idle_run_counts_) {
      if (++run_count > kIdleRunsBeforeSummary) {
        idle_ids.push_back(id);
      }
    }
    for (const SegmentId id : idle_ids) {
      if (const std::scoped_lock lock(write_mutex_); idle_run_counts_[id] > kIdleRunsBeforeSummary) {
        idle_run_counts_.erase(id);
      }
      if (!find_cached_summary(id)) {
        summarize_segment(id);
        return;
      }
    }
  }

  // Never returns the permanent segment.
  [[nodiscard]] std::optional<SegmentId> find_older_segment(SegmentId id) const {
    const auto older_id = pool_.find_previous_segment(id);
    return older_id > kPermanentSegmentId ? older_id : std::nullopt;
  }

  [[nodiscard]] std::uint64_t get_available_bytes(bool may_use_reserve = false) const {
    create_durable_directory(directory_);
    const std::filesystem::space_info space = std::filesystem::space(directory_);
    const std::uintmax_t reserved_bytes = std::min(kMaxReservedBytes, space.capacity * kMaxReservedPercent / 100);
    return space.available - std::min(space.available, may_use_reserve ? reserved_bytes / 2 : reserved_bytes);
  }

  std::filesystem::path directory_;
  IntegrityLedger ledger_;  // Outlives `pool_`, whose destruction changes the indexes.
  SegmentPool pool_;
  SummaryCache summaries_;
  std::atomic<std::uint64_t> damaged_index_count_ = 0;
  std::atomic<std::uint64_t> recorded_loss_count_ = 0;  // The lost segments that `ledger_` knows of.
  std::mutex write_mutex_;  // SQLite would serialize writers by polling. Also guards the next member.
  // For each segment that may lack a cached summary: the maintenance runs since its last change.
  std::map<SegmentId, int> idle_run_counts_;
};

}  // namespace

std::shared_ptr<FileBlobDisk> open_blob_disk(const std::filesystem::path& data_directory, CorruptionPolicy policy,
                                             std::function<void()> on_index_loss) {
  create_durable_directory(data_directory);
  check_data_format(data_directory);
  return std::make_shared<SegmentedBlobDisk>(data_directory / kBlobDirectoryName, policy, std::move(on_index_loss));
}

}  // namespace gridse::storage
