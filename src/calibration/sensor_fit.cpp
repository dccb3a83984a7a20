#include "calibration/sensor_fit.h"

#include "calibration/fault_proof.h"
#include "calibration/plan_elements.h"
#include "estimation/error_model/constants.h"
#include "estimation/median.h"
#include "results/residuals.h"
#include "results/zone_phasors.h"
#include "results/zone_state.h"

namespace gridse::calibration {
namespace {

using estimation::compute_magnitude;
using estimation::kVisibleSigmaCount;
using estimation::square;
using grid::SensorKind;
using grid::Tolerance;

// A frozen value may be right, as within a deadband. So unless other readings contradict it, it only loses weight.
constexpr float kFrozenVarianceFactor = 4;

bool is_voltage_meter(const Layout& layout, const LayoutSensor& entry) {
  const grid::PlanSensor& sensor = layout.get_sensor(entry);
  return sensor.kind == SensorKind::kVoltage &&
         layout.plan.zones[entry.zone].nodes[sensor.object].u_rated <= estimation::kLowVoltageLimit;
}

// Returns the variance of the bias of the voltage sensors without an instrument transformer, or 0 unless it is
// significant. An error of the model moves the mean residuals of neighbors alike, so their differences show the bias.
double estimate_meter_variance(const Layout& layout, const History& history, const MeanSnapshot& snapshot) {
  // Of a chi-square with one degree of freedom: its median, and n times the variance of the logarithm of a sample's.
  constexpr double kMedian = 0.455;
  constexpr double kMedianVariance = 5.4;
  std::vector<double> squares;
  std::vector<double> noise_variances;
  std::optional<double> previous;
  for (std::size_t index = 0; index < layout.sensors.size(); ++index) {
    const grid::Reading& reading = snapshot.readings[index];
    if (!is_voltage_meter(layout, layout.sensors[index]) || !reading.is_usable(0)) continue;
    const double residual = history.past.sensors[index][0].mean;
    if (previous) squares.push_back(square(residual - *previous) / 2);
    noise_variances.push_back(reading.variance[0]);
    previous = residual;
  }
  if (squares.empty()) return 0;
  const double variance = estimation::compute_median(squares) / kMedian;
  const double noise_variance = estimation::compute_median(noise_variances);
  const double margin = std::exp(2 * std::sqrt(kMedianVariance / static_cast<double>(squares.size())));
  return variance > margin * noise_variance ? variance - noise_variance : 0;
}

struct RejectedVoltage {
  std::size_t index = 0;  // into Layout::sensors
  Index section = 0;
  double error = 0;
  double variance = 0;  // of one reading
};

// Omits the errors that one reading would not show, and those of a dead or miswired sensor, which do repeat.
std::vector<RejectedVoltage> list_rejected_voltages(const FitState& fit, const MeanEstimate& estimate) {
  std::vector<RejectedVoltage> voltages;
  for (std::size_t index = 0; index < fit.layout.sensors.size(); ++index) {
    const LayoutSensor& entry = fit.layout.sensors[index];
    if (fit.layout.get_sensor(entry).kind != SensorKind::kVoltage || fit.snapshot.is_frozen[index]) continue;
    for (const estimation::RejectedValue& value : estimate.zones[entry.zone].rejected_values) {
      if (value.sensor != entry.sensor || value.component != 0 || !value.expected) continue;
      const double error = value.measured - *value.expected;
      const double variance = fit.history.past.sensors[index][0].stated_variance;
      if (square(error) > square(kVisibleSigmaCount) * variance && std::abs(error) < estimation::kNonlinearStep)
        voltages.push_back({index, fit.layout.tree.vertices[entry.vertex].section, error, variance});
    }
  }
  return voltages;
}

class SensorFitter {
 public:
  explicit SensorFitter(FitState& fit)
      : fit_(fit), proof_(fit.layout, fit.history.past, fit.snapshot, fit.tolerances, fit.estimate) {}

  // Returns the size of 1 pu in the sensor's SI unit.
  [[nodiscard]] double get_unit(const LayoutSensor& entry) const {
    const grid::ZonePlan& zone = fit_.plan.zones[entry.zone];
    return results::get_si_per_unit(zone, zone.sensors[entry.sensor]);
  }

  // Returns the variance of the estimate of what the sensor measures, in one snapshot.
  [[nodiscard]] double get_estimate_variance(const LayoutSensor& entry) const {
    return fit_.history.past.phasors[is_flow(fit_.layout.get_sensor(entry)) ? entry.current : entry.voltage].variance;
  }

  [[nodiscard]] double get_bias_variance(std::size_t index, Complex value) const {
    const LayoutSensor& entry = fit_.layout.sensors[index];
    const grid::PlanSensor& sensor = fit_.layout.get_sensor(entry);
    const double variance = square(fit_.tolerances[Tolerance::kInstrument]);
    if (is_flow(sensor)) return variance * std::norm(value);
    // A meter's sigma includes its bias.
    if (is_voltage_meter(fit_.layout, entry)) return std::fmin(fit_.meter_variance, get_moments(index).stated_variance);
    return sensor.kind == SensorKind::kVoltage ? variance : 0;
  }

