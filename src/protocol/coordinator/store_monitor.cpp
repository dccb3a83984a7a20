#include "protocol/coordinator/store_monitor.h"

#include <fmt/ranges.h>

#include "protocol/areas.h"
#include "protocol/messages.pb.h"
#include "protocol/placement.h"
#include "protocol/timeouts.h"

namespace gridse::protocol {
namespace {

std::size_t count_machines_of(const std::vector<std::string>& names, const std::vector<NodeDescription>& stores) {
  std::set<std::string> machines;
  for (const std::string& name : names) {
    machines.insert(std::ranges::find(stores, name, &NodeDescription::name)->machine);
  }
  return machines.size();
}

}  // namespace

std::vector<std::string> select_writable_stores(std::vector<NodeDescription> stores,
                                                const std::set<std::string>& unwritable_stores, std::int64_t key) {
  std::vector<std::string> usual = select_nodes(stores, key, kCopyCount);
  if (usual.empty() || !lacks_majority(usual, unwritable_stores)) {
    return usual;
  }
  const std::size_t machine_count = count_machines_of(usual, stores);
  // One unwritable store stays a candidate, for a cluster that has too few others. It receives its copy by repair.
  const std::string candidate = *std::ranges::find_first_of(usual, unwritable_stores);
  std::erase_if(stores, [&](const NodeDescription& store) {
    return store.name != candidate && unwritable_stores.contains(store.name);
  });
  std::vector<std::string> others = select_nodes(stores, key, kCopyCount);
  return others.size() == usual.size() && count_machines_of(others, stores) >= machine_count ? others : usual;
}

void StoreMonitor::probe_stores() {
  const std::vector<std::string> stores = cluster_.get_node_names(NodeRole::kStore);
  blobs_.get_store_statuses(stores, kProbeTimeout, [this, stores](const std::map<std::string, StoreStatus>& statuses) {
    record_statuses(stores, statuses);
    environment_.set_timer(std::max(kPollInterval, 2 * cluster_.get_heartbeat_interval()), [this] { probe_stores(); });
  });
}

// A pause of this node can make it miss one probe's answers, but not those of two.
void StoreMonitor::record_statuses(const std::vector<std::string>& stores,
                                   const std::map<std::string, StoreStatus>& statuses) {
  const std::set<std::string> previously_silent = std::exchange(silent_stores_, {});
  unwritable_stores_.clear();
  for (const std::string& store : stores) {
    const auto status = statuses.find(store);
    if (status == statuses.end()) {
      silent_stores_.insert(store);
      if (previously_silent.contains(store)) {
        unwritable_stores_.insert(store);
      }
    } else if (!status->second.write_error().empty() ||
               (status->second.capacity_bytes() > 0 && status->second.available_bytes() == 0)) {
      unwritable_stores_.insert(store);
      // A store reports the error of its last write. Without this empty one, an idle cluster would never be ready
      // again.
      Envelope probe;
      probe.mutable_store()->mutable_put_request();
      environment_.send_message(store, probe);
    }
  }
}

std::optional<std::string> StoreMonitor::describe_outage() const {
  if (unwritable_stores_.empty()) {
    return std::nullopt;
  }
  std::vector<std::string> stores = select_nodes(cluster_.get_nodes(NodeRole::kStore), kManifestKey, kCopyCount);
  if (!lacks_majority(stores, unwritable_stores_)) {
    return std::nullopt;
  }
  std::erase_if(stores, [this](const std::string& store) { return !unwritable_stores_.contains(store); });
  return fmt::format("{}, which hold the manifests, are unreachable or cannot write", fmt::join(stores, " and "));
}

}  // namespace gridse::protocol
