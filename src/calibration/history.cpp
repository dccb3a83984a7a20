#include "calibration/history.h"

#include <utility>

#include "calibration/plan_elements.h"
#include "common/disjoint_sets.h"
#include "estimation/error_model/constants.h"
#include "results/zone_phasors.h"
#include "results/zone_state.h"

namespace gridse::calibration {
namespace {

using estimation::compute_magnitude;
using estimation::square;
using grid::SensorKind;

// Older samples fade so that at most this many count.
constexpr float kSampleLimit = 120;
// Readings after this many have a constant weight in a sensor's change rate.
constexpr float kRateMemory = 100;

// Sets the phasors of the terminals of a per-phase plan.
void collect_conductor_phasors(const Layout& layout, const Sample& sample, std::span<Complex> values,
                               std::span<MeanPhasor> phasors) {
  std::vector<results::ZonePhasors> zones;
  zones.reserve(sample.zones.size());
  for (const grid::ZonePlan& zone : sample.zones) zones.emplace_back(zone, sample.results[zones.size()]);
  for (const Terminal& terminal : layout.terminals) {
    const results::ZonePhasors& zone = zones[terminal.zone];
    const Complex value = zone.sum_pin_currents(terminal.pins) + zone.sum_voltages(terminal.buses);
    if (phasors[terminal.vertex].count == 0 || std::isnan(std::norm(value))) continue;
    values[terminal.current] = value;
    phasors[terminal.current] = phasors[terminal.vertex];
    if (terminal.buses.empty())
      phasors[terminal.current].variance =
          static_cast<float>(square(sample.results[terminal.zone].branch_errors[terminal.branch].current_sigma));
  }
}

// One snapshot's published values, indexed like Averages::phasors. The count is 0 where there is none.
std::vector<MeanPhasor> collect_phasors(const Layout& layout, const Sample& sample, std::vector<Complex>& values) {
  std::vector<MeanPhasor> phasors(layout.get_phasor_count());
  values.resize(phasors.size());
  for (std::size_t zone = 0; zone < sample.zones.size(); ++zone) {
    for (std::size_t index = 0; const estimation::BusEstimate& bus : sample.results[zone].buses) {
      const Index vertex = layout.tree.bus_vertices[zone][index++];
      if (bus.u_pu == 0) continue;
      values[vertex] = bus.u_pu * estimation::create_rotor(bus.u_angle);
      phasors[vertex] = {.count = 1, .variance = static_cast<float>(square(bus.u_sigma_pu))};
    }
  }
  if (sample.zones[0].couplings) {
    collect_conductor_phasors(layout, sample, values, phasors);
    return phasors;
  }
  for (const Terminal& terminal : layout.terminals) {
    const grid::PlanBranch& branch = sample.zones[terminal.zone].branches[terminal.branch];
    const std::vector<Index>& vertices = layout.tree.bus_vertices[terminal.zone];
    const std::array voltages{values[vertices[*branch.ends[0].bus]], values[vertices[*branch.ends[1].bus]]};
    if (voltages[0] * voltages[1] == Complex()) continue;
    const auto [correction, sigma] = sample.results[terminal.zone].branch_errors[terminal.branch];
    values[terminal.current] = results::compute_end_current(branch, terminal.end, voltages, correction);
    phasors[terminal.current] = {.count = 1, .variance = sigma * sigma};
  }
  return phasors;
}

// Turns each tree of the snapshot into the angle frame of the earlier ones.
void align_phasors(const Layout& layout, const History& history, std::span<const Complex> values,
                   std::span<MeanPhasor> phasors) {
  const std::vector<Index>& frames = layout.frames;
  std::vector<Complex> rotors(frames.size());
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const Complex earlier = history.past.phasors[index].mean + history.window.phasors[index].mean;
    rotors[frames[index]] += earlier * std::conj(values[index]);
  }
  for (std::size_t index = 0; index < frames.size(); ++index) {
    if (frames[index] == index) rotors[index] = estimation::normalize(rotors[index]);
  }
  for (std::size_t index = 0; index < frames.size(); ++index)
    phasors[index].mean = values[index] * rotors[frames[index]];
  for (const Terminal& terminal : layout.terminals)
    phasors[terminal.current].mean = values[terminal.current] * rotors[frames[terminal.vertex]];
}

std::array<double, 2> compute_residual(const LayoutSensor& entry, SensorKind kind, const grid::Reading& reading,
                                       std::span<const Complex> values) {
  const auto [first, second] = reading.value;
  const Complex voltage = values[entry.voltage];
  if (kind == SensorKind::kVoltage) {
    return {first - compute_magnitude(voltage),
            reading.is_usable(1) ? estimation::wrap_angle(second - estimation::compute_angle(voltage)) : 0};
  }
  const Complex estimate = compute_flow_value(kind, voltage, values[entry.current]);
  if (kind != SensorKind::kBranchPower && std::isnan(second)) return {first - compute_magnitude(estimate), 0};
  return {first - estimate.real(), second - estimate.imag()};
}

// The conjugate of the current is what adds up. Without both components, the voltage's angle is unknown to it.
std::array<double, 2> convert_injection(const grid::Reading& reading, Complex aligned_voltage) {
  if (!reading.is_usable(0) || !reading.is_usable(1)) return reading.value;
  const Complex value = Complex(reading.value[0], reading.value[1]) / aligned_voltage;
  return {value.real(), value.imag()};
}

SensorMoments create_moments(const grid::Reading& reading, const std::array<double, 2>& values) {
  // Keeps the squares within the range of a float.
  constexpr double kValueLimit = 1e8;
  SensorMoments moments;
  for (std::size_t component = 0; component < 2; ++component) {
    if (!reading.is_usable(component)) continue;
    moments[component] = {1, static_cast<float>(std::clamp(values[component], -kValueLimit, kValueLimit)), 0,
                          static_cast<float>(std::clamp(reading.variance[component], 1 / square(square(kValueLimit)),
                                                        square(kValueLimit)))};
  }
  return moments;
}

void add_moments(const SensorMoments& source, SensorMoments& target) {
  target[0].add_moments(source[0]);
  target[1].add_moments(source[1]);
}

bool is_outlier(const SensorMoments& value, const SensorMoments& earlier) {
  return std::ranges::any_of(std::array{0, 1}, [&](int component) {
    const auto [count, mean, scatter, stated_variance] = earlier[component];
    return value[component].count * count > 0 &&
           square(value[component].mean - mean) > square(estimation::kVisibleSigmaCount) * (1 + (1 / count)) *
                                                      std::max(scatter, value[component].stated_variance);
  });
}

void track_value(const grid::Reading& reading, SensorTrack& track, RepeatRate& repeat_rate) {
  const auto value = static_cast<float>(reading.value[reading.is_usable(0) ? 0 : 1]);
  if (track.is_live() && value != track.last_value) repeat_rate.add_run(track.repeat_count);
  const bool has_changed = std::exchange(track.last_value, value) != value || track.reading_count == 0;
  track.repeat_count = has_changed ? 0 : track.repeat_count + 1;
  track.reading_count = std::min(track.reading_count + 1, kRateMemory);
  track.change_rate += (static_cast<float>(has_changed) - track.change_rate) / track.reading_count;
}

struct SensorSample {
  std::size_t index = 0;  // into Layout::sensors
  std::int64_t snapshot_id = 0;
  SensorMoments value;
  grid::Origin origin = grid::Origin::kMeasured;
  bool is_trusted = false;  // it is no outlier, however far it is from the mean
};

// Returns whether the sensor's moments have started anew.
bool add_reading(const SensorSample& sample, History& history) {
  SensorTrack& track = history.tracks[sample.index];
  SensorMoments& window = history.window.sensors[sample.index];
  SensorMoments earlier = history.past.sensors[sample.index];
  add_moments(window, earlier);
  const bool is_first = get_first_component(earlier).count == 0;
  const bool is_complete = sample.value[0].count * sample.value[1].count > 0;
  const bool has_other_form = sample.origin != track.origin || is_complete != track.is_complete;
  if (!is_first && !has_other_form && (sample.is_trusted || !is_outlier(sample.value, earlier))) {
    add_moments(sample.value, window);
    track.outliers = {};
    return false;
  }
  // A spike that is held is still one spike.
  if (!is_first && sample.origin == grid::Origin::kHeld && track.repeat_count > 0 && track.last_value != 0)
    return false;
  if (get_first_component(track.outliers).count == 0) track.first_outlier_id = sample.snapshot_id;
  add_moments(sample.value, track.outliers);
  if (!is_first && get_first_component(track.outliers).count < kLastingChangeCount) return false;
  history.past.sensors[sample.index] = {};
  window = has_other_form ? sample.value : track.outliers;
  track = {{}, 0, track.first_outlier_id, track.last_value, 0, 1, 1, sample.origin, is_complete};
  return !is_first;
}

std::vector<Index> find_frames(const grid::FeederPlan& plan, const estimation::FeederTree& tree) {
  DisjointSets sets(tree.vertices.size());
  for (Index vertex = 0; vertex < tree.vertices.size(); ++vertex) sets.merge_sets(tree.vertices[vertex].root, vertex);
  for (auto vertices = tree.bus_vertices.begin(); const grid::ZonePlan& zone : plan.zones) {
    for (Index bus = 1; bus < zone.buses.size(); ++bus) {
      if (zone.buses[bus].id == zone.buses[bus - 1].id) sets.merge_sets((*vertices)[bus], (*vertices)[bus - 1]);
    }
    ++vertices;
  }
  std::vector<Index> frames(tree.vertices.size());
  for (Index vertex = 0; Index & frame : frames) frame = sets.find_root(vertex++);
  return frames;
}

// Returns the pin at one end of a wire, as a form over pins. It is empty for a neutral, which has no power.
grid::PlanTerms find_wire_pin(const grid::ZonePlan& zone, const grid::PlanBranch& wire, std::uint8_t end) {
  const std::vector<grid::PlanPin>& pins = zone.couplings->pins;
  const auto pin = std::ranges::find_if(pins, [&](const grid::PlanPin& other) {
    return other.element_id == wire.id && other.end == end && other.bus == wire.ends[end].bus;
  });
  if (pin == pins.end() || zone.couplings->conductors[pin->bus].is_neutral) return {};
  return {{static_cast<Index>(pin - pins.begin()), 1}};
}

// Returns its index into Averages::phasors.
Index add_terminal(Terminal terminal, Layout& layout) {
  terminal.current = layout.get_phasor_count();
  return layout.terminals.emplace_back(std::move(terminal)).current;
}

void add_boundaries(Index zone, Layout& layout) {
  const grid::ZonePlan& plan = layout.plan.zones[zone];
  for (Index index = 0; const grid::PlanBranch& branch : plan.branches) {
    for (std::uint8_t end = 0; end < 2 && branch.is_closed(); ++end) {
      Terminal terminal{zone, index, end, layout.tree.bus_vertices[zone][*branch.ends[end].bus]};
      if (!plan.buses[*branch.ends[end].bus].is_energized || layout.tree.vertices[terminal.vertex].is_owned) continue;
      if (plan.couplings) terminal.pins = find_wire_pin(plan, branch, end);
      if (!plan.couplings || !terminal.pins.empty()) add_terminal(std::move(terminal), layout);
    }
    ++index;
  }
}

void add_sensors(Index zone, Index first_reading, Layout& layout) {
  const grid::ZonePlan& plan = layout.plan.zones[zone];
  for (Index index = 0; index < plan.sensors.size(); ++index) {
    const grid::PlanSensor& sensor = plan.sensors[index];
    const std::optional<Index> bus = find_sensor_bus(plan, sensor);
    if (!bus) continue;
    const Index vertex = layout.tree.bus_vertices[zone][*bus];
    LayoutSensor& entry = layout.sensors.emplace_back(LayoutSensor{zone, index, first_reading + index, vertex, vertex});
    Terminal terminal{zone, sensor.object, sensor.end, vertex};
    if (plan.couplings) {
      terminal.pins = plan.couplings->channels[index].pins;
      const grid::PlanTerms voltage = list_voltage_terms(plan, index);
      if (voltage.size() > 1 || voltage[0].index != *bus || voltage[0].coefficient != 1.0)
        entry.voltage = add_terminal({.zone = zone, .vertex = vertex, .buses = voltage}, layout);
    }
    if (is_flow(sensor)) entry.current = add_terminal(std::move(terminal), layout);
  }
}

}  // namespace