  [[nodiscard]] const Moments& get_moments(std::size_t index) const {
    return get_first_component(fit_.history.past.sensors[index]);
  }

  // The values are per unit. An accepted `error` would move the estimate by the sensor's leverage.
  void report_sensor(std::size_t index, FindingKind kind, double reported, double estimated, double error,
                     double sigma_count) {
    const LayoutSensor& entry = fit_.layout.sensors[index];
    const grid::PlanSensor& sensor = fit_.layout.get_sensor(entry);
    const double variance = get_estimate_variance(entry);
    const double leverage = is_injection(sensor) ? 1 : variance / (variance + get_moments(index).stated_variance);
    const double effect =
        leverage * error * (sensor.kind == SensorKind::kVoltage ? 1 : fit_.path_impedances[entry.vertex]);
    Finding& finding = fit_.add_finding(sensor.id, kind, reported * get_unit(entry), estimated * get_unit(entry),
                                        sigma_count, std::fmin(effect, 1));
    finding.conductor = fit_.layout.get_key(entry).conductor;
    finding.since = fit_.history.tracks[index].first_snapshot_id;
    finding.snapshot_count = std::lround(get_moments(index).count);
  }

  void report_frozen_sensor(std::size_t index) {
    const SensorTrack& track = fit_.history.tracks[index];
    const Moments& moments = get_moments(index);
    if (is_injection(fit_.layout.get_sensor(fit_.layout.sensors[index]))) {
      report_sensor(index, FindingKind::kFrozenSensor, track.last_value, 0,
                    estimation::kSmallestLoadSpread * std::abs(track.last_value), 0);
      fit_.findings.back().estimated = fit_.findings.back().normalized_residual = std::nullopt;
    } else {
      const double error = std::sqrt(square(moments.mean) + moments.scatter);
      report_sensor(index, FindingKind::kFrozenSensor, track.last_value, track.last_value - moments.mean, error,
                    error / std::sqrt(moments.stated_variance));
    }
    fit_.findings.back().snapshot_count = std::lround(track.repeat_count + 1);
  }

  // The scatter of the residuals is the sensor's noise, give or take the variance of the estimate. The stated
  // variance also covers a constant error, which no scatter shows, so it is never reduced.
  void fit_variance(std::size_t index, double bias_variance, grid::SensorCorrection& correction) {
    const LayoutSensor& entry = fit_.layout.sensors[index];
    const Moments& moments = get_moments(index);
    const double margin = get_estimate_variance(entry) + (is_flow(fit_.layout.get_sensor(entry)) ? bias_variance : 0);
    const double factor = moments.scatter / moments.stated_variance;
    if (!exceeds_variance(moments, moments.stated_variance + margin)) return;
    correction.variance_factor =
        round_value(std::clamp<double>(factor, correction.variance_factor, kLargestVarianceFactor));
    if (factor < square(kReportedFactor)) return;
    report_sensor(index, FindingKind::kNoisySensor, std::sqrt(moments.stated_variance), std::sqrt(moments.scatter),
                  std::sqrt(moments.scatter), std::sqrt(compute_variance_chi_square(moments, moments.stated_variance)));
  }

  // Returns the estimate of a voltage or flow sensor's value.
  [[nodiscard]] Complex compute_estimate(const LayoutSensor& entry, const grid::Reading& reading) const {
    const grid::ZonePlan& zone = fit_.plan.zones[entry.zone];
    const estimation::ZoneResult& result = fit_.estimate.zones[entry.zone];
    const grid::PlanSensor& sensor = zone.sensors[entry.sensor];
    Complex value;
    if (zone.couplings) {
      value = result.channel_estimates[entry.sensor].value_or(results::kUnknownPhasor);
      if (sensor.kind == SensorKind::kVoltage) return {compute_magnitude(value), estimation::compute_angle(value)};
    } else if (sensor.kind == SensorKind::kVoltage) {
      const estimation::BusEstimate& bus = result.buses[zone.nodes[sensor.object].bus];
      return {bus.u_pu, bus.u_angle};
    } else {
      const grid::PlanBranch& branch = zone.branches[sensor.object];
      std::array<Complex, 2> voltages;
      std::ranges::transform(branch.ends, voltages.begin(), [&](const grid::BranchEnd& end) {
        return result.buses[*end.bus].u_pu * estimation::create_rotor(result.buses[*end.bus].u_angle);
      });
      const Complex current = results::compute_end_current(branch, sensor.end, voltages,
                                                           result.branch_errors[sensor.object].current_correction);
      value = compute_flow_value(sensor.kind, voltages[sensor.end], current);
    }
    return sensor.kind == SensorKind::kBranchPower || reading.is_usable(1) ? value : compute_magnitude(value);
  }

