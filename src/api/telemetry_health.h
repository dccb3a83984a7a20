#pragma once

// The state of the telemetry sources, combined from the reports of all gateways.

#include <nlohmann/json.hpp>

#include "reader/status_probe.h"

namespace gridse::api {

struct SourceHealth {
  protocol::TelemetryReport::Source best_report;  // of the best informed gateway, whose frames are used
  std::vector<std::string> connected_gateways;
  std::map<std::string, std::string> connection_errors;  // of the other gateways that are configured for it

  [[nodiscard]] bool is_receiving() const { return best_report.is_connected() && !best_report.is_silent(); }
  [[nodiscard]] std::string_view get_state_name() const;
};

// By source name. A switch is unknown if its best informed gateway says so, or if any has a report that contradicts the
// log.
std::map<std::string, SourceHealth> combine_telemetry_reports(const protocol::ClusterStatus& status);

nlohmann::ordered_json describe_switches(
    const google::protobuf::RepeatedPtrField<protocol::TelemetryReport::Switch>& switches);

// Returns one sentence per lost source, per broker that only one of several gateways reaches, and per gateway with an
// invalid configuration.
std::vector<std::string> list_telemetry_problems(const protocol::ClusterStatus& status);
// Returns one sentence per phasor unit that only one of several gateways reaches, which may accept only one client,
// per source that contradicts a logged switch state, and per gateway that ignores an edit of its point map.
std::vector<std::string> list_telemetry_warnings(const protocol::ClusterStatus& status);

}  // namespace gridse::api
