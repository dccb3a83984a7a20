#include "coordinator/placement/store_monitor.h"

#include <fmt/ranges.h>

#include "cluster/areas.h"
#include "cluster/membership/membership.h"
#include "cluster/placement/placement.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

// The stores that are probed in turn cover those whose area nodes have all failed.
std::vector<std::string> StoreMonitor::select_probed_stores() {
  constexpr std::size_t kRotatingProbeCount = 8;
  std::vector<std::string> stores = cluster_.get_node_names(NodeRole::kStore);
  std::erase_if(statuses_, [all = std::set(stores.begin(), stores.end())](const auto& entry) {
    return !all.contains(entry.first);
  });
  std::set<std::string> selected = std::exchange(requested_stores_, {});
  if (!are_stores_watched_) {
    return stores;
  }
  for (std::size_t count = 0; count < kRotatingProbeCount; ++count) {
    selected.insert(stores[next_store_index_++ % stores.size()]);
  }
  std::erase_if(stores, [&](const std::string& store) {
    return statuses_.contains(store) && !selected.contains(store) && !unwritable_stores_.contains(store);
  });
  return stores;
}

void StoreMonitor::probe_stores() {
  const std::vector<std::string> stores = select_probed_stores();
  blobs_.get_store_statuses(stores, kProbeTimeout, [this, stores](const std::map<std::string, StoreStatus>& statuses) {
    record_statuses(stores, statuses);
    if (!unwritable_stores_.empty() && cluster_.get_store_pool().nodes.size() > cluster_.get_quorums().copy_count) {
      Envelope notice;
      notice.mutable_store()->mutable_unwritable_stores()->mutable_names()->Add(unwritable_stores_.begin(),
                                                                                unwritable_stores_.end());
      notify_workers_(notice);
    }
    environment_.set_timer(kPollInterval, [this] { probe_stores(); });
  });
}

// A pause of this node can make it miss one probe's answers, but not those of two.
void StoreMonitor::record_statuses(const std::vector<std::string>& stores,
                                   const std::map<std::string, StoreStatus>& statuses) {
  const std::set<std::string> previously_silent = std::exchange(silent_stores_, {});
  for (const std::string& store : stores) {
    statuses_.erase(store);
  }
  statuses_.insert(statuses.begin(), statuses.end());
  unwritable_stores_.clear();
  for (const std::string& store : stores) {
    const auto status = statuses.find(store);
    if (status == statuses.end()) {
      silent_stores_.insert(store);
      if (previously_silent.contains(store)) {
        unwritable_stores_.insert(store);
      }
    } else if (!is_writable(status->second)) {
      unwritable_stores_.insert(store);
      // A store reports the error of its last write. Without this empty one, an idle cluster would never be ready
      // again.
      Envelope probe;
      probe.mutable_store()->mutable_put_request();
      environment_.send_message(store, probe);
    }
  }
}

std::vector<std::string> StoreMonitor::select_stores(std::int64_t key) const {
  return protocol::select_stores(cluster_.get_store_pool(), key, unwritable_stores_);
}

std::optional<std::string> StoreMonitor::describe_outage() const {
  if (unwritable_stores_.empty()) {
    return std::nullopt;
  }
  std::vector<std::string> stores = select_stores(kManifestKey);
  std::set<std::string> writable_stores(stores.begin(), stores.end());
  std::erase_if(writable_stores, [this](const std::string& store) { return unwritable_stores_.contains(store); });
  if (environment_.get_membership().has_write_quorum(stores, writable_stores)) {
    return std::nullopt;
  }
  std::erase_if(stores, [this](const std::string& store) { return !unwritable_stores_.contains(store); });
  return fmt::format("{}, which hold the manifests, are unreachable or cannot write", fmt::join(stores, " and "));
}

}  // namespace gridse::protocol
