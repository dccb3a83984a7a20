#include "telemetry/dry_run/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <numbers>

#include "offline/snapshot_estimator.h"
#include "results/residuals.h"
#include "telemetry/points/sensor_phases.h"

namespace gridse::telemetry {
namespace {

using std::numbers::sqrt3;

// A mapping error multiplies the true value by `factor`.
struct Hypothesis {
  Complex factor;
  std::string_view cause;
  // Relative to the expected value. The default covers the usual range of voltages and separates all hypotheses.
  double misfit_limit = 0.15;
};

// For a factor that is far from all others. The expected value of a flow can be that uncertain.
constexpr double kWideMisfitLimit = 0.6;
constexpr auto kHypotheses = std::to_array<Hypothesis>({
    {-1, "the sign is reversed", kWideMisfitLimit},
    {sqrt3, "the ratio is sqrt(3) times too large"},
    {1 / sqrt3, "the ratio is sqrt(3) times too small"},
    {3, "the ratio is 3 times too large"},
    {1.0 / 3, "the ratio is 3 times too small"},
    {1e3, "the ratio is 1000 times too large", kWideMisfitLimit},
    {1e-3, "the ratio is 1000 times too small", kWideMisfitLimit},
    {{-0.5, sqrt3 / 2}, "the angle leads by 120 degrees, as with a wrong phase"},
    {{-0.5, -sqrt3 / 2}, "the angle lags by 120 degrees, as with a wrong phase"},
    {{sqrt3 / 2, 0.5}, "the angle leads by 30 degrees, as with a line-to-line phasor"},
    {{sqrt3 / 2, -0.5}, "the angle lags by 30 degrees, as with a line-to-line phasor"},
});
constexpr std::string_view kUnknownCause = "it contradicts the other readings";
constexpr std::string_view kVoltageCause = "it is far from the rated voltage; check the ratio and the unit";
constexpr double kDeenergizedVoltagePu = 0.05;

std::optional<Hypothesis> find_hypothesis(Complex measured, Complex expected) {
  const auto* match = std::ranges::find_if(kHypotheses, [&](const Hypothesis& hypothesis) {
    return std::abs(measured / hypothesis.factor - expected) < hypothesis.misfit_limit * std::abs(expected);
  });
  return match == kHypotheses.end() ? std::nullopt : std::optional(*match);
}

// By sensor ID and phase: the rated voltage of a leg in pu, such as 2 across a center-tapped winding.
using LegVoltages = std::map<std::pair<Id, Index>, double>;

LegVoltages list_leg_voltages(const grid::NetworkPlan& plan) {
  LegVoltages voltages;
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      for (std::size_t index = 0; zone.couplings && index < zone.sensors.size(); ++index) {
        const grid::PlanChannel& channel = zone.couplings->channels[index];
        if (zone.sensors[index].kind != grid::SensorKind::kVoltage || channel.is_symmetric) continue;
        voltages[{zone.sensors[index].id, channel.phase}] = 1 / std::abs(channel.scale);
      }
    }
  }
  return voltages;
}

bool is_near_rated_voltage(double magnitude_pu) { return std::abs(magnitude_pu - 1) < Hypothesis().misfit_limit; }

// Corrects or removes the voltages that it diagnoses, so that they do not distort the estimate.
std::map<Id, Diagnosis> diagnose_voltages(const IndexedNetwork& network, const LegVoltages& leg_voltages,
                                          std::vector<grid::Reading>& readings) {
  const SensorPhases phases(network.network);
  std::map<Id, Diagnosis> diagnoses;
  for (Index index = 0; index < readings.size(); ++index) {
    const grid::Sensor& sensor = network.catalog.get_reading_entry(index).sensor;
    if (grid::get_quantity(sensor.component) != grid::Quantity::kVoltage || !readings[index].is_usable(0)) continue;
    const Index phase = index % grid::kPhaseCount;
    double rated = phases.is_between_phases(sensor, phase) ? sqrt3 : 1;
    // A leg's voltage is rounded from that without load, which an off-nominal ratio raises. So the usual one goes
    // first.
    if (is_near_rated_voltage(readings[index].value[0] / rated)) continue;
    if (const auto leg = leg_voltages.find({sensor.id, phase}); leg != leg_voltages.end()) rated = leg->second;
    const double magnitude = readings[index].value[0] / rated;
    if (const std::optional<Hypothesis> hypothesis = find_hypothesis(magnitude, 1)) {
      diagnoses[sensor.id] = {hypothesis->cause, fmt::format("measured {:.4g} pu", magnitude)};
      readings[index].value[0] /= hypothesis->factor.real();
    } else if (magnitude > kDeenergizedVoltagePu && !is_near_rated_voltage(magnitude)) {
      diagnoses[sensor.id] = {kVoltageCause, fmt::format("measured {:.4g} pu", magnitude)};
      readings[index] = {};
    }
  }
  return diagnoses;
}

