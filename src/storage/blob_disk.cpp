#include "storage/blob_disk.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <mutex>
#include <stdexcept>

#include "protocol/store/blob_client.h"
#include "storage/blob/segment_pool.h"
#include "storage/directory.h"

namespace gridse::storage {
namespace {

using protocol::Blob;
using protocol::BlobReference;

constexpr std::int64_t kSegmentSpanMs = 600'000;
// Left free for checkpoints, and for an etcd member on the same file system.
constexpr std::uintmax_t kMaxReservedBytes = std::uintmax_t{512} << 20;
constexpr std::uintmax_t kMaxReservedPercent = 10;

constexpr SegmentId get_segment_id(std::int64_t snapshot_id) { return snapshot_id - snapshot_id % kSegmentSpanMs; }

constexpr SegmentId kPermanentSegmentId = get_segment_id(protocol::kPermanentSnapshotId);

class SegmentedBlobDisk final : public protocol::BlobDisk {
 public:
  explicit SegmentedBlobDisk(const std::filesystem::path& directory) : directory_(directory), pool_(directory) {}

  void write_blobs(const std::vector<const Blob*>& blobs) override {
    std::map<SegmentId, std::vector<const Blob*>> batches;
    std::uint64_t byte_count = 0;
    for (const Blob* blob : blobs) {
      batches[get_segment_id(blob->reference().snapshot_id())].push_back(blob);
      byte_count += blob->content().size();
    }
    // An empty write is a probe, and must fail on a full disk too.
    if (byte_count >= get_available_bytes()) {
      throw std::runtime_error(fmt::format("{} has no space for {} bytes", directory_.string(), byte_count));
    }
    const std::scoped_lock lock(write_mutex_);
    for (const auto& batch : batches) {
      pool_.create_and_use_segment(batch.first, [&](Segment& segment) { segment.write_blobs(batch.second); });
    }
  }

  std::optional<std::string> read_blob(const BlobReference& reference) override {
    std::optional<std::string> content;
    use_segment_of(reference, [&](Segment& segment) { content = segment.read_blob(reference); });
    return content;
  }

  void delete_blob_if_corrupt(const BlobReference& reference) override {
    const std::scoped_lock lock(write_mutex_);
    use_segment_of(reference, [&](Segment& segment) { segment.delete_blob_if_corrupt(reference); });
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
      pool_.use_segment(*id, [&](Segment& segment) { segment.list_blobs(position_in_segment, limit, references); });
      position_in_segment.reset();
      id = find_older_segment(id == kPermanentSegmentId ? std::numeric_limits<SegmentId>::max() : *id);
    }
    return references;
  }

  void delete_snapshots_before(std::int64_t snapshot_id) override {
    while (const auto id = find_older_segment(get_segment_id(snapshot_id))) {
      pool_.delete_segment(*id);
    }
  }

  protocol::DiskHealth run_maintenance() override {
    for (const SegmentId id : pool_.get_open_segments()) {
      pool_.use_segment(id, &Segment::run_maintenance);
    }
    return {.available_bytes = get_available_bytes(),
            .lost_file_count = pool_.get_lost_segment_count(),
            .capacity_bytes = std::filesystem::space(directory_).capacity};
  }

 private:
  void use_segment_of(const BlobReference& reference, const SegmentPool::Action& action) {
    pool_.use_segment(get_segment_id(reference.snapshot_id()), action);
  }

  // Never returns the permanent segment.
  [[nodiscard]] std::optional<SegmentId> find_older_segment(SegmentId id) const {
    const auto older_id = pool_.find_previous_segment(id);
    return older_id > kPermanentSegmentId ? older_id : std::nullopt;
  }

  [[nodiscard]] std::uint64_t get_available_bytes() const {
    create_durable_directory(directory_);
    const std::filesystem::space_info space = std::filesystem::space(directory_);
    return space.available - std::min({space.available, kMaxReservedBytes, space.capacity * kMaxReservedPercent / 100});
  }

  std::filesystem::path directory_;
  SegmentPool pool_;
  std::mutex write_mutex_;  // SQLite would serialize writers by polling.
};

}  // namespace

std::shared_ptr<protocol::BlobDisk> open_blob_disk(const std::filesystem::path& data_directory) {
  create_durable_directory(data_directory);
  check_data_format(data_directory);
  return std::make_shared<SegmentedBlobDisk>(data_directory / kBlobDirectoryName);
}

}  // namespace gridse::storage
