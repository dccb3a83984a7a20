#include "calibration/mean_snapshot.h"

#include "calibration/plan_elements.h"
#include "estimation/error_model/constants.h"
#include "estimation/feeder_estimator.h"
#include "estimation/substation_solver.h"

namespace gridse::calibration {
namespace {

using estimation::compute_angle;
using estimation::compute_magnitude;
using estimation::square;
using grid::Origin;
using grid::Reading;
using grid::SensorKind;

// A sensor is frozen if it has repeated a value other than 0 for longer than chance allows for its kind.
std::vector<bool> find_frozen_sensors(const Layout& layout, const History& history) {
  // However seldom the others repeat a value, one sensor with a coarse resolution may do so this often.
  constexpr double kSmallestRepeatRate = 0.3;
  constexpr double kChance = 1e-7;
  std::vector<bool> is_frozen(history.tracks.size());
  for (std::size_t index = 0; index < is_frozen.size(); ++index) {
    const SensorTrack& track = history.tracks[index];
    const RepeatRate& usual =
        history.repeat_rates[static_cast<std::size_t>(layout.get_sensor(layout.sensors[index]).kind)];
    is_frozen[index] =
        track.is_live() && std::pow(std::fmax(usual.rate, kSmallestRepeatRate), track.repeat_count) < kChance;
  }
  return is_frozen;
}

// Returns the sensor's value in the mean state, to which its mean residual adds.
Complex compute_mean_estimate(const LayoutSensor& entry, SensorKind kind, const Averages& averages, bool is_complete) {
  const Complex voltage = averages.phasors[entry.voltage].mean;
  if (kind == SensorKind::kVoltage) return {compute_magnitude(voltage), is_complete ? compute_angle(voltage) : 0};
  const Complex value = compute_flow_value(kind, voltage, averages.phasors[entry.current].mean);
  return is_complete || kind == SensorKind::kBranchPower ? value : compute_magnitude(value);
}

// Returns by kind of sensor the share of the stated variances that is not noise, or 0 unless that is significant. The
// noise is at most the scatter of the residuals plus the variance of the estimate. Injections have no residuals.
std::array<double, kSensorKindCount> estimate_constant_shares(const Layout& layout, const History& history,
                                                              const Averages& averages) {
  // Limits the influence of a noisy sensor.
  constexpr float kLargestNoiseShare = 4;
  std::array<Moments, kSensorKindCount> noise_shares;
  for (std::size_t index = 0; index < layout.sensors.size(); ++index) {
    const LayoutSensor& entry = layout.sensors[index];
    const grid::PlanSensor& sensor = layout.get_sensor(entry);
    const SensorTrack& track = history.tracks[index];
    const auto [count, mean, scatter, stated_variance] = get_first_component(averages.sensors[index]);
    if (is_injection(sensor) || count < 2 || track.origin != Origin::kMeasured || track.repeat_count > 0) continue;
    const float noise =
        (scatter * count / (count - 1)) + averages.phasors[is_flow(sensor) ? entry.current : entry.voltage].variance;
    noise_shares[static_cast<std::size_t>(sensor.kind)].add_moments(
        {count - 1, 0, std::min(noise / stated_variance, kLargestNoiseShare)});
  }
  std::array<double, kSensorKindCount> shares{};
  std::ranges::transform(noise_shares, shares.begin(), [](const Moments& noise) {
    return compute_variance_chi_square(noise, 1) > square(estimation::kVisibleSigmaCount)
               ? std::fmax(1 - noise.scatter, 0)
               : 0;
  });
  return shares;
}

Reading average_reading(const LayoutSensor& entry, const grid::PlanSensor& sensor, const Averages& averages,
                        const SensorMoments& moments, const SensorTrack& track, double constant_share) {
  Complex value(moments[0].mean, moments[1].mean);
  if (!is_injection(sensor)) {
    value += compute_mean_estimate(entry, sensor.kind, averages, track.is_complete);
  } else if (track.is_complete) {
    value *= averages.phasors[entry.voltage].mean;
  }
  Reading reading{.origin = track.origin};
  for (std::size_t component = 0; component < 2; ++component) {
    const auto [count, mean, scatter, stated_variance] = moments[component];
    if (count == 0) continue;
    // A repeated value repeats its error, and so does a forecast.
    const double independent_count = track.origin == Origin::kPseudo ? 1 : std::fmax(count * track.change_rate, 1);
    double variance = stated_variance * std::lerp(1 / independent_count, 1.0, constant_share);
    if (is_injection(sensor)) {
      // The other readings include what it injected during its gaps.
      const double spread = std::fmax(moments[0].scatter + moments[1].scatter,
                                      square(estimation::kSmallestLoadSpread) * std::norm(value) / count);
      variance += spread * square(1 - (count / averages.sample_count));
    } else if (track.origin == Origin::kMeasured && exceeds_variance(moments[component], stated_variance)) {
      variance = scatter / independent_count;
    }
    reading.value[component] = component == 0 ? value.real() : value.imag();
    reading.variance[component] = variance;
  }
  return reading;
}

std::array<Reading, 2> average_boundary(const Layout& layout, const Terminal& boundary, const Averages& averages) {
  const MeanPhasor& voltage = averages.phasors[boundary.vertex];
  const MeanPhasor& current = averages.phasors[boundary.current];
  if (current.count == 0) return {};
  const auto get_near_vertex = [&](const Terminal& terminal) {
    const grid::PlanBranch& branch = layout.plan.zones[terminal.zone].branches[terminal.branch];
    return layout.tree.bus_vertices[terminal.zone][*branch.ends[1 - terminal.end].bus];
  };
  // The voltages around one busbar have one error.
  const auto sibling_count = std::ranges::count(layout.get_boundaries(), get_near_vertex(boundary), get_near_vertex);
  const double variance = static_cast<double>(sibling_count) * voltage.variance;
  const Complex power = compute_flow_value(SensorKind::kBranchPower, voltage.mean, current.mean);
  return {{{{compute_magnitude(voltage.mean), compute_angle(voltage.mean)}, {variance, variance}, Origin::kPseudo},
           {{power.real(), power.imag()}, {current.variance, current.variance}, Origin::kPseudo}}};
}

// Adds the sensors of the boundary's voltage and power.
void add_boundary_sensors(const Terminal& boundary, grid::ZonePlan& zone) {
  const Index bus = *zone.branches[boundary.branch].ends[boundary.end].bus;
  // A node of its own, without a rated voltage, keeps the instrument tolerance off this voltage.
  zone.nodes.push_back({.bus = bus});
  zone.sensors.push_back({kAuxiliaryId, SensorKind::kVoltage, static_cast<Index>(zone.nodes.size() - 1)});
  zone.sensors.push_back({kAuxiliaryId, SensorKind::kBranchPower, boundary.branch, boundary.end});
}

void add_boundary_channels(const Layout& layout, Index zone_index, grid::ZonePlan& zone) {
  std::shared_ptr<grid::ZoneCouplings> couplings;
  for (const Terminal& boundary : layout.get_boundaries()) {
    if (boundary.zone != zone_index) continue;
    if (!couplings) zone.couplings = couplings = std::make_shared<grid::ZoneCouplings>(*zone.couplings);
    const grid::PlanTerms voltage{{*zone.branches[boundary.branch].ends[boundary.end].bus, 1}};
    couplings->channels.push_back({.number = 1, .voltage = voltage});
    couplings->channels.push_back({.number = 1, .voltage = voltage, .pins = boundary.pins});
  }
}

}  // namespace

MeanSnapshot::MeanSnapshot(const Layout& layout, const History& history, const Averages& averages)
    : readings(history.tracks.size()), is_frozen(find_frozen_sensors(layout, history)) {
  const std::vector<SensorTrack>& tracks = history.tracks;
  Moments held_values;
  const auto constant_shares = estimate_constant_shares(layout, history, averages);
  for (std::size_t index = 0; index < tracks.size(); ++index) {
    const LayoutSensor& entry = layout.sensors[index];
    const SensorMoments& moments = averages.sensors[index];
    readings[index] = average_reading(entry, layout.get_sensor(entry), averages, moments, tracks[index],
                                      constant_shares[static_cast<std::size_t>(layout.get_sensor(entry).kind)]);
    if (tracks[index].origin == Origin::kHeld) {
      held_values.add_moments({1, moments[0].count * tracks[index].change_rate});
    } else if (is_injection(layout.get_sensor(entry)) && tracks[index].is_live() &&
               tracks[index].repeat_count >= kLastingChangeCount) {
      // Meters freeze together. So one that may have frozen is no evidence against another sensor, listed or not.
      readings[index].origin = Origin::kHeld;
      held_values.add_moments({1, 1});
    }
  }
  held_value_count = std::fmax(held_values.mean, 1);
  for (const Terminal& boundary : layout.get_boundaries())
    boundary_readings.push_back(average_boundary(layout, boundary, averages));
}

const estimation::RowWeight* MeanEstimate::find_weight(grid::RowKey key) const {
  const auto matches = std::ranges::equal_range(weights, key, {}, &estimation::RowWeight::get_key);
  return matches.empty() ? nullptr : matches.data();
}

double MeanEstimate::get_fault_probability(grid::RowKey sensor) const {
  const estimation::RowWeight* const weight = find_weight(sensor);
  return weight != nullptr ? weight->fault_probability : 0;
}

MeanEstimate estimate_mean(const Layout& layout, grid::FeederPlan plan, const MeanSnapshot& snapshot,
                           grid::Tolerances tolerances) {
  using enum grid::Tolerance;
  for (const grid::Tolerance drift : {kHeldVoltage, kHeldPower, kCommonLoad, kCommonGeneration})
    tolerances.values[static_cast<std::size_t>(drift)] /= std::sqrt(snapshot.held_value_count);

  std::vector<std::vector<Reading>> zone_readings;
  zone_readings.reserve(plan.zones.size());
  for (const grid::ZonePlan& zone : plan.zones) zone_readings.emplace_back(zone.sensors.size());
  for (std::size_t index = 0; const LayoutSensor& entry : layout.sensors)
    zone_readings[entry.zone][entry.sensor] = snapshot.readings[index++];
  for (std::size_t index = 0; const Terminal& boundary : layout.get_boundaries()) {
    add_boundary_sensors(boundary, plan.zones[boundary.zone]);
    std::ranges::copy(snapshot.boundary_readings[index++], std::back_inserter(zone_readings[boundary.zone]));
  }
  for (Index zone = 0; zone < plan.zones.size() && plan.zones[zone].couplings; ++zone)
    add_boundary_channels(layout, zone, plan.zones[zone]);
  std::vector<Reading> readings;
  for (const std::vector<Reading>& part : zone_readings) readings.insert(readings.end(), part.begin(), part.end());

  const estimation::FeederEstimator estimator(std::make_shared<const grid::FeederPlan>(std::move(plan)),
                                              {.report_weights = true, .trust_pseudo_values = true});
  const auto pass = estimator.estimate_zones(readings, tolerances);
  const auto corrections = estimation::solve_substation(std::array{&estimation::get_border_factor(*pass)});
  estimation::FeederResult result = estimator.apply_correction(*pass, corrections[0]);
  std::ranges::stable_sort(result.row_weights, {}, &estimation::RowWeight::get_key);
  return {std::move(result.zones), std::move(result.row_weights), std::move(result.unproven_sensor_ids)};
}

}  // namespace gridse::calibration