void Moments::add_moments(const Moments& other) {
  if (other.count == 0) return;
  count += other.count;
  const float share = other.count / count;
  const float distance = other.mean - mean;
  mean = std::lerp(mean, other.mean, share);
  scatter = std::lerp(scatter, other.scatter, share) + (share * (1 - share) * distance * distance);
  stated_variance = std::lerp(stated_variance, other.stated_variance, share);
}

double compute_variance_chi_square(const Moments& moments, double variance) {
  const double ratio = moments.scatter / variance;
  return ratio > 0 ? (moments.count - 1) * (ratio - 1 - std::log(ratio)) : 0;
}

bool exceeds_variance(const Moments& moments, double variance) {
  return moments.scatter > variance && compute_variance_chi_square(moments, variance) > estimation::kSuspectChiSquare;
}

void RepeatRate::add_run(float repeat_count) {
  // One repaired sensor must not outweigh the others.
  const float count = std::min(repeat_count + 1, kRateMemory);
  reading_count = std::min(reading_count + count, 10 * kRateMemory);
  rate = std::lerp(rate, repeat_count / (repeat_count + 1), count / reading_count);
}

void MeanPhasor::add_phasor(const MeanPhasor& other) {
  if (other.count == 0) return;
  count += other.count;
  mean += (other.mean - mean) * (other.count / count);
  variance += (other.variance - variance) * (other.count / count);
}

