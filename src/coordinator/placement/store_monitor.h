#pragma once

// Tracks the stores that cannot take a write: those that do not answer, are full, or report a disk error. If area
// nodes watch the stores, it probes only those that they name, those that it already doubts, and a few others in turn.

#include <set>

#include "blob_store/store_selection.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

class StoreMonitor {
 public:
  StoreMonitor(Environment& environment, const ClusterDescription& cluster, BlobClient& blobs, bool are_stores_watched,
               std::function<void(const Envelope&)> notify_workers)
      : environment_(environment),
        cluster_(cluster),
        blobs_(blobs),
        are_stores_watched_(are_stores_watched),
        notify_workers_(std::move(notify_workers)) {}

  // Schedules the next probe when this one has ended.
  void probe_stores();
  // Includes `store` in the next probe.
  void request_probe(const std::string& store) { requested_stores_.insert(store); }
  [[nodiscard]] const std::set<std::string>& get_unwritable_stores() const { return unwritable_stores_; }
  // Of the stores that answered their last probe.
  [[nodiscard]] const std::map<std::string, StoreStatus>& get_statuses() const { return statuses_; }
  // Returns the stores for a new blob with this placement key.
  [[nodiscard]] std::vector<std::string> select_stores(std::int64_t key) const;
  // Returns why no manifest can be stored, if so.
  [[nodiscard]] std::optional<std::string> describe_outage() const;

 private:
  std::vector<std::string> select_probed_stores();
  void record_statuses(const std::vector<std::string>& stores, const std::map<std::string, StoreStatus>& statuses);

  Environment& environment_;
  const ClusterDescription& cluster_;
  BlobClient& blobs_;
  bool are_stores_watched_;
  std::function<void(const Envelope&)> notify_workers_;
  std::map<std::string, StoreStatus> statuses_;
  // They have not answered the last probe.
  std::set<std::string> silent_stores_;
  std::set<std::string> unwritable_stores_;
  std::set<std::string> requested_stores_;
  std::size_t next_store_index_ = 0;
};

}  // namespace gridse::protocol
