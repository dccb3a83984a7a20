#include "synthetic/generator/snapshot_generator.h"

#include <algorithm>

namespace gridse::synthetic {
namespace {

// Frozen sensors repeat their values of a night with this load factor and no generation.
constexpr double kNightLoadFactor = 0.3;

Index get_branch_end(const grid::Sensor& sensor) {
  return sensor.measured_terminal_type == grid::TerminalType::kBranchTo ? 1 : 0;
}

}  // namespace

SnapshotGenerator::SnapshotGenerator(const GeneratorOptions& options)
    : options_(options), grid_(generate_grid(options)), index_(grid_.network), power_flow_(grid_.network, index_) {
  const TrueState night = solve_state({}, scale_specified_powers(grid_.network, kNightLoadFactor, 0));
  for (Index sensor = 0; sensor < grid_.network.sensors.size(); ++sensor) {
    measured_objects_.push_back(locate_measured_object(grid_.network.sensors[sensor]));
    frozen_values_.push_back(compute_true_value(sensor, night));
  }
}

GeneratedSnapshot SnapshotGenerator::generate_snapshot(std::uint64_t snapshot_index,
                                                       const grid::TopologyChange& overrides) {
  GeneratedSnapshot snapshot;
  if (options_.switching_interval > 0) {
    snapshot.scenario.topology_change =
        get_switching_state(grid_.switching_operations, snapshot_index / options_.switching_interval);
  }
  apply_overrides(overrides, snapshot.scenario.topology_change);
  snapshot.truth = solve_state(snapshot.scenario.topology_change,
                               draw_operating_point(grid_.network, options_.seed, snapshot_index));
  if (const auto interval = options_.unreported_switching_interval;
      interval > 0 && (snapshot_index + 1) % interval == 0) {
    add_unreported_switching(snapshot_index, snapshot);
  }

  snapshot.scenario.sensors.reserve(grid_.network.sensors.size());
  Index stream_index = 0;
  for (const auto& [name, sensor_ids] : grid_.network.streams) {
    if (Random(options_.seed, RandomPurpose::kStreamDropout, snapshot_index, stream_index++)
            .draw_bernoulli(options_.stream_dropout_fraction)) {
      snapshot.errors.dropped_streams.push_back(name);
      continue;
    }
    for (const Id id : sensor_ids) add_reading(snapshot_index, index_.get_element(id).index, snapshot);
  }
  return snapshot;
}

SnapshotGenerator::MeasuredObject SnapshotGenerator::locate_measured_object(const grid::Sensor& sensor) const {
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

TrueState SnapshotGenerator::solve_state(grid::TopologyChange topology, OperatingPoint point) {
  power_flow_.set_topology(topology);
  std::vector<Complex> voltages = power_flow_.compute_voltages(point);
  return {std::move(topology), std::move(point), std::move(voltages)};
}

Complex SnapshotGenerator::compute_true_value(Index sensor_index, const TrueState& state) const {
  const grid::Sensor& sensor = grid_.network.sensors[sensor_index];
  const auto [element, node] = measured_objects_[sensor_index];
  const Complex voltage = state.voltages[node];
  const double u_rated = grid_.network.nodes[node].u_rated;
  if (voltage == 0.0) return 0;
  if (element.component == grid::Component::kNode) return voltage * u_rated;
  if (element.component == grid::Component::kSymLoad) return state.operating_point.load_powers[element.index];
  if (element.component == grid::Component::kSymGenerator) return state.operating_point.generator_powers[element.index];

  const PowerFlow::Branch& branch = power_flow_.get_branch(element);
  const auto& admittances = branch.admittance[get_branch_end(sensor)];
  const Complex current =
      admittances[0] * state.voltages[branch.nodes[0]] + admittances[1] * state.voltages[branch.nodes[1]];
  const Complex power = voltage * std::conj(current);
  if (sensor.component == grid::Component::kSymPowerSensor) return power * kBasePower;
  const bool is_global = sensor.angle_measurement_type == grid::AngleType::kGlobal;
  return (is_global ? current : power / compute_magnitude(voltage)) * grid::compute_base_current(u_rated);
}

void SnapshotGenerator::add_unreported_switching(std::uint64_t snapshot_index, GeneratedSnapshot& snapshot) {
  Random random(options_.seed, RandomPurpose::kUnreportedSwitching, snapshot_index);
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

void SnapshotGenerator::add_reading(std::uint64_t snapshot_index, Index sensor_index,
                                    GeneratedSnapshot& snapshot) const {
  const auto make_random = [&](RandomPurpose purpose) {
    return Random(options_.seed, purpose, snapshot_index, sensor_index);
  };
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
