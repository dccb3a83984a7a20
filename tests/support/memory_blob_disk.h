#pragma once

// A BlobDisk for single-threaded simulations. Copy it to obtain an old disk.

#include <algorithm>
#include <limits>
#include <map>
#include <stdexcept>
#include <tuple>

#include "protocol/store/blob_client.h"
#include "protocol/store/blob_disk.h"

namespace gridse::protocol {

class MemoryBlobDisk final : public BlobDisk {
 public:
  void write_blobs(const std::vector<const Blob*>& blobs) override {
    if (is_full_) {
      throw std::runtime_error("the disk is full");
    }
    ++write_count_;
    for (const Blob* blob : blobs) {
      blobs_[make_key(blob->reference())] = *blob;
    }
  }

  std::optional<std::string> read_blob(const BlobReference& reference) override {
    const auto entry = find_blob(reference);
    return entry == blobs_.end() ? std::nullopt : std::optional(entry->second.content());
  }

  void delete_blob(const BlobReference& reference) override {
    for (auto entry = find_blob(reference); entry != blobs_.end(); entry = find_blob(reference)) {
      blobs_.erase(entry);
    }
  }

  bool contains_blob(const BlobReference& reference) override { return blobs_.contains(make_key(reference)); }

  std::vector<BlobReference> list_blobs(const std::optional<BlobReference>& position, std::size_t limit) override {
    std::vector<BlobReference> references;
    auto entry = position ? blobs_.upper_bound(make_key(*position)) : blobs_.begin();
    for (; entry != blobs_.end() && references.size() < limit; ++entry) {
      references.push_back(entry->second.reference());
    }
    return references;
  }

  void delete_snapshots_before(std::int64_t snapshot_id) override {
    if (snapshot_id > kPermanentSnapshotId) {
      blobs_.erase(blobs_.lower_bound({1 - snapshot_id, {}, {}}), blobs_.end());
    }
  }

  DiskHealth run_maintenance() override { return {is_full_ ? 0 : std::uint64_t{1} << 40, lost_file_count_}; }

  [[nodiscard]] std::size_t get_blob_count() const { return blobs_.size(); }
  [[nodiscard]] int get_write_count() const { return write_count_; }
  void set_full(bool is_full) { is_full_ = is_full; }

  void corrupt_all_blobs() {
    for (auto& [key, blob] : blobs_) {
      blob.mutable_content()->push_back('!');
    }
  }

  // Like a corrupt file that is discarded while the store runs.
  void lose_all_blobs() {
    blobs_.clear();
    ++lost_file_count_;
  }

 private:
  // The rank of the snapshot in the listing, the digest, and the replica set.
  using Key = std::tuple<std::int64_t, std::string, std::vector<std::string>>;

  static Key make_key(const BlobReference& reference) {
    const bool is_permanent = reference.snapshot_id() == kPermanentSnapshotId;
    return {is_permanent ? std::numeric_limits<std::int64_t>::min() : -reference.snapshot_id(), reference.digest(),
            std::vector<std::string>(reference.stores().begin(), reference.stores().end())};
  }

  std::map<Key, Blob>::iterator find_blob(BlobReference reference) {
    reference.clear_stores();
    const auto entry = blobs_.lower_bound(make_key(reference));
    const bool is_match = entry != blobs_.end() && entry->second.reference().digest() == reference.digest() &&
                          entry->second.reference().snapshot_id() == reference.snapshot_id();
    return is_match ? entry : blobs_.end();
  }

  std::map<Key, Blob> blobs_;
  bool is_full_ = false;
  int write_count_ = 0;
  std::uint64_t lost_file_count_ = 0;
};

}  // namespace gridse::protocol
