#include "area/store_watcher.h"

#include "blob_store/store_health.h"
#include "blob_store/store_selection.h"
#include "cluster/membership/membership.h"

namespace gridse::protocol {
namespace {

constexpr int kChangeReportCount = 2;

}  // namespace

StoreWatcher::StoreWatcher(HostContext& host, std::function<void(const std::string& store)> on_change)
    : host_(host), on_change_(std::move(on_change)) {
  select_stores();
  host.environment.get_membership().add_observer([this] { select_stores(); });
}

void StoreWatcher::select_stores() {
  stores_.clear();
  for (std::size_t index = 0; const NodeDescription& store : host_.stores.nodes) {
    if (std::ranges::count(host_.tree.get_leaf_parents(index++), host_.environment.get_node_name()) > 0) {
      stores_.push_back(store.name);
    }
  }
}

// A silent store is named after one interval, so that the coordinators' own timeouts start early.
void StoreWatcher::probe_stores() {
  host_.blobs.get_store_statuses(
      stores_, kPollInterval,
      [this, stores = stores_,
       start_time = host_.environment.get_monotonic_time()](const std::map<std::string, StoreStatus>& statuses) {
        record_statuses(stores, statuses);
        const Duration delay = start_time + kPollInterval - host_.environment.get_monotonic_time();
        host_.environment.set_timer(std::max(delay, Duration(0)), [this] { probe_stores(); });
      });
}

void StoreWatcher::record_statuses(const std::vector<std::string>& stores,
                                   const std::map<std::string, StoreStatus>& statuses) {
  for (const std::string& store : stores) {
    const auto status = statuses.find(store);
    const bool is_usable = status != statuses.end() && is_writable(status->second);
    const std::string fingerprint =
        is_usable ? fmt::format("{} {} {} {}", status->second.run_id(), status->second.lost_file_count(),
                                status->second.corrupt_blob_count(), has_all_copies(status->second))
                  : "";
    StoreState& state = states_[store];
    if (std::exchange(state.fingerprint, fingerprint) != fingerprint || !is_usable) {
      state.report_count = kChangeReportCount;
    }
    if (state.report_count > 0) {
      --state.report_count;
      on_change_(store);
    }
  }
}

}  // namespace gridse::protocol
