#include "simulation/checks/response_checker.h"

#include <nlohmann/json.hpp>

#include "results/status_names.h"
#include "simulation/run_log.h"

namespace gridse::simulation {
namespace {

using estimation::BusStatus;
using Json = nlohmann::json;
// By bus ID: the status, u_pu, u_angle and u_sigma_pu. By zone ID: the status.
using Rows = std::map<Id, Json>;

constexpr estimation::BusEstimate kStaleBus{BusStatus::kStale};

Json make_bus_row(const estimation::BusEstimate& bus) {
  const bool has_angle = bus.status == BusStatus::kEstimated || bus.status == BusStatus::kDeenergized ||
                         (bus.status == BusStatus::kInferred && bus.reason == estimation::StatusReason::kNone);
  const bool has_magnitude = has_angle || bus.status == BusStatus::kMagnitudeOnly || bus.status == BusStatus::kInferred;
  return Json::array({results::get_status_name(bus.status), has_magnitude ? Json(bus.u_pu) : Json(),
                      has_angle ? Json(bus.u_angle) : Json(), has_magnitude ? Json(bus.u_sigma_pu) : Json()});
}

void check_row(const Rows& expected_rows, std::string_view table, const Json& id, const Json& row) {
  const auto expected = expected_rows.find(id.get<Id>());
  if (expected == expected_rows.end() || expected->second != row) {
    const Json expected_row = expected == expected_rows.end() ? Json::array({"absent"}) : expected->second;
    throw Violation(
        expected_row.front() == "stale" ? kExplicitGaps : kProvenance,
        fmt::format("a response has {} for {} {}, expected {}", row.dump(), table, id.dump(), expected_row.dump()));
  }
}

// Returns the value of each node in the zone that owns it.
std::map<Id, estimation::BusEstimate> collect_owner_values(const ExpectedEstimate& estimate) {
  std::map<Id, estimation::BusEstimate> values;
  estimate.visit_zones([&](const grid::ZonePlan& plan, const estimation::ZoneResult& zone) {
    for (const grid::PlanNode& node : plan.nodes) {
      if (node.bus < plan.owned_bus_count) {
        values[node.id] = zone.buses.empty() ? kStaleBus : zone.buses[node.bus];
      }
    }
  });
  return values;
}

void check_values(const Json& response, const ExpectedEstimate& estimate, std::optional<Id> zone_id) {
  const std::map<Id, estimation::BusEstimate> owner_values = collect_owner_values(estimate);
  Rows expected_zones;
  Rows expected_buses;
  estimate.visit_zones([&](const grid::ZonePlan& plan, const estimation::ZoneResult& zone) {
    if (zone_id && zone_id != plan.id) {
      return;
    }
    expected_zones[plan.id] = Json::array({results::get_status_name(zone.status)});
    for (const grid::PlanNode& node : plan.nodes) {
      if (zone_id || node.bus < plan.owned_bus_count) {
        expected_buses[node.id] = make_bus_row(zone.buses.empty() ? kStaleBus : owner_values.at(node.id));
      }
    }
  });
  const Json& buses = response.at("buses");
  check_property(response.at("zones").size() == expected_zones.size() && buses.at("id").size() == expected_buses.size(),
                 kExplicitGaps, "a response has {} zones and {} buses, expected {} and {}", response.at("zones").size(),
                 buses.at("id").size(), expected_zones.size(), expected_buses.size());
  for (const Json& zone : response.at("zones")) {
    check_row(expected_zones, "zone", zone.at("id"), Json::array({zone.at("status")}));
  }
  for (std::size_t index = 0; index < expected_buses.size(); ++index) {
    Json row;
    for (const char* column : {"status", "u_pu", "u_angle", "u_sigma_pu"}) {
      row.push_back(buses.at(column).at(index));
    }
    check_row(expected_buses, "bus", buses.at("id").at(index), row);
  }
}

}  // namespace

void ResponseChecker::check_outcome(SnapshotId snapshot_id, std::optional<Id> zone_id, std::string_view body) {
  check_property(history_.outcomes.contains(snapshot_id), kDurability,
                 "snapshot {} is visible before its outcome is acknowledged", snapshot_id);
  if (const auto [entry, is_first] = first_bodies_.try_emplace({snapshot_id, zone_id}, body); !is_first) {
    check_property(entry->second == body, kDurability, "snapshot {} reads back as {}, expected {}", snapshot_id, body,
                   entry->second);
    return;
  }
  const Outcome& outcome = history_.outcomes.at(snapshot_id);
  Json labels = {{"snapshot_id", snapshot_id}, {"status", outcome.estimate ? "published" : "skipped"}};
  if (outcome.estimate) {
    labels["topology_version"] = outcome.estimate->topology_version;
    labels["missing_streams"] = outcome.estimate->missing_streams;
  } else {
    labels["reason"] = outcome.skip_reason;
  }
  labels["too_late_for"] = outcome.too_late_for ? Json{{"first_snapshot_id", outcome.too_late_for->first},
                                                       {"last_snapshot_id", outcome.too_late_for->second}}
                                                : Json();
  Json response = Json::parse(body);
  for (const auto& [key, expected] : labels.items()) {
    check_property(response[key] == expected, kSingleOutcome, "snapshot {}: a response has {} {}, expected {}",
                   snapshot_id, key, response[key].dump(), expected.dump());
  }
  if (outcome.estimate) {
    check_values(response, *outcome.estimate, zone_id);
  }
}

void ResponseChecker::check_superseded_event(SnapshotId snapshot_id, std::string_view body) const {
  const auto entry = history_.outcomes.find(snapshot_id);
  check_property(entry != history_.outcomes.end() && entry->second.estimate &&
                     entry->second.estimate->topology_version == read_integer_member(body, "topology_version") &&
                     std::any_of(std::next(entry), history_.outcomes.end(),
                                 [](const auto& later) { return later.second.estimate.has_value(); }),
                 kSingleOutcome, "snapshot {} has the event {}, but no such estimate or no later one", snapshot_id,
                 body);
}

std::int64_t read_integer_member(std::string_view json, std::string_view key) {
  constexpr std::size_t kMaximumLength = 24;
  const std::string prefix = fmt::format("\"{}\":", key);
  const std::size_t position = json.find(prefix);
  check_property(position != std::string_view::npos, kNoInternalError, "the response {} lacks {}", json, key);
  return std::stoll(std::string(json.substr(position + prefix.size(), kMaximumLength)));
}

}  // namespace gridse::simulation
