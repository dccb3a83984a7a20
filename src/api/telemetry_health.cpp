#include "api/telemetry_health.h"

#include <fmt/format.h>

#include <algorithm>

namespace gridse::api {
namespace {

auto get_rank(const protocol::TelemetryReport::Source& source) {
  return std::tuple(!source.is_connected(), source.is_silent(), source.missing_point_count());
}

bool lacks_redundancy(const SourceHealth& health) {
  return health.connected_gateways.size() == 1 && !health.connection_errors.empty();
}

std::string describe_missing_redundancy(const std::string& name, const SourceHealth& health) {
  const auto& [gateway, error] = *health.connection_errors.begin();
  return fmt::format("only {} is connected to telemetry source {}; {} is not{}{}", health.connected_gateways.front(),
                     name, gateway, error.empty() ? "" : ": ", error);
}

using Switch = protocol::TelemetryReport::Switch;

using Switches = google::protobuf::RepeatedPtrField<Switch>;

bool is_contradicted(const Switch& entry) { return entry.has_reported_value() && entry.cause() != "not_yet_logged"; }

// Adds the entries of `others` that have a reported value to `switches`, and returns the new value of `switch_count`.
std::uint32_t merge_reported_switches(const Switches& others, Switches& switches, std::uint32_t switch_count) {
  // If the list is truncated, the count may include them already.
  const bool is_complete = std::cmp_equal(switches.size(), switch_count);
  for (const Switch& entry : others) {
    if (!entry.has_reported_value()) {
      continue;
    }
    if (const auto known = std::ranges::find(switches, entry.address(), &Switch::address); known != switches.end()) {
      *known = is_contradicted(*known) ? *known : entry;
    } else {
      *switches.Add() = entry;
      switch_count += is_complete ? 1 : 0;
    }
  }
  return switch_count;
}

// The best informed gateway may have only fetched an older state, may never have received the report, or may not have
// read an operator's entry yet.
void add_contradictions(const protocol::TelemetryReport::Source& source, protocol::TelemetryReport::Source& combined) {
  combined.set_unknown_switch_count(merge_reported_switches(
      source.unknown_switches(), *combined.mutable_unknown_switches(), combined.unknown_switch_count()));
  combined.set_overridden_switch_count(merge_reported_switches(
      source.overridden_switches(), *combined.mutable_overridden_switches(), combined.overridden_switch_count()));
}

void add_switch_warning(const std::string& name, const auto& switches, std::string_view consequence,
                        std::vector<std::string>& warnings) {
  if (const auto first = std::ranges::find_if(switches, is_contradicted); first != switches.end()) {
    warnings.push_back(fmt::format(
        "telemetry source {} contradicts {} switch states or taps, such as element {} ({}); {}", name,
        std::ranges::count_if(switches, is_contradicted), first->element_id(), first->cause(), consequence));
  }
}

}  // namespace

std::string_view SourceHealth::get_state_name() const {
  if (is_receiving()) {
    return "receiving";
  }
  return best_report.is_connected() ? "silent" : "disconnected";
}

std::map<std::string, SourceHealth> combine_telemetry_reports(const protocol::ClusterStatus& status) {
  std::map<std::string, SourceHealth> sources;
  for (const auto& [gateway, report] : status.reports) {
    for (const auto& [name, source] : report.telemetry().sources()) {
      SourceHealth& health = sources.try_emplace(name, SourceHealth{source}).first->second;
      if (get_rank(source) < get_rank(health.best_report)) {
        health.best_report = source;
      }
      if (source.is_connected()) {
        health.connected_gateways.push_back(gateway);
      } else if (!source.is_standby()) {
        health.connection_errors[gateway] = source.last_error();
      }
    }
  }
  for (const auto& [gateway, report] : status.reports) {
    for (const auto& [name, source] : report.telemetry().sources()) {
      add_contradictions(source, sources.at(name).best_report);
    }
  }
  return sources;
}

nlohmann::ordered_json describe_switches(const google::protobuf::RepeatedPtrField<Switch>& switches) {
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const Switch& entry : switches) {
    list.push_back(
        {{"id", entry.element_id()},
         {"address", entry.address()},
         {"terminals", entry.terminals()},
         {"cause", entry.cause()},
         {"reported_value", entry.has_reported_value() ? nlohmann::ordered_json(entry.reported_value()) : nullptr}});
  }
  return list;
}

std::vector<std::string> list_telemetry_problems(const protocol::ClusterStatus& status) {
  std::vector<std::string> problems;
  for (const auto& [gateway, report] : status.reports) {
    if (const std::string& error = report.telemetry().configuration_error(); !error.empty()) {
      problems.push_back(fmt::format("{} has an invalid telemetry configuration: {}", gateway, error));
    }
  }
  for (const auto& [name, health] : combine_telemetry_reports(status)) {
    if (!health.is_receiving()) {
      const std::string cause =
          health.best_report.is_connected() ? "no value is current" : health.best_report.last_error();
      problems.push_back(fmt::format("telemetry source {} is {}{}{}", name, health.get_state_name(),
                                     cause.empty() ? "" : ": ", cause));
    } else if (health.best_report.is_broker() && lacks_redundancy(health)) {
      problems.push_back(describe_missing_redundancy(name, health));
    }
  }
  return problems;
}

std::vector<std::string> list_telemetry_warnings(const protocol::ClusterStatus& status) {
  std::vector<std::string> warnings;
  for (const auto& [gateway, report] : status.reports) {
    if (report.telemetry().has_ignored_point_map()) {
      warnings.push_back(fmt::format(
          "{} ignores its own point map, which was modified after the activation of topology version {}; apply it with "
          "`gridse points activate`, or replace it with that of `gridse points export`",
          gateway, report.telemetry().files_version()));
    }
  }
  for (const auto& [name, health] : combine_telemetry_reports(status)) {
    if (!health.best_report.is_broker() && lacks_redundancy(health)) {
      warnings.push_back(describe_missing_redundancy(name, health));
    }
    add_switch_warning(name, health.best_report.unknown_switches(),
                       "check the switch and its clock, then enter its state or release it", warnings);
    add_switch_warning(name, health.best_report.overridden_switches(),
                       "an operator's entry stands until it is released or the device agrees", warnings);
  }
  return warnings;
}

}  // namespace gridse::api
