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

double get_consumption_sign(ApplianceKind kind) {
  return kind == ApplianceKind::kLoad || kind == ApplianceKind::kShunt ? 1 : -1;
}

Complex get_usable_value(const grid::Reading& reading) {
  return {reading.is_usable(0) ? reading.value[0] : 0, reading.is_usable(1) ? reading.value[1] : 0};
}

// Returns the apparent powers of a load with the angle of `specified` that give `current` at 1 pu, together with the
// power `metered`. An ammeter shows no direction, so there can be two.
std::vector<double> solve_load_powers(double current, Complex metered, Complex specified) {
  const Complex offset = metered * std::polar(1.0, -std::arg(specified));
  const double root = std::sqrt(std::max(0.0, (current * current) - (offset.imag() * offset.imag())));
  std::vector<double> powers = {root - offset.real(), -root - offset.real()};
  std::erase_if(powers, [](double power) { return power < 0; });
  return powers;
}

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
    parent.unmetered_sum += child.unmetered_sum;
    parent.has_unmetered_generator |= child.has_unmetered_generator;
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
    const auto entry = earlier.readings.find(key);
    if (vertex == kNoIndex || entry == earlier.readings.end() || !reading.is_usable(0)) {
      continue;
    }
    const auto create_change = [&](double sign) {
      return PowerChange{sign * get_usable_value(entry->second), sign * get_usable_value(reading),
                         2 * reading.variance[0]};
    };
    Subtree& subtree = subtrees_[vertex];
    if (sensor.kind == grid::SensorKind::kBranchPower) {
      subtree.flow = create_change(tree_.bus_vertices[zone][*find_sensor_bus(plan, sensor)] == vertex ? -1 : 1);
    } else if (is_flow(sensor)) {
      const PowerChange change = create_change(1);
      subtree.current = {std::abs(change.earlier), std::abs(change.present), change.variance};
    } else if (sensor.kind == grid::SensorKind::kAppliancePower && !is_metered[sensor.object]) {
      is_metered[sensor.object] = true;
      const ApplianceKind kind = plan.appliances[sensor.object].kind;
      subtree.metered.add_change(create_change(get_consumption_sign(kind)));
      if (kind == ApplianceKind::kGenerator && earlier.running_sensors.contains(key)) {
        ++(estimation::is_zero_reading(sensor, reading) ? subtree.stopped_count : subtree.running_count);
      }
    }
  }
  add_unmetered_loads(zone, plan, is_metered);
}

void GeneratorStops::add_unmetered_loads(Index zone, const grid::ZonePlan& plan, const std::vector<bool>& is_metered) {
  for (Index index = 0; const grid::PlanAppliance& appliance : plan.appliances) {
    if (is_metered[index++] || !appliance.is_connected) {
      continue;
    }
    const Index vertex = tree_.bus_vertices[zone][plan.nodes[appliance.node].bus];
    if (vertex != kNoIndex && appliance.kind == ApplianceKind::kLoad) {
      subtrees_[vertex].unmetered_power += std::abs(appliance.specified_power.value_or(0));
      subtrees_[vertex].unmetered_sum += appliance.specified_power.value_or(0);
    } else if (vertex != kNoIndex && appliance.kind == ApplianceKind::kGenerator) {
      subtrees_[vertex].has_unmetered_generator = true;
    }
  }
}

double GeneratorStops::Subtree::compute_tolerance(const PowerChange& sensor) const {
  return (kLossShare * std::abs(metered.present - metered.earlier)) +
         (estimation::kVisibleSigmaCount * std::sqrt(sensor.variance + metered.variance));
}

const GeneratorStops::Subtree* GeneratorStops::find_upper_subtree(Index vertex,
                                                                  std::optional<PowerChange> Subtree::* sensor) const {
  Index upper = tree_.vertices[vertex].parent;
  while (upper != kNoIndex && !(subtrees_[upper].*sensor)) {
    upper = tree_.vertices[upper].parent;
  }
  // A second supply would take a part of the change, and an unmetered generator leaves a current's direction unknown.
  if (upper == kNoIndex || tree_.vertices[upper].is_in_loop || subtrees_[upper].has_neighbor ||
      subtrees_[vertex].unmetered_power == 0 ||
      (sensor == &Subtree::current && subtrees_[upper].has_unmetered_generator)) {
    return nullptr;
  }
  return &subtrees_[upper];
}

bool GeneratorStops::has_lost_loads(Index vertex) const {
  if (const Subtree* const upper = find_upper_subtree(vertex, &Subtree::flow)) {
    const PowerChange flow = upper->flow.value_or(PowerChange());
    const double earlier_load = (flow.earlier - upper->metered.earlier).real();
    const double lost_load = earlier_load - (flow.present - upper->metered.present).real();
    const double share = subtrees_[vertex].unmetered_power / upper->unmetered_power;
    if (lost_load >
        (std::max(share / 2, kLoadVariationShare) * std::abs(earlier_load)) + upper->compute_tolerance(flow)) {
      return true;
    }
  }
  const Subtree* const upper = find_upper_subtree(vertex, &Subtree::current);
  if (upper == nullptr) {
    return false;
  }
  // The largest earlier current that unchanged loads of any power factor allow is that of loads without active power.
  const PowerChange current = upper->current.value_or(PowerChange());
  const PowerChange& metered = upper->metered;
  const double square_change = std::norm(metered.earlier.real()) - std::norm(metered.present.real());
  const double largest_current = std::sqrt(std::max(0.0, std::norm(current.present) + square_change)) +
                                 std::abs((metered.present - metered.earlier).imag());
  return metered.present.real() >= metered.earlier.real() &&
         largest_current + upper->compute_tolerance(current) < (1 - kLoadVariationShare) * current.earlier.real();
}

bool GeneratorStops::has_kept_loads(Index vertex) const {
  const auto is_unchanged = [&](const Subtree& upper, const PowerChange& sensor, double earlier_load,
                                double present_load) {
    const double share = subtrees_[vertex].unmetered_power / upper.unmetered_power;
    return std::abs(present_load - earlier_load) + upper.compute_tolerance(sensor) < share / 2 * earlier_load;
  };
  if (const Subtree* const upper = find_upper_subtree(vertex, &Subtree::flow)) {
    const PowerChange flow = upper->flow.value_or(PowerChange());
    if (is_unchanged(*upper, flow, (flow.earlier - upper->metered.earlier).real(),
                     (flow.present - upper->metered.present).real())) {
      return true;
    }
  }
  const Subtree* const upper = find_upper_subtree(vertex, &Subtree::current);
  if (upper == nullptr) {
    return false;
  }
  const PowerChange current = upper->current.value_or(PowerChange());
  const auto earlier_loads = solve_load_powers(current.earlier.real(), upper->metered.earlier, upper->unmetered_sum);
  const auto present_loads = solve_load_powers(current.present.real(), upper->metered.present, upper->unmetered_sum);
  return earlier_loads.size() == 1 && present_loads.size() == 1 &&
         is_unchanged(*upper, current, earlier_loads[0], present_loads[0]);
}

bool GeneratorStops::is_opening_plausible(Index vertex) const {
  const Subtree& whole = subtrees_[tree_.vertices[vertex].root];
  return whole.stopped_count == subtrees_[vertex].stopped_count && (whole.running_count > 0 || !has_kept_loads(vertex));
}

}  // namespace gridse::alarms
