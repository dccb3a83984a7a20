#pragma once

// The gateways' current notices of the switch states that telemetry does not confirm (telemetry/doubt_reporter.h). Each
// manifest records those that apply to it.

#include <map>

#include "cluster/cluster.h"
#include "cluster/environment.h"
#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

class SwitchDoubts {
 public:
  explicit SwitchDoubts(Environment& environment) : environment_(environment) {}

  void add_notice(const std::string& gateway, const SwitchDoubtNotice& notice) {
    entries_[gateway] = {notice, environment_.get_monotonic_time()};
  }
  // `manifest` has its snapshot_id.
  void fill_manifest(TopologyVersion model_version, Manifest& manifest) const;

 private:
  struct Entry {
    SwitchDoubtNotice notice;
    Duration arrival_time{};  // monotonic
  };

  Environment& environment_;
  std::map<std::string, Entry> entries_;  // by gateway
};

}  // namespace gridse::protocol