  // Returns whether the mean reading is off by more than a single reading could be by chance.
  bool report_fault(std::size_t index, double bias_variance) {
    const LayoutSensor& entry = fit_.layout.sensors[index];
    const bool is_voltage = fit_.layout.get_sensor(entry).kind == SensorKind::kVoltage;
    const estimation::RejectedValue* first = nullptr;
    double squared_error = 0;
    double chi_square = 0;
    for (const estimation::RejectedValue& value : fit_.estimate.zones[entry.zone].rejected_values) {
      if (value.sensor != entry.sensor || !value.expected) continue;
      const double difference = value.measured - *value.expected;
      const double error = is_voltage && value.component == 1 ? estimation::wrap_angle(difference) : difference;
      squared_error += square(error);
      chi_square += square(error) / (fit_.history.past.sensors[index][value.component].stated_variance + bias_variance);
      if (first == nullptr) first = &value;
    }
    if (first == nullptr || chi_square < square(kVisibleSigmaCount)) return false;
    report_sensor(index, FindingKind::kFaultySensor, first->measured, *first->expected, std::sqrt(squared_error),
                  first->normalized_residual);
    return true;
  }

  void fit_sensor(std::size_t index) {
    const LayoutSensor& entry = fit_.layout.sensors[index];
    grid::ZonePlan& zone = fit_.plan.zones[entry.zone];
    grid::PlanSensor& sensor = zone.sensors[entry.sensor];
    const grid::Reading& reading = fit_.snapshot.readings[index];
    if (fit_.snapshot.is_frozen[index]) {
      sensor.correction.variance_factor = kFrozenVarianceFactor;
      report_frozen_sensor(index);
    }
    const estimation::RowWeight* const weight = fit_.estimate.find_weight(fit_.layout.get_key(entry));
    if (get_moments(index).count == 0 || weight == nullptr || reading.origin == grid::Origin::kPseudo ||
        fit_.estimate.zones[entry.zone].buses[*find_sensor_bus(zone, sensor)].u_pu == 0)
      return;
    const auto select_delivered = [&](Complex value) {
      return Complex(reading.is_usable(0) ? value.real() : 0, reading.is_usable(1) ? value.imag() : 0);
    };
    const Complex value = select_delivered({reading.value[0], reading.value[1]});
    const double bias_variance = get_bias_variance(index, value);
    const bool is_rejected = weight->fault_probability > kListedFaultProbability;
    // The reading may be right, so no correction may hide it.
    if (is_rejected && !fit_.snapshot.is_frozen[index] && !proof_.is_fault_proven(index)) return;
    sensor.correction.is_faulty = is_rejected && report_fault(index, bias_variance);
    if (sensor.correction.is_faulty || is_injection(sensor)) return;

    if (reading.origin == grid::Origin::kMeasured) fit_variance(index, bias_variance, sensor.correction);
    const bool is_voltage = sensor.kind == SensorKind::kVoltage;
    // A small but certain error of a voltage is a bias, even without an instrument transformer.
    const bool is_all_bias = is_rejected && is_voltage;
    if (bias_variance == 0 && !is_all_bias) return;
    Complex error = select_delivered(value - compute_estimate(entry, reading));
    if (is_voltage) error.imag(estimation::wrap_angle(error.imag()));
    if (!is_all_bias)
      error = bias_variance * Complex(error.real() / weight->covariance[0], error.imag() / weight->covariance[2]);
    sensor.correction.bias = round_error(error / (is_voltage ? value.real() : value));
    sensor.correction.has_bias = true;
  }

 private:
  FitState& fit_;
  FaultProof proof_;
};

}  // namespace

void add_meter_variances(FitState& fit) {
  fit.meter_variance = estimate_meter_variance(fit.layout, fit.history, fit.snapshot);
  for (std::size_t index = 0; index < fit.layout.sensors.size(); ++index) {
    if (!is_voltage_meter(fit.layout, fit.layout.sensors[index])) continue;
    for (double& variance : fit.snapshot.readings[index].variance)
      variance += SensorFitter(fit).get_bias_variance(index, 1);
  }
}

void trust_agreeing_voltages(FitState& fit) {
  const std::vector<RejectedVoltage> voltages = list_rejected_voltages(fit, fit.estimate);
  std::size_t remaining_count = voltages.size();
  for (const RejectedVoltage& voltage : voltages) {
    const auto agreeing_count = std::ranges::count_if(voltages, [&](const RejectedVoltage& other) {
      return other.section == voltage.section &&
             square(other.error - voltage.error) < other.variance + voltage.variance;
    });
    if (agreeing_count < 2) continue;
    fit.snapshot.readings[voltage.index].origin = grid::Origin::kPseudo;
    --remaining_count;
  }
  if (remaining_count == voltages.size()) return;
  MeanEstimate estimate = estimate_mean(fit.layout, fit.plan, fit.snapshot, fit.tolerances);
  const bool is_explained = std::ranges::none_of(estimate.zones, &estimation::ZoneResult::is_contradicted);
  if (is_explained && list_rejected_voltages(fit, estimate).size() <= remaining_count)
    fit.estimate = std::move(estimate);
}

void fit_sensors(FitState& fit) {
  SensorFitter fitter(fit);
  for (std::size_t index = 0; index < fit.layout.sensors.size(); ++index) fitter.fit_sensor(index);
}

}  // namespace gridse::calibration
