#include "synthetic/generator/region_generator.h"

#include <algorithm>
#include <boost/range/algorithm_ext/push_back.hpp>

namespace gridse::synthetic {
namespace {

// Frozen sensors repeat their values of a night with this load factor and no generation.
constexpr double kNightLoadFactor = 0.3;

Index get_branch_end(const grid::Sensor& sensor) {
  return sensor.measured_terminal_type == grid::TerminalType::kBranchTo ? 1 : 0;
}

}  // namespace

void InjectedErrors::append_errors(const InjectedErrors& other) {
  boost::push_back(gross_errors, other.gross_errors);
  boost::push_back(dropped_sensor_ids, other.dropped_sensor_ids);
  boost::push_back(dropped_streams, other.dropped_streams);
  if (other.unreported_switching) unreported_switching = other.unreported_switching;
}

RegionGenerator::RegionGenerator(const GeneratorOptions& options, const Region& region)
    : options_(options),
      seed_(region.seed),
      region_index_(region.index),
      region_count_(region.region_count),
      grid_(generate_region_grid(options, region)),
      index_(grid_.network),
      power_flow_(grid_.network, index_, grid_.border_generators) {
  for (const Substation& substation : grid_.substations) {
    if (substation.is_in_part) part_streams_.insert(substation.streams.begin(), substation.streams.end());
  }
  const TrueState night = solve_state({}, scale_specified_powers(grid_.network, kNightLoadFactor, 0));
  for (Index sensor = 0; sensor < grid_.network.sensors.size(); ++sensor) {
    measured_objects_.push_back(locate_measured_object(grid_.network.sensors[sensor]));
    frozen_values_.push_back(compute_true_value(sensor, night));
  }
}

GeneratedSnapshot RegionGenerator::generate_snapshot(std::uint64_t snapshot_index,
                                                     const grid::TopologyChange& overrides) {
  GeneratedSnapshot snapshot;
  grid::TopologyChange& topology = snapshot.scenario.topology_change;
  topology = compute_switching_state(snapshot_index);
  apply_overrides(overrides, topology);
  std::erase_if(topology, [this](const grid::ElementChange& change) { return !index_.find_element(change.id); });
  snapshot.truth = solve_state(topology, draw_operating_point(grid_.network, seed_, snapshot_index));
  if (has_unreported_switching(snapshot_index)) add_unreported_switching(snapshot_index, snapshot);

  snapshot.scenario.sensors.reserve(grid_.network.sensors.size());
  Index stream_index = 0;
  for (const auto& [name, sensor_ids] : grid_.network.streams) {
    Random random(seed_, RandomPurpose::kStreamDropout, snapshot_index, stream_index++);
    if (!part_streams_.contains(name)) continue;
    if (random.draw_bernoulli(options_.stream_dropout_fraction)) {
      snapshot.errors.dropped_streams.push_back(name);
      continue;
    }
    for (const Id id : sensor_ids) add_reading(snapshot_index, index_.get_element(id).index, snapshot);
  }
  return snapshot;
}

RegionGenerator::MeasuredObject RegionGenerator::locate_measured_object(const grid::Sensor& sensor) const {
  const grid::ElementLocation element = index_.get_element(sensor.measured_object);
  switch (element.component) {
    case grid::Component::kNode:
      return {element, element.index};
    case grid::Component::kSymLoad:
      return {element, index_.get_element(grid_.network.sym_loads[element.index].node).index};
    case grid::Component::kSymGenerator:
      return {element, index_.get_element(grid_.network.sym_generators[element.index].node).index};
    default:
      return {element, power_flow_.get_branch(element).nodes[get_branch_end(sensor)]};
  }
}

TrueState RegionGenerator::solve_state(grid::TopologyChange topology, OperatingPoint point) {
  power_flow_.set_topology(topology);
  std::vector<Complex> voltages = power_flow_.compute_voltages(point);
  power_flow_.derive_border_powers(voltages, point);
  return {std::move(topology), std::move(point), std::move(voltages)};
}

Complex RegionGenerator::compute_true_value(Index sensor_index, const TrueState& state) const {
  const grid::Sensor& sensor = grid_.network.sensors[sensor_index];
  const auto [element, node] = measured_objects_[sensor_index];
  const Complex voltage = state.voltages[node];
  const double u_rated = grid_.network.nodes[node].u_rated;
  if (voltage == 0.0) return 0;
  if (element.component == grid::Component::kNode) return voltage * u_rated;
  if (element.component == grid::Component::kSymLoad) return state.operating_point.load_powers[element.index];
  if (element.component == grid::Component::kSymGenerator) return state.operating_point.generator_powers[element.index];

  const Complex current = power_flow_.get_branch(element).compute_current(get_branch_end(sensor), state.voltages);
  const Complex power = voltage * std::conj(current);
  if (sensor.component == grid::Component::kSymPowerSensor) return power * kBasePower;
  const bool is_global = sensor.angle_measurement_type == grid::AngleType::kGlobal;
  return (is_global ? current : power / compute_magnitude(voltage)) * grid::compute_base_current(u_rated);
}

// The regions take turns, so that the whole network has one event per interval.
grid::TopologyChange RegionGenerator::compute_switching_state(std::uint64_t snapshot_index) const {
  if (options_.switching_interval == 0) return {};
  const std::uint64_t event_count = snapshot_index / options_.switching_interval;
  return get_switching_state(grid_.switching_operations,
                             (event_count + region_count_ - 1 - region_index_) / region_count_);
}

bool RegionGenerator::has_unreported_switching(std::uint64_t snapshot_index) const {
  const std::uint32_t interval = options_.unreported_switching_interval;
  return interval > 0 && (snapshot_index + 1) % interval == 0 &&
         snapshot_index / interval % region_count_ == region_index_;
}

void RegionGenerator::add_unreported_switching(std::uint64_t snapshot_index, GeneratedSnapshot& snapshot) {
  Random random(seed_, RandomPurpose::kUnreportedSwitching, snapshot_index);
  const grid::ElementChange change = random.draw_element(random.draw_element(grid_.switching_operations));
  grid::TopologyChange topology = snapshot.truth.topology;
  if (std::erase(topology, change) == 0) topology.push_back(change);

  const TrueState reported = std::move(snapshot.truth);
  snapshot.truth = solve_state(std::move(topology), reported.operating_point);
  UnreportedSwitching switching{.id = change.id, .component = change.component};
  for (Index node = 0; node < reported.voltages.size(); ++node) {
    const Complex before = reported.voltages[node];
    const Complex after = snapshot.truth.voltages[node];
    switching.max_magnitude_change_pu =
        std::max(switching.max_magnitude_change_pu, std::abs(compute_magnitude(after) - compute_magnitude(before)));
    switching.max_phasor_change_pu = std::max(switching.max_phasor_change_pu, compute_magnitude(after - before));
  }
  snapshot.errors.unreported_switching = switching;
}

void RegionGenerator::add_reading(std::uint64_t snapshot_index, Index sensor_index, GeneratedSnapshot& snapshot) const {
  const auto make_random = [&](RandomPurpose purpose) { return Random(seed_, purpose, snapshot_index, sensor_index); };
  const grid::Sensor& sensor = grid_.network.sensors[sensor_index];
  if (make_random(RandomPurpose::kSensorDropout).draw_bernoulli(options_.sensor_dropout_fraction)) {
    snapshot.errors.dropped_sensor_ids.push_back(sensor.id);
    return;
  }

  const double u_rated = grid_.network.nodes[measured_objects_[sensor_index].node].u_rated;
  const Complex true_value = compute_true_value(sensor_index, snapshot.truth);
  Random noise_random = make_random(RandomPurpose::kNoise);
  Complex value = add_noise(sensor, u_rated, true_value, noise_random);
  if (Random random = make_random(RandomPurpose::kGrossError); random.draw_bernoulli(options_.gross_error_fraction)) {
    const GrossErrorKind kind = draw_gross_error_kind(sensor, random);
    value = add_gross_error(kind, sensor, u_rated, value, frozen_values_[sensor_index], random);
    snapshot.errors.gross_errors.push_back(
        {sensor.id, kind, compute_normalized_error(sensor, u_rated, true_value, value)});
  }
  snapshot.scenario.sensors.push_back({sensor.id, sensor.component, {convert_to_attributes(sensor, value)}});
}

}  // namespace gridse::synthetic
