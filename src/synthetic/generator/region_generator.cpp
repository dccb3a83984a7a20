#include "synthetic/generator/region_generator.h"

#include <algorithm>
#include <boost/range/algorithm_ext/push_back.hpp>

namespace gridse::synthetic {
namespace {

// Frozen sensors repeat their values of a night with this load factor and no generation.
constexpr double kNightLoadFactor = 0.3;
// Probabilities per sensor and snapshot at severity 1.
constexpr double kSpikeProbability = 0.0005;
constexpr double kDropoutProbability = 0.02;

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
      true_equipment_(draw_true_equipment(grid_.network, options.conditions, seed_)),
      power_flow_(true_equipment_.network, index_, grid_.border_generators) {
  for (const Substation& substation : grid_.substations) {
    if (substation.is_in_part) part_streams_.insert(substation.streams.begin(), substation.streams.end());
  }
  const TrueState night = solve_state({}, scale_specified_powers(grid_.network, kNightLoadFactor, 0));
  sensors_.reserve(grid_.network.sensors.size());
  for (const grid::Sensor& sensor : grid_.network.sensors) {
    sensors_.push_back({.element = index_.get_element(sensor.measured_object),
                        .instrument = draw_instrument(sensor, locate_sensor(sensor), options.conditions, seed_)});
    sensors_.back().frozen_value = compute_true_value(sensors_.size() - 1, night);
  }
}

GeneratedSnapshot RegionGenerator::generate_snapshot(std::uint64_t snapshot_index,
                                                     const grid::TopologyChange& overrides) {
  const auto signed_index = static_cast<std::int64_t>(snapshot_index);
  if (options_.conditions.has_effect(Effect::kHeld)) poll_held_meters(signed_index, overrides);
  GeneratedSnapshot snapshot;
  snapshot.scenario.topology_change = compute_reported_topology(snapshot_index, overrides);
  snapshot.truth = solve_state(snapshot.scenario.topology_change,
                               draw_operating_point(grid_.network, seed_, signed_index, options_.load_factor));
  if (has_unreported_switching(snapshot_index)) add_unreported_switching(snapshot_index, snapshot);

  snapshot.scenario.sensors.reserve(grid_.network.sensors.size());
  Index stream_count = 0;
  for (const auto& [name, sensor_ids] : grid_.network.streams) {
    const Index stream_index = stream_count++;
    if (!part_streams_.contains(name)) continue;
    Random random(seed_, RandomPurpose::kStreamDropout, snapshot_index, stream_index);
    if (random.draw_bernoulli(options_.stream_dropout_fraction) ||
        is_stream_down(options_.conditions, seed_, stream_index, snapshot_index)) {
      snapshot.errors.dropped_streams.push_back(name);
      continue;
    }
    for (const Id id : sensor_ids) add_reading(snapshot_index, index_.get_element(id).index, snapshot);
  }
  return snapshot;
}

const grid::SymLoadOrGenerator& RegionGenerator::get_appliance(grid::ElementLocation element) const {
  const bool is_load = element.component == grid::Component::kSymLoad;
  return (is_load ? grid_.network.sym_loads : grid_.network.sym_generators)[element.index];
}

SensorSite RegionGenerator::locate_sensor(const grid::Sensor& sensor) const {
  const grid::ElementLocation element = index_.get_element(sensor.measured_object);
  const std::vector<grid::Node>& nodes = grid_.network.nodes;
  if (element.component == grid::Component::kNode) {
    const double u_rated = nodes[element.index].u_rated;
    return {.node = element.index, .u_rated = u_rated, .is_customer = u_rated == kLowVoltage};
  }
  if (element.component == grid::Component::kSymLoad || element.component == grid::Component::kSymGenerator) {
    const Index node = index_.get_element(get_appliance(element).node).index;
    const bool is_border = node >= nodes.size() - grid_.border_generators.size();
    return {.node = node, .u_rated = nodes[node].u_rated, .is_customer = !is_border};
  }
  const Index node = power_flow_.get_branch(element).nodes[get_branch_end(sensor)];
  return {.node = node, .u_rated = nodes[node].u_rated};
}

TrueState RegionGenerator::solve_state(grid::TopologyChange topology, OperatingPoint point) {
  power_flow_.set_topology(topology);
  std::vector<Complex> voltages = power_flow_.solve_with_load_shedding(point);
  power_flow_.derive_border_powers(voltages, point);
  return {std::move(topology), std::move(point), std::move(voltages)};
}

Complex RegionGenerator::compute_true_value(Index sensor_index, const TrueState& state) const {
  const grid::Sensor& sensor = grid_.network.sensors[sensor_index];
  const grid::ElementLocation element = sensors_[sensor_index].element;
  const auto [node, u_rated, is_customer] = sensors_[sensor_index].instrument.site;
  const Complex voltage = state.voltages[node];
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

// The regions take turns, so that the whole network has switching_event_count events per interval.
grid::TopologyChange RegionGenerator::compute_switching_state(std::uint64_t snapshot_index) const {
  if (options_.switching_interval == 0) return {};
  const std::uint64_t event_count = (snapshot_index / options_.switching_interval * options_.switching_event_count) +
                                    (snapshot_index >= options_.burst_snapshot_index ? options_.burst_event_count : 0);
  return get_switching_state(grid_.switching_operations,
                             (event_count + region_count_ - 1 - region_index_) / region_count_);
}

grid::TopologyChange RegionGenerator::compute_reported_topology(std::uint64_t snapshot_index,
                                                                const grid::TopologyChange& overrides) const {
  grid::TopologyChange topology = compute_switching_state(snapshot_index);
  apply_overrides(overrides, topology);
  std::erase_if(topology, [this](const grid::ElementChange& change) { return !index_.find_element(change.id); });
  return topology;
}

// Consecutive snapshots share most polled values, so only one group in 30 snapshots needs a power flow.
void RegionGenerator::poll_held_meters(std::int64_t snapshot_index, const grid::TopologyChange& overrides) {
  for (Index group = 0; group < kPollingGroupCount; ++group) {
    const std::int64_t polling_index = compute_polling_index(group, snapshot_index);
    if (std::exchange(polling_indices_[group], polling_index) == polling_index) continue;
    const TrueState state =
        solve_state(compute_reported_topology(std::max<std::int64_t>(polling_index, 0), overrides),
                    draw_operating_point(grid_.network, seed_, polling_index, options_.load_factor));
    for (Index index = 0; index < sensors_.size(); ++index) {
      const Instrument& instrument = sensors_[index].instrument;
      if (instrument.origin != grid::Origin::kHeld || instrument.polling_group != group) continue;
      sensors_[index].polled_value = compute_true_value(index, state);
    }
  }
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
  const grid::Sensor& sensor = grid_.network.sensors[sensor_index];
  const auto& [element, instrument, frozen_value, polled_value] = sensors_[sensor_index];
  const auto signed_index = static_cast<std::int64_t>(snapshot_index);
  const auto add_values = [&, origin = instrument.origin](const grid::SensorValues& values) {
    snapshot.scenario.sensors.push_back({sensor.id, sensor.component, {values}, origin});
  };
  const double dropout_probability =
      options_.sensor_dropout_fraction + kDropoutProbability * options_.conditions.get_severity(Effect::kDropout);
  std::vector<GrossError>& gross_errors = snapshot.errors.gross_errors;

  if (!instrument.is_installed) return;
  if (instrument.origin == grid::Origin::kPseudo) {
    add_values(make_forecast(sensor, get_specified_power(get_appliance(element)), seed_, signed_index));
  } else if (Random(seed_, RandomPurpose::kSensorDropout, snapshot_index, sensor_index)
                 .draw_bernoulli(dropout_probability)) {
    snapshot.errors.dropped_sensor_ids.push_back(sensor.id);
  } else if (instrument.origin == grid::Origin::kHeld) {
    const std::int64_t polling_index = compute_polling_index(instrument.polling_group, signed_index);
    grid::SensorValues values = measure_value(polling_index, sensor_index, polled_value, gross_errors);
    set_held_sigmas(sensor, signed_index - polling_index, values);
    add_values(values);
  } else {
    add_values(
        measure_value(signed_index, sensor_index, compute_true_value(sensor_index, snapshot.truth), gross_errors));
  }
}

grid::SensorValues RegionGenerator::measure_value(std::int64_t snapshot_index, Index sensor_index, Complex true_value,
                                                  std::vector<GrossError>& gross_errors) const {
  const auto make_random = [&](RandomPurpose purpose) { return Random(seed_, purpose, snapshot_index, sensor_index); };
  const grid::Sensor& sensor = grid_.network.sensors[sensor_index];
  const Instrument& instrument = sensors_[sensor_index].instrument;
  const double u_rated = instrument.site.u_rated;

  Random noise_random = make_random(RandomPurpose::kNoise);
  Complex value = add_noise(sensor, u_rated, true_value * instrument.gain, noise_random);
  const auto inject_error = [&](GrossErrorKind kind, Random random) {
    value = add_gross_error(kind, sensor, u_rated, value, sensors_[sensor_index].frozen_value, random);
    gross_errors.push_back({sensor.id, kind, compute_normalized_error(sensor, u_rated, true_value, value),
                            instrument.persistent_fault.has_value()});
  };
  const double spike_probability = kSpikeProbability * options_.conditions.get_severity(Effect::kFaulty);
  if (instrument.persistent_fault) {
    inject_error(*instrument.persistent_fault, Random(seed_, RandomPurpose::kPersistentFaultSize, 0, sensor_index));
  } else if (Random random = make_random(RandomPurpose::kGrossError);
             random.draw_bernoulli(options_.gross_error_fraction)) {
    const GrossErrorKind kind = draw_gross_error_kind(sensor, random);
    inject_error(kind, random);
  } else if (random = make_random(RandomPurpose::kSpike); random.draw_bernoulli(spike_probability)) {
    inject_error(GrossErrorKind::kSpike, random);
  }

  grid::SensorValues values = convert_to_attributes(sensor, value);
  if (options_.conditions.has_effect(Effect::kResolution)) round_to_meter_resolution(sensor, u_rated, values);
  return values;
}

}  // namespace gridse::synthetic
