#pragma once

// A BlobDisk for single-threaded simulations. Copy it to obtain an old disk.

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <stdexcept>
#include <utility>

#include "blob_store/blob_client.h"
#include "blob_store/blob_disk.h"
#include "common/digest.h"

namespace gridse::protocol {

class MemoryBlobDisk final : public BlobDisk {
 public:
  void write_blobs(const std::vector<const Blob*>& blobs) override {
    if (is_full_ && (blobs.empty() || !std::ranges::all_of(blobs, &Blob::may_use_reserve))) {
      throw std::runtime_error("the disk is full");
    }
    ++write_count_;
    for (const Blob* blob : blobs) {
      changed_segment_ids_.insert(get_segment_id(blob->reference().snapshot_id()));
      references_[make_key(blob->reference())] = blob->reference();
      contents_[make_address(blob->reference())] = blob->content();
    }
  }

  std::optional<std::string> read_blob(const BlobReference& reference) override {
    const auto entry = contents_.find(make_address(reference));
    return entry == contents_.end() ? std::nullopt : std::optional(entry->second);
  }

  void delete_blob_if_corrupt(const BlobReference& reference) override {
    const auto entry = contents_.find(make_address(reference));
    if (entry != contents_.end() && compute_digest(entry->second) != reference.digest()) {
      std::erase_if(references_, [&entry](const auto& listed) { return listed.first.first == entry->first; });
      contents_.erase(entry);
    }
  }

  bool contains_blob(const BlobReference& reference) override { return references_.contains(make_key(reference)); }

  std::vector<BlobReference> list_blobs(const std::optional<BlobReference>& position, std::size_t limit) override {
    std::vector<BlobReference> page;
    auto entry = position ? references_.upper_bound(make_key(*position)) : references_.begin();
    for (; entry != references_.end() && page.size() < limit; ++entry) {
      page.push_back(entry->second);
    }
    return page;
  }

  void visit_blobs(SegmentId id, const std::optional<BlobReference>& position, const BlobVisitor& visitor) override {
    // The permanent segment is at both ends of the listing if there are snapshot IDs below kSegmentSpanMs.
    const bool is_permanent = id == kPermanentSegmentId;
    const auto begin =
        is_permanent ? references_.begin() : references_.lower_bound({{1 - id - kSegmentSpanMs, {}}, {}});
    const auto end = is_permanent ? references_.end() : references_.lower_bound({{1 - id, {}}, {}});
    for (auto entry = position ? references_.upper_bound(make_key(*position)) : begin; entry != end; ++entry) {
      if (get_segment_id(entry->second.snapshot_id()) == id && !visitor(entry->second)) {
        return;
      }
    }
  }

  std::vector<SegmentId> list_segments() override {
    std::set<SegmentId> ids;
    for (const auto& [key, reference] : references_) {
      ids.insert(get_segment_id(reference.snapshot_id()));
    }
    return {ids.begin(), ids.end()};
  }

  SegmentSummary summarize_segment(SegmentId id) override {
    changed_segment_ids_.erase(id);
    SegmentSummary summary;
    summary.set_segment_id(id);
    visit_blobs(id, std::nullopt, [&summary](const BlobReference& reference) {
      add_to_summary(reference, summary);
      return true;
    });
    return summary;
  }

  std::optional<SegmentSummary> find_cached_summary(SegmentId id) override {
    return changed_segment_ids_.contains(id) ? std::nullopt : std::optional(merge_buckets(summarize_segment(id)));
  }

  void delete_snapshots_before(std::int64_t snapshot_id) override {
    if (snapshot_id > kPermanentSnapshotId) {
      const Address first_expired{1 - snapshot_id, {}};
      references_.erase(references_.lower_bound({first_expired, {}}), references_.end());
      contents_.erase(contents_.lower_bound(first_expired), contents_.end());
    }
  }

  DiskHealth run_maintenance() override { return {is_full_ ? 0 : std::uint64_t{1} << 40, lost_file_count_}; }

  // corrupt_all_blobs is corruption beneath the file system, which only a read finds.
  [[nodiscard]] IntegrityStatus get_integrity_status() const override { return {}; }
  [[nodiscard]] std::optional<SegmentId> find_unchecked_segment() const override { return std::nullopt; }
  std::optional<BlobReference> mark_segment_checked(SegmentId /*id*/) override { return std::nullopt; }
  void forget_missing_blobs() override {}
  [[nodiscard]] std::optional<BlobReference> get_scrub_position() const override { return scrub_position_; }
  void set_scrub_position(const std::optional<BlobReference>& position) override { scrub_position_ = position; }

  [[nodiscard]] std::size_t get_blob_count() const { return references_.size(); }
  [[nodiscard]] int get_write_count() const { return write_count_; }
  void set_full(bool is_full) { is_full_ = is_full; }

  void corrupt_blob(const BlobReference& reference) { contents_.at(make_address(reference)).push_back('!'); }

  void corrupt_all_blobs() {
    for (auto& [address, content] : contents_) {
      content.push_back('!');
    }
  }

  // Like a corrupt file that is discarded while the store runs.
  void lose_all_blobs() {
    references_.clear();
    contents_.clear();
    ++lost_file_count_;
  }

 private:
  // The rank of the snapshot in the listing, and the digest.
  using Address = std::pair<std::int64_t, Digest>;
  // Adds the replica set.
  using Key = std::pair<Address, std::vector<std::string>>;

  static Address make_address(const BlobReference& reference) {
    const bool is_permanent = reference.snapshot_id() == kPermanentSnapshotId;
    return {is_permanent ? std::numeric_limits<std::int64_t>::min() : -reference.snapshot_id(), reference.digest()};
  }

  static Key make_key(const BlobReference& reference) {
    return {make_address(reference), {reference.stores().begin(), reference.stores().end()}};
  }

  std::map<Key, BlobReference> references_;
  std::map<Address, std::string> contents_;
  // Those written since their last summary, for which the cache misses.
  std::set<SegmentId> changed_segment_ids_;
  std::optional<BlobReference> scrub_position_;
  bool is_full_ = false;
  int write_count_ = 0;
  std::uint64_t lost_file_count_ = 0;
};

}  // namespace gridse::protocol