void Averages::add_averages(const Averages& other) {
  if (sample_count == 0) first_snapshot_id = other.first_snapshot_id;
  sample_count += other.sample_count;
  for (std::size_t index = 0; index < phasors.size(); ++index) phasors[index].add_phasor(other.phasors[index]);
  for (std::size_t index = 0; index < sensors.size(); ++index) add_moments(other.sensors[index], sensors[index]);
}

void Averages::scale_counts(float factor) {
  sample_count *= factor;
  for (MeanPhasor& phasor : phasors) phasor.count *= factor;
  for (SensorMoments& moments : sensors) {
    for (Moments& component : moments) component.count *= factor;
  }
}

Layout::Layout(grid::FeederPlan uncalibrated_plan)
    : plan(std::move(uncalibrated_plan)), tree(plan), frames(find_frames(plan, tree)) {
  for (Index zone = 0; zone < plan.zones.size(); ++zone) add_boundaries(zone, *this);
  boundary_count = terminals.size();
  for (Index zone = 0, first_reading = 0; zone < plan.zones.size(); ++zone) {
    add_sensors(zone, first_reading, *this);
    first_reading += plan.zones[zone].sensors.size();
  }
}

grid::RowKey Layout::get_key(const LayoutSensor& entry) const {
  return get_row_key(plan.zones[entry.zone], get_sensor(entry));
}

