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
  create_streams();
}

void RegionGenerator::create_streams() {
  const grid::Network& network = grid_.network;
  std::vector<Index> first_channel_indices;  // by sensor index
  for (Index channel_count = 0; const grid::Sensor& sensor : network.sensors) {
    first_channel_indices.push_back(channel_count);
    channel_count += list_channels(network, index_, get_circuit(), sensor).size();
  }
  std::set<std::string> part_streams;
  for (const Substation& substation : grid_.substations) {
    if (substation.is_in_part) part_streams.insert(substation.streams.begin(), substation.streams.end());
  }
  const TrueState night = solve_state({}, scale_specified_powers(network, kNightLoadFactor, 0));
  for (Index stream_count = 0; const auto& [name, sensor_ids] : network.streams) {
    const Index stream_index = stream_count++;
    if (!part_streams.contains(name)) continue;
    std::vector<SimulatedChannel>& channels = streams_.emplace_back(name, stream_index).channels;
    channels.reserve(sensor_ids.size());
    for (const Id id : sensor_ids) {
      const Index sensor_index = index_.get_element(id).index;
      const grid::Sensor& sensor = network.sensors[sensor_index];
      Index channel_index = first_channel_indices[sensor_index];
      for (const Channel& channel : list_channels(network, index_, get_circuit(), sensor)) {
        channels.push_back({channel, id, sensor.component, sensor_index, channel_index++,
                            draw_instrument(channel.sensor, locate_channel(channel), options_.conditions, seed_)});
        channels.back().frozen_value = read_true_value(channels.back(), night);
      }
    }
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
  for (const auto& [name, stream_index, channels] : streams_) {
    Random random(seed_, RandomPurpose::kStreamDropout, snapshot_index, stream_index);
    if (random.draw_bernoulli(options_.stream_dropout_fraction) ||
        is_stream_down(options_.conditions, seed_, stream_index, snapshot_index)) {
      snapshot.errors.dropped_streams.push_back(name);
      continue;
    }
    for (auto first = channels.begin(); first != channels.end();) {
      const auto end =
          std::find_if(first, channels.end(), [&](const auto& other) { return other.sensor_id != first->sensor_id; });
      add_reading(snapshot_index, {std::exchange(first, end), end}, snapshot);
    }
  }
  return snapshot;
}

Complex RegionGenerator::sum_specified_power(const Channel& channel) const {
  const power_flow::Circuit& circuit = get_circuit();
  const power_flow::ElementRange& range = circuit.get_range(channel.element);
  Complex sum;
  for (const power_flow::Load& load : std::span(circuit.loads).subspan(range.first_value, range.port_count)) {
    if (!std::isfinite(std::norm(load.specified_power))) continue;
    if (circuit.phase_count == 1) return load.specified_power / (channel.leg ? 3.0 : 1.0);
    if (!channel.leg || circuit.ports[load.port].phase == grid::get_phase_index(*channel.leg))
      sum += load.specified_power;
  }
  return sum;
}

SensorSite RegionGenerator::locate_channel(const Channel& channel) const {
  const double u_rated = grid_.network.nodes[channel.node].u_rated;
  const bool is_border = channel.node >= grid_.network.nodes.size() - grid_.border_generators.size();
  const bool is_customer = channel.sensor.component == grid::Component::kSymVoltageSensor
                               ? u_rated < kMaxLowVoltage
                               : power_flow::is_load_or_generator(channel.element.component) && !is_border;
  return {channel.node, u_rated, is_customer};
}

TrueState RegionGenerator::solve_state(grid::TopologyChange topology, OperatingPoint point) {
  power_flow_.set_topology(topology);
  std::vector<Complex> voltages = power_flow_.solve_with_load_shedding(point);
  power_flow_.derive_border_powers(voltages, point);
  return {std::move(topology), std::move(point), std::move(voltages)};
}

Complex RegionGenerator::read_true_value(const SimulatedChannel& channel, const TrueState& state) const {
  return compute_true_value(channel, channel.instrument.site.u_rated, power_flow_.get_solver(), state);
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
    for (SimulatedStream& stream : streams_) {
      for (SimulatedChannel& channel : stream.channels) {
        if (channel.instrument.origin != grid::Origin::kHeld || channel.instrument.polling_group != group) continue;
        channel.polled_value = read_true_value(channel, state);
      }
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
  for (Index node = 0; node < grid_.network.nodes.size() * get_circuit().phase_count; ++node) {
    const Complex before = reported.voltages[node];
    const Complex after = snapshot.truth.voltages[node];
    switching.max_magnitude_change_pu =
        std::max(switching.max_magnitude_change_pu, std::abs(compute_magnitude(after) - compute_magnitude(before)));
    switching.max_phasor_change_pu = std::max(switching.max_phasor_change_pu, compute_magnitude(after - before));
  }
  snapshot.errors.unreported_switching = switching;
}

void RegionGenerator::add_reading(std::uint64_t snapshot_index, std::span<const SimulatedChannel> channels,
                                  GeneratedSnapshot& snapshot) const {
  const SimulatedChannel& first = channels.front();
  if (!first.instrument.is_installed) return;

  const double dropout_probability =
      options_.sensor_dropout_fraction + kDropoutProbability * options_.conditions.get_severity(Effect::kDropout);
  if (first.instrument.origin != grid::Origin::kPseudo &&
      Random(seed_, RandomPurpose::kSensorDropout, snapshot_index, first.sensor_index)
          .draw_bernoulli(dropout_probability)) {
    snapshot.errors.dropped_sensor_ids.push_back(first.sensor_id);
    return;
  }
  grid::SensorUpdate& update = snapshot.scenario.sensors.emplace_back(first.sensor_id, first.sensor_component);
  update.origin = first.instrument.origin;
  for (const SimulatedChannel& channel : channels) {
    store_channel_values(channel, read_channel(static_cast<std::int64_t>(snapshot_index), channel, snapshot), update);
  }
}

grid::SensorValues RegionGenerator::read_channel(std::int64_t snapshot_index, const SimulatedChannel& channel,
                                                 GeneratedSnapshot& snapshot) const {
  std::vector<GrossError>& gross_errors = snapshot.errors.gross_errors;
  if (channel.instrument.origin == grid::Origin::kPseudo) {
    return make_forecast(channel.sensor, sum_specified_power(channel), seed_, snapshot_index);
  }
  if (channel.instrument.origin == grid::Origin::kHeld) {
    const std::int64_t polling_index = compute_polling_index(channel.instrument.polling_group, snapshot_index);
    grid::SensorValues values = measure_value(polling_index, channel, channel.polled_value, gross_errors);
    set_held_sigmas(channel.sensor, snapshot_index - polling_index, values);
    return values;
  }
  return measure_value(snapshot_index, channel, read_true_value(channel, snapshot.truth), gross_errors);
}

grid::SensorValues RegionGenerator::measure_value(std::int64_t snapshot_index, const SimulatedChannel& channel,
                                                  Complex true_value, std::vector<GrossError>& gross_errors) const {
  const auto make_random = [&](RandomPurpose purpose) {
    return Random(seed_, purpose, snapshot_index, channel.channel_index);
  };
  const grid::Sensor& sensor = channel.sensor;
  const Instrument& instrument = channel.instrument;
  const double u_rated = channel.leg ? instrument.site.u_rated / std::numbers::sqrt3 : instrument.site.u_rated;

  Random noise_random = make_random(RandomPurpose::kNoise);
  Complex value = add_noise(sensor, u_rated, true_value * instrument.gain, noise_random);
  const auto inject_error = [&](GrossErrorKind kind, Random random) {
    value = add_gross_error(kind, sensor, u_rated, value, channel.frozen_value, random);
    gross_errors.push_back({channel.sensor_id, kind, compute_normalized_error(sensor, u_rated, true_value, value),
                            instrument.persistent_fault.has_value(),
                            channel.leg ? std::optional(grid::get_phase_index(*channel.leg)) : std::nullopt});
  };
  const double spike_probability = kSpikeProbability * options_.conditions.get_severity(Effect::kFaulty);
  if (instrument.persistent_fault) {
    inject_error(*instrument.persistent_fault,
                 Random(seed_, RandomPurpose::kPersistentFaultSize, 0, channel.channel_index));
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