// Returns the rejected values of one sensor as a complex number. A voltage's other part is neutral.
Complex combine_values(const std::vector<results::RejectedMeasurement>& values, auto get_value) {
  Complex combined = values.front().quantity.starts_with('u') ? 1 : 0;
  for (const results::RejectedMeasurement& value : values) {
    if (value.quantity.starts_with('u')) {
      combined *= value.quantity == "u" ? Complex(get_value(value)) : std::polar(1.0, get_value(value));
    } else {
      combined += get_value(value) * (value.quantity == "p" || value.quantity == "i_real" ? Complex(1) : Complex(0, 1));
    }
  }
  return combined;
}

Diagnosis diagnose_rejection(const std::vector<results::RejectedMeasurement>& values) {
  std::vector<std::string> evidence;
  evidence.reserve(values.size());
  for (const results::RejectedMeasurement& value : values) {
    evidence.push_back(fmt::format("{} is {:.5g}", value.quantity, value.measured) +
                       (value.expected ? fmt::format(", expected {:.5g}", *value.expected) : ""));
  }
  const std::optional<Hypothesis> hypothesis = find_hypothesis(
      combine_values(values, [](const auto& value) { return value.measured; }),
      combine_values(values, [](const auto& value) { return value.expected.value_or(value.measured); }));
  return {hypothesis ? hypothesis->cause : kUnknownCause, fmt::to_string(fmt::join(evidence, "; "))};
}

std::map<Id, Diagnosis> diagnose_snapshot(const IndexedNetwork& network, const RecordedSnapshot& snapshot,
                                          offline::SnapshotEstimator& estimator) {
  std::vector<grid::Reading> readings =
      grid::compute_snapshot_readings(network.catalog, snapshot.updates, grid::UnlistedValues::kDrop);
  estimator.set_topology(snapshot.topology, network.index);
  std::map<Id, Diagnosis> diagnoses = diagnose_voltages(network, list_leg_voltages(estimator.get_plan()), readings);
  const offline::SnapshotEstimate estimate = estimator.estimate_snapshot(readings);
  for (const offline::ZoneEstimate& zone : estimate.list_zones()) {
    std::map<Index, std::vector<results::RejectedMeasurement>> rejections;  // by the plan's sensor, which is one phase
    for (auto rejected = zone.result.rejected_values.begin();
         const results::RejectedMeasurement& value : results::convert_rejected_values(zone.plan, zone.result)) {
      rejections[rejected++->sensor].push_back(value);
    }
    for (const auto& [sensor, values] : rejections)
      diagnoses.try_emplace(values[0].sensor_id, diagnose_rejection(values));
  }
  return diagnoses;
}

}  // namespace

std::map<Id, Diagnosis> find_persistent_errors(const IndexedNetwork& network,
                                               const std::map<std::int64_t, RecordedSnapshot>& snapshots) {
  offline::SnapshotEstimator estimator(network.network, offline::SolverOptions());
  std::map<Id, std::vector<Diagnosis>> diagnoses;
  for (const auto& [snapshot_id, snapshot] : snapshots) {
    for (auto& [sensor_id, diagnosis] : diagnose_snapshot(network, snapshot, estimator)) {
      diagnoses[sensor_id].push_back(std::move(diagnosis));
    }
  }
  std::map<Id, Diagnosis> errors;
  for (const auto& [sensor_id, list] : diagnoses) {
    if (2 * list.size() <= snapshots.size()) continue;
    errors[sensor_id] = *std::ranges::max_element(list, {}, [&list](const Diagnosis& diagnosis) {
      return std::ranges::count(list, diagnosis.cause, &Diagnosis::cause);
    });
  }
  return errors;
}

}  // namespace gridse::telemetry