void History::clear_samples(const Layout& layout) {
  window = past = {.phasors = std::vector<MeanPhasor>(layout.get_phasor_count()),
                   .sensors = std::vector<SensorMoments>(layout.sensors.size())};
  tracks.assign(layout.sensors.size(), {});
}

bool History::add_sample(const Layout& layout, const Sample& sample) {
  if (window.sample_count++ == 0) window.first_snapshot_id = sample.snapshot_id;
  std::vector<Complex> values;
  std::vector<MeanPhasor> phasors = collect_phasors(layout, sample, values);
  align_phasors(layout, *this, values, phasors);
  for (std::size_t index = 0; index < phasors.size(); ++index) window.phasors[index].add_phasor(phasors[index]);

  bool has_changed = false;
  for (std::size_t index = 0; index < layout.sensors.size(); ++index) {
    const LayoutSensor& entry = layout.sensors[index];
    const grid::PlanSensor& sensor = layout.get_sensor(entry);
    const grid::Reading& reading = sample.readings[entry.reading];
    if (!reading.is_usable(0) && !reading.is_usable(1)) continue;
    if (phasors[is_flow(sensor) ? entry.current : entry.voltage].count == 0) continue;
    const SensorMoments value =
        create_moments(reading, is_injection(sensor) ? convert_injection(reading, phasors[entry.voltage].mean)
                                                     : compute_residual(entry, sensor.kind, reading, values));
    // An injection may really jump, so only the estimator can tell an outlier.
    const bool is_trusted =
        is_injection(sensor) && std::ranges::count(sample.results[entry.zone].rejected_values, entry.sensor,
                                                   &estimation::RejectedValue::sensor) == 0;
    const bool was_frozen = tracks[index].repeat_count >= kLastingChangeCount &&
                            sample.zones[entry.zone].sensors[entry.sensor].correction.variance_factor > 1;
    track_value(reading, tracks[index], repeat_rates[static_cast<std::size_t>(sensor.kind)]);
    if (was_frozen && tracks[index].repeat_count == 0) {
      past.sensors[index] = window.sensors[index] = tracks[index].outliers = {};
      has_changed = true;
    }
    has_changed |= add_reading({index, sample.snapshot_id, value, reading.origin, is_trusted}, *this);
  }
  return has_changed;
}

