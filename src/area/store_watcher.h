#pragma once

// Probes the stores of which an area node is a parent, and names those whose status has changed. The coordinators probe
// only those, so the decision that a store cannot write stays theirs (coordinator/placement/store_monitor.h).

#include "area/host_context.h"

namespace gridse::protocol {

class StoreWatcher {
 public:
  StoreWatcher(HostContext& host, std::function<void(const std::string& store)> on_change);

  // Schedules the next probe when this one has ended.
  void probe_stores();

 private:
  struct StoreState {
    std::string fingerprint;
    // How often its change is still reported, because a heartbeat may be lost.
    int report_count = 0;
  };

  void select_stores();
  void record_statuses(const std::vector<std::string>& stores, const std::map<std::string, StoreStatus>& statuses);

  HostContext& host_;
  std::function<void(const std::string&)> on_change_;
  std::vector<std::string> stores_;
  std::map<std::string, StoreState> states_;
};

}  // namespace gridse::protocol
