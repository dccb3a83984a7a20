#include "alarms/generator_stops.h"

#include "estimation/error_model/constants.h"
#include "estimation/report/zero_sections.h"
#include "grid/sensor_location.h"

namespace gridse::alarms {
namespace {

using estimation::kNoIndex;
using grid::ApplianceKind;

// Without an opening, the power that the meters leave of a flow changes by less than these shares: of itself, as its
// loads vary, and of the change of the metered powers, through the losses.
constexpr double kLoadVariationShare = 0.2;
constexpr double kLossShare = 0.1;

}  // namespace

void GeneratorStops::PowerChange::add_change(const PowerChange& other) {
  earlier += other.earlier;
  present += other.present;
  variance += other.variance;
}

GeneratorStops::GeneratorStops(const estimation::FeederTree& tree, const grid::FeederPlan& plan,
                               std::span<const grid::Reading> readings, const EarlierReadings& earlier)
    : tree_(tree), subtrees_(tree.vertices.size()) {
  for (Index zone = 0; zone < plan.zones.size(); ++zone) {
    add_zone(zone, plan.zones[zone], readings, earlier);
    readings = readings.subspan(plan.zones[zone].sensors.size());
  }
  for (std::size_t index = subtrees_.size(); index-- > 0;) {
    if (tree.vertices[index].parent == kNoIndex) {
      continue;
    }
    const Subtree& child = subtrees_[index];
    Subtree& parent = subtrees_[tree.vertices[index].parent];
    parent.metered.add_change(child.metered);
    parent.unmetered_power += child.unmetered_power;
    parent.running_count += child.running_count;
    parent.stopped_count += child.stopped_count;
    parent.has_neighbor |= child.has_neighbor || !tree.vertices[index].is_owned;
  }
}

void GeneratorStops::add_zone(Index zone, const grid::ZonePlan& plan, std::span<const grid::Reading> readings,
                              const EarlierReadings& earlier) {
  std::vector<bool> is_metered(plan.appliances.size());
  for (auto next = readings.begin(); const grid::PlanSensor& sensor : plan.sensors) {
    const grid::Reading& reading = *next++;
    const Index vertex = reading.is_measured() ? find_sensor_vertex(tree_, zone, plan, sensor) : kNoIndex;
    const grid::RowKey key = grid::get_row_key(plan, sensor);
    const auto power = earlier.active_powers.find(key);
    if (vertex == kNoIndex || power == earlier.active_powers.end()) {
      continue;
    }
    const auto create_change = [&](double sign) {
      return PowerChange{sign * power->second, sign * reading.value[0], 2 * reading.variance[0]};
    };
    Subtree& subtree = subtrees_[vertex];
    if (sensor.kind == grid::SensorKind::kBranchPower) {
      subtree.flow = create_change(tree_.bus_vertices[zone][*find_sensor_bus(plan, sensor)] == vertex ? -1 : 1);
    } else if (!is_metered[sensor.object]) {
      is_metered[sensor.object] = true;
      const ApplianceKind kind = plan.appliances[sensor.object].kind;
      subtree.metered.add_change(create_change(kind == ApplianceKind::kLoad || kind == ApplianceKind::kShunt ? 1 : -1));
      if (kind == ApplianceKind::kGenerator && earlier.running_sensors.contains(key)) {
        ++(estimation::is_zero_reading(sensor, reading) ? subtree.stopped_count : subtree.running_count);
      }
    }
  }
  add_unmetered_loads(zone, plan, is_metered);
}

void GeneratorStops::add_unmetered_loads(Index zone, const grid::ZonePlan& plan, const std::vector<bool>& is_metered) {
  for (Index index = 0; const grid::PlanAppliance& appliance : plan.appliances) {
    if (!is_metered[index++] && appliance.is_connected && appliance.kind == ApplianceKind::kLoad) {
      subtrees_[tree_.bus_vertices[zone][plan.nodes[appliance.node].bus]].unmetered_power +=
          std::abs(appliance.specified_power.value_or(0));
    }
  }
}

bool GeneratorStops::has_lost_loads(Index vertex) const {
  Index upper = tree_.vertices[vertex].parent;
  while (upper != kNoIndex && !subtrees_[upper].flow) {
    upper = tree_.vertices[upper].parent;
  }
  // A second supply would take a part of the change.
  if (upper == kNoIndex || tree_.vertices[upper].is_in_loop || subtrees_[upper].has_neighbor ||
      subtrees_[vertex].unmetered_power == 0) {
    return false;
  }
  const PowerChange& metered = subtrees_[upper].metered;
  const PowerChange flow = subtrees_[upper].flow.value_or(PowerChange());
  const double earlier_load = flow.earlier - metered.earlier;
  const double lost_load = earlier_load - (flow.present - metered.present);
  const double share = subtrees_[vertex].unmetered_power / subtrees_[upper].unmetered_power;
  const double tolerance = (kLossShare * std::abs(metered.present - metered.earlier)) +
                           (estimation::kVisibleSigmaCount * std::sqrt(flow.variance + metered.variance));
  return lost_load > (std::max(share / 2, kLoadVariationShare) * std::abs(earlier_load)) + tolerance;
}

bool GeneratorStops::is_stop_local(Index vertex) const {
  const Subtree& whole = subtrees_[tree_.vertices[vertex].root];
  return whole.running_count > 0 && whole.stopped_count == subtrees_[vertex].stopped_count;
}

}  // namespace gridse::alarms