bool History::close_window(const Layout& layout) {
  bool has_changed = false;
  for (std::size_t index = 0; index < tracks.size(); ++index) {
    const Moments& earlier = get_first_component(past.sensors[index]);
    const Moments& latest = get_first_component(window.sensors[index]);
    if (is_injection(layout.get_sensor(layout.sensors[index])) || tracks[index].origin != grid::Origin::kMeasured ||
        !exceeds_variance(earlier, earlier.stated_variance))
      continue;
    if (compute_variance_chi_square(latest, earlier.scatter) <
        compute_variance_chi_square(latest, latest.stated_variance) + kWinningChiSquare)
      continue;
    past.sensors[index] = {};
    tracks[index].first_snapshot_id = window.first_snapshot_id;
    has_changed = true;
  }
  past.add_averages(window);
  past.scale_counts(std::min(kSampleLimit / past.sample_count, 1.0F));
  window.scale_counts(0);
  return has_changed;
}

History start_history(const Layout& layout, const Sample& sample) {
  History history;
  history.clear_samples(layout);
  history.add_sample(layout, sample);
  return history;
}

grid::PlanTerms list_voltage_terms(const grid::ZonePlan& zone, Index sensor) {
  const grid::PlanSensor& entry = zone.sensors[sensor];
  if (entry.kind == SensorKind::kNodePower) return {{zone.nodes[entry.object].bus, 1}};
  return entry.kind == SensorKind::kAppliancePower ? zone.couplings->legs[entry.object].voltage
                                                   : zone.couplings->channels[sensor].voltage;
}

Complex compute_flow_value(SensorKind kind, Complex voltage, Complex current) {
  if (kind == SensorKind::kGlobalCurrent) return current;
  return (kind == SensorKind::kLocalCurrent ? estimation::normalize(voltage) : voltage) * std::conj(current);
}

}  // namespace gridse::calibration
