#pragma once

// Tracks the stores that cannot take a write: those that do not answer, are full, or report a disk error.

#include <set>

#include "protocol/cluster.h"
#include "protocol/store/blob_client.h"

namespace gridse::protocol {

// Whether fewer than a majority of `stores` are outside `unwritable_stores`.
bool lacks_majority(const auto& stores, const std::set<std::string>& unwritable_stores) {
  const auto is_writable = [&](const std::string& store) { return !unwritable_stores.contains(store); };
  return std::cmp_less(std::ranges::count_if(stores, is_writable), get_majority_count(stores.size()));
}

// Returns the usual stores of `key`, unless they lack a majority and others on as many machines do not.
std::vector<std::string> select_writable_stores(std::vector<NodeDescription> stores,
                                                const std::set<std::string>& unwritable_stores, std::int64_t key);

class StoreMonitor {
 public:
  StoreMonitor(Environment& environment, const ClusterDescription& cluster, BlobClient& blobs)
      : environment_(environment), cluster_(cluster), blobs_(blobs) {}

  // Schedules the next probe when this one has ended.
  void probe_stores();
  [[nodiscard]] const std::set<std::string>& get_unwritable_stores() const { return unwritable_stores_; }
  // Returns why no manifest can be stored, if so.
  [[nodiscard]] std::optional<std::string> describe_outage() const;

 private:
  void record_statuses(const std::vector<std::string>& stores, const std::map<std::string, StoreStatus>& statuses);

  Environment& environment_;
  const ClusterDescription& cluster_;
  BlobClient& blobs_;
  // They have not answered the last probe.
  std::set<std::string> silent_stores_;
  std::set<std::string> unwritable_stores_;
};

}  // namespace gridse::protocol
