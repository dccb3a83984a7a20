#pragma once

// Tells other stores which of their blobs this store has.
//
// From its creation, a cursor follows an in-memory log of recent writes, so stores that are in sync exchange each
// reference once. For the earlier blobs the requester runs a scan (inventory_scan.h). A cursor from another run, or one
// that the log has dropped, starts a new scan.

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "blob_store/blob_disk.h"
#include "cluster/environment.h"

namespace gridse::protocol {

class Inventory {
 public:
  // Receives std::nullopt if the disk failed.
  using PageCallback = std::function<void(std::optional<InventoryReply>)>;

  // `on_replica` receives every store that may have to hold a blob that a page has passed.
  Inventory(Environment& environment, BlobDisk& disk, std::function<void(const std::string&)> on_replica)
      : environment_(environment),
        disk_(disk),
        on_replica_(std::move(on_replica)),
        run_id_(environment.generate_random_number()) {}

  // Call after the blob is durable.
  void record_write(const BlobReference& reference);
  // `callback` may run inside this call.
  void read_page(const std::string& requester, const InventoryRequest& request, const PageCallback& callback);
  [[nodiscard]] std::uint64_t get_run_id() const { return run_id_; }

 private:
  void add_if_replica(const std::string& requester, const BlobReference& reference, InventoryReply& page) const;
  // Returns `summary` with only the replica sets in which `requester` may have to hold a copy.
  [[nodiscard]] SegmentSummary select_shared_sets(const std::string& requester, SegmentSummary summary) const;
  void add_recent_writes(const std::string& requester, std::uint64_t listed_write_count, InventoryReply& page) const;
  void add_scan_result(const std::string& requester, const ScanStep& step, InventoryReply page,
                       const PageCallback& callback);

  Environment& environment_;
  BlobDisk& disk_;
  std::function<void(const std::string&)> on_replica_;
  std::uint64_t run_id_;
  std::uint64_t write_count_ = 0;
  std::deque<BlobReference> recent_writes_;  // The last of the `write_count_` writes.
};

}  // namespace gridse::protocol
