#include "alarms/busbar_balance.h"

#include <ranges>

#include "estimation/error_model/constants.h"
#include "grid/row_keys.h"

namespace gridse::alarms {
namespace {

// A second supply through an unmetered line can take half of a real fall.
constexpr double kUnbalancedShare = 2.0 / 3;

using BranchKey = std::pair<Id, grid::BranchKind>;

// Of the channels of a power sensor that have a reading in both cases.
struct PowerChange {
  Id feeder_id = 0;
  BranchKey branch;
  std::array<Id, 2> node_ids{};  // the measured end first
  double earlier_power = 0;
  double change = 0;
  double variance = 0;
  int channel_count = 0;
};

struct Busbar {
  std::set<Id> node_ids;
  std::set<BranchKey> supplies;
};

// Returns them by sensor ID.
std::map<Id, PowerChange> list_power_changes(const calibration::Case& earlier, const calibration::Case& later) {
  const auto is_power = [](const grid::PlanSensor& sensor, const grid::Reading& reading) {
    return sensor.kind == grid::SensorKind::kBranchPower && !sensor.correction.is_faulty && reading.is_measured() &&
           reading.is_usable(0);
  };
  std::map<grid::RowKey, double> earlier_powers;
  calibration::visit_readings(earlier, [&](const auto& zone, const auto& sensor, const grid::Reading& reading) {
    if (is_power(sensor, reading)) {
      earlier_powers[grid::get_row_key(zone, sensor)] = reading.value[0];
    }
  });
  std::map<Id, PowerChange> changes;
  calibration::visit_readings(later, [&](const auto& zone, const auto& sensor, const grid::Reading& reading) {
    const auto earlier_power = earlier_powers.find(grid::get_row_key(zone, sensor));
    if (!is_power(sensor, reading) || earlier_power == earlier_powers.end()) {
      return;
    }
    const grid::PlanBranch& branch = zone.branches[sensor.object];
    PowerChange& power = changes[sensor.id];
    power.feeder_id = zone.feeder_id;
    power.branch = {branch.id, branch.kind};
    power.node_ids = {branch.ends[sensor.end].node_id, branch.ends[1 - sensor.end].node_id};
    power.earlier_power += earlier_power->second;
    power.change += reading.value[0] - earlier_power->second;
    power.variance += 2 * reading.variance[0];
    ++power.channel_count;
  });
  return changes;
}

std::set<Id> list_closed_branches(const calibration::Case& feeders, Id feeder_id) {
  std::set<Id> branch_ids;
  const auto feeder = feeders.find(feeder_id);
  if (feeder == feeders.end()) {
    return branch_ids;
  }
  for (const grid::ZonePlan& zone : feeder->second.plan->zones) {
    for (const grid::PlanBranch& branch : zone.branches | std::views::filter(&grid::PlanBranch::is_closed)) {
      branch_ids.insert(branch.id);
    }
  }
  return branch_ids;
}

// `bus` is one that `zone` owns.
void add_bus(const grid::ZonePlan& zone, Index bus, Busbar& busbar) {
  for (const grid::PlanNode& node : std::ranges::equal_range(zone.nodes, bus, {}, &grid::PlanNode::bus)) {
    busbar.node_ids.insert(node.id);
  }
  for (const grid::PlanBranch& branch : zone.branches | std::views::filter(&grid::PlanBranch::is_closed)) {
    for (const std::size_t end : {0, 1}) {
      if (branch.ends[end].bus == bus && branch.ends[1 - end].u_rated > branch.ends[end].u_rated) {
        busbar.supplies.emplace(branch.id, branch.kind);
      }
    }
  }
}

Busbar find_busbar(const calibration::Case& feeders, Id node_id) {
  Busbar busbar;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      for (const grid::PlanNode& node : zone.get_owned_nodes()) {
        if (node.id == node_id) {
          add_bus(zone, node.bus, busbar);
        }
      }
    }
  }
  return busbar;
}

bool is_fall_unbalanced(const Busbar& busbar, const std::map<Id, PowerChange>& changes, const PowerChange& line) {
  const auto get_outflow_sign = [&](const PowerChange& power) {
    return static_cast<int>(busbar.node_ids.contains(power.node_ids[0])) -
           static_cast<int>(busbar.node_ids.contains(power.node_ids[1]));
  };
  // The change of the other branches' powers from the busbar, which a real fall raises by as much.
  double change = 0;
  double variance = line.variance;
  std::set<BranchKey> measured_branches{line.branch};
  for (const PowerChange& power : changes | std::views::values) {
    if (get_outflow_sign(power) != 0 && power.channel_count == line.channel_count &&
        measured_branches.insert(power.branch).second) {
      change += get_outflow_sign(power) * power.change;
      variance += power.variance;
    }
  }
  const double fall = -get_outflow_sign(line) * line.change;
  return !busbar.supplies.empty() && !busbar.supplies.contains(line.branch) &&
         std::ranges::includes(measured_branches, busbar.supplies) && 1 - (change / fall) > kUnbalancedShare &&
         std::abs(fall - change) > estimation::kVisibleSigmaCount * std::sqrt(variance);
}

}  // namespace

bool is_fall_unbalanced(const calibration::Case& earlier, const calibration::Case& later, Id sensor_id) {
  const std::map<Id, PowerChange> changes = list_power_changes(earlier, later);
  const auto entry = changes.find(sensor_id);
  if (entry == changes.end() || !(-entry->second.change / entry->second.earlier_power > kSteepFallShare)) {
    return false;
  }
  // A reported transfer to another feeder of the busbar leaves the power of the transformers unchanged.
  if (const Id feeder_id = entry->second.feeder_id;
      list_closed_branches(earlier, feeder_id) != list_closed_branches(later, feeder_id)) {
    return false;
  }
  return std::ranges::any_of(entry->second.node_ids, [&](Id node_id) {
    return is_fall_unbalanced(find_busbar(later, node_id), changes, entry->second);
  });
}

}  // namespace gridse::alarms
