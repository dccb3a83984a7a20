#include "calibration/fit.h"

#include "calibration/mean_snapshot.h"
#include "calibration/plan_elements.h"
#include "estimation/error_model/constants.h"
#include "estimation/median.h"
#include "grid/planning/branch_model.h"
#include "results/zone_state.h"

namespace gridse::calibration {
namespace {

using estimation::compute_magnitude;
using estimation::kVisibleSigmaCount;
using estimation::square;
using grid::SensorKind;
using grid::Tolerance;

// A sensor is marked as faulty above this probability.
constexpr double kCertainFault = 0.9;
// A variance or an impedance is reported if it is this many times as far off as stated.
constexpr double kReportedFactor = 3;
// In standard deviations.
constexpr double kVoltageResolution = 0.01;
// No sensor is taken to be more than four times as precise as it states.
constexpr double kSmallestVarianceFactor = 1.0 / 16;

// Keeps 8 significant bits, so that a stored calibration is half as large.
float round_value(double value) {
  int exponent = 0;
  const double fraction = std::frexp(value, &exponent);
  return std::isfinite(value) ? static_cast<float>(std::ldexp(std::round(fraction * 256), exponent - 8)) : 0;
}

std::complex<float> round_error(Complex error) {
  return {round_value(std::clamp(error.real(), -kLargestError, 1 / (1 - kLargestError))),
          round_value(std::clamp(error.imag(), -kLargestError, kLargestError))};
}

// By vertex: the sum of |Z| from its root.
std::vector<double> sum_impedances(const estimation::FeederTree& tree) {
  std::vector<double> sums;
  sums.reserve(tree.vertices.size());
  for (const estimation::FeederTree::Vertex& vertex : tree.vertices)
    sums.push_back(vertex.parent == estimation::kNoIndex ? 0
                                                         : sums[vertex.parent] + compute_magnitude(vertex.impedance));
  return sums;
}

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

class Fitter {
 public:
  Fitter(const Layout& layout, const History& history, const grid::Tolerances& tolerances)
      : layout_(layout),
        history_(history),
        tolerances_(restore_fault_probabilities(tolerances)),
        snapshot_(layout, history.past, history.tracks),
        path_impedances_(sum_impedances(layout.tree)),
        meter_variance_(estimate_meter_variance(layout, history, snapshot_)),
        plan_(layout.plan) {
    for (std::size_t index = 0; index < layout.sensors.size(); ++index) {
      if (is_voltage_meter(layout, layout.sensors[index])) {
        for (double& variance : snapshot_.readings[index].variance) variance += get_bias_variance(index, 1);
      }
    }
    estimate_ = estimate_mean(layout, plan_, snapshot_, tolerances_);
  }

  Proposal build_proposal() {
    for (Index zone = 0; zone < plan_.zones.size(); ++zone) {
      for (const estimation::RejectedState& state : estimate_.zones[zone].rejected_states) correct_state(zone, state);
    }
    if (!findings_.empty()) repeat_estimate();
    for (Index zone = 0; zone < plan_.zones.size(); ++zone) {
      for (Index branch = 0; branch < plan_.zones[zone].branches.size(); ++branch) fit_branch(zone, branch);
    }
    for (std::size_t index = 0; index < layout_.sensors.size(); ++index) fit_sensor(index);
    if (tolerances_[Tolerance::kImpedance] + tolerances_[Tolerance::kRatio] + tolerances_[Tolerance::kInstrument] > 0)
      set_systematic_sigmas();
    Proposal proposal = extract_calibration(plan_);
    std::ranges::stable_sort(findings_, {}, &Finding::id);
    std::ranges::unique_copy(findings_, std::back_inserter(proposal.calibration.findings), {}, &Finding::id);
    proposal.fitted_snapshot_count = std::lround(history_.past.sample_count);
    return proposal;
  }

 private:
  Finding& add_finding(Id id, FindingKind kind, double reported, double estimated, double sigma_count, double effect) {
    return findings_.emplace_back(
        Finding{id, kind, plan_.id, history_.past.first_snapshot_id, static_cast<float>(reported),
                static_cast<float>(estimated), static_cast<float>(sigma_count),
                static_cast<std::uint32_t>(history_.past.sample_count), static_cast<float>(effect)});
  }

  void correct_state(Index zone_index, const estimation::RejectedState& state) {
    grid::ZonePlan& zone = plan_.zones[zone_index];
    if (state.attribute == estimation::StateAttribute::kStatus) {
      grid::PlanAppliance& shunt = *std::ranges::find(zone.appliances, state.element_id, &grid::PlanAppliance::id);
      shunt.has_wrong_status = true;
      const Index vertex = layout_.tree.bus_vertices[zone_index][zone.nodes[shunt.node].bus];
      add_finding(shunt.id, FindingKind::kWrongShuntStatus, shunt.is_connected ? 1 : 0, shunt.is_connected ? 0 : 1,
                  state.normalized_residual, compute_magnitude(shunt.admittance) * path_impedances_[vertex]);
      return;
    }
    // The legs of a three-winding transformer share a tap changer, so their ratio errors absorb its offset.
    grid::PlanBranch& branch = *std::ranges::find(zone.branches, state.element_id, &grid::PlanBranch::id);
    const double offset = std::round(state.estimated_offset);
    const double effect = std::abs(offset * branch.tap_step);
    if (branch.kind != grid::BranchKind::kTransformer || effect > kLargestError || std::abs(offset) > INT8_MAX) return;
    branch.correction = {.tap_offset = static_cast<std::int8_t>(offset)};
    add_finding(branch.id, FindingKind::kWrongTap, 0, offset, state.normalized_residual, effect);
  }

  // With whole tap steps and the actual shunts, the remaining errors are within their tolerances again.
  void repeat_estimate() {
    grid::Tolerances tolerances = tolerances_;
    tolerances.values[static_cast<std::size_t>(Tolerance::kCalibratedImpedance)] = tolerances_[Tolerance::kImpedance];
    tolerances.values[static_cast<std::size_t>(Tolerance::kCalibratedRatio)] = tolerances_[Tolerance::kRatio];
    estimate_ =
        estimate_mean(layout_, replace_calibration(extract_calibration(plan_), layout_.plan), snapshot_, tolerances);
  }

  // Divides the residual of the branch's row among its errors, in proportion to their variances.
  void fit_branch(Index zone, Index index) {
    grid::PlanBranch& branch = plan_.zones[zone].branches[index];
    if (!is_fitted(plan_.zones[zone], branch)) return;
    const estimation::ZoneResult& result = estimate_.zones[zone];
    const auto get_voltage = [&](const grid::BranchEnd& end) {
      return result.buses[*end.bus].u_pu * estimation::create_rotor(result.buses[*end.bus].u_angle);
    };
    const Complex from = get_voltage(branch.ends[0]);
    const Complex to = get_voltage(branch.ends[1]);
    const bool is_transformer = estimation::is_transformer(branch);
    const double sigma =
        tolerances_[Tolerance::kImpedance] * (is_transformer ? estimation::kTransformerImpedanceShare : 1);
    const estimation::RowWeight* const weight = estimate_.find_weight(branch.id, get_leg(branch));
    const bool has_ratio_error = is_transformer && tolerances_[Tolerance::kRatio] > 0;
    if (from * to == Complex() || weight == nullptr || (sigma == 0 && !has_ratio_error)) return;

    const Complex impedance = estimation::compute_series_impedance(branch);
    const Complex current =
        (from / branch.ratio - to) / impedance - Complex(result.branch_errors[index].current_correction);
    const double resistance = is_transformer ? 0 : impedance.real() * tolerances_[Tolerance::kResistance];
    const Complex drop = std::conj(to) * (impedance + resistance) * current;
    const Complex source = std::conj(to) * from / branch.get_actual_ratio();
    const Complex residual = std::norm(to) - source + drop;
    const auto [variance_0, covariance, variance_1] = weight->covariance;
    // The voltages are rounded, which must not pass for the error of a branch with a tiny drop.
    const double floor = square(kVoltageResolution * result.buses[*branch.ends[1].bus].u_sigma_pu);
    const Complex multiplier = estimation::to_complex(
        estimation::Matrix2::create_symmetric(variance_0 + floor, covariance, variance_1 + floor).invert() *
        estimation::to_vector(residual));
    const Complex gradient = -square(sigma) * multiplier * std::conj(drop);
    const Complex error(gradient.real(), gradient.imag() / 9);

    grid::BranchCorrection& correction = branch.correction ? *branch.correction : branch.correction.emplace();
    correction.impedance_error = round_error(error);
    if (has_ratio_error) {
      const double remainder = (residual + error * drop).real();
      correction.ratio_error = round_error(-remainder / (source.real() + remainder)).real();
    }
    if (std::abs(error.real()) > kReportedFactor * sigma) {
      const double ohms = compute_magnitude(impedance) * grid::compute_base_impedance(branch.ends[1].u_rated);
      add_finding(branch.id, FindingKind::kWrongImpedance, ohms, ohms * compute_magnitude(1.0 + error),
                  std::abs(error.real()) / sigma, std::abs((error * drop).real()));
    }
  }

  // Returns the size of 1 pu in the sensor's SI unit.
  [[nodiscard]] double get_unit(const LayoutSensor& entry) const {
    const grid::ZonePlan& zone = plan_.zones[entry.zone];
    const grid::PlanSensor& sensor = zone.sensors[entry.sensor];
    if (sensor.kind == SensorKind::kVoltage) return zone.nodes[sensor.object].u_rated;
    if (sensor.kind < SensorKind::kLocalCurrent) return kBasePower;
    return grid::compute_base_current(zone.branches[sensor.object].ends[sensor.end].u_rated);
  }

  // Returns the variance of the estimate of what the sensor measures, in one snapshot.
  [[nodiscard]] double get_estimate_variance(const LayoutSensor& entry) const {
    return history_.past.phasors[is_flow(layout_.get_sensor(entry)) ? entry.current : entry.vertex].variance;
  }

  [[nodiscard]] double get_bias_variance(std::size_t index, Complex value) const {
    const LayoutSensor& entry = layout_.sensors[index];
    const grid::PlanSensor& sensor = layout_.get_sensor(entry);
    const double variance = square(tolerances_[Tolerance::kInstrument]);
    if (is_flow(sensor)) return variance * std::norm(value);
    // A meter's sigma includes its bias.
    if (is_voltage_meter(layout_, entry)) return std::fmin(meter_variance_, get_moments(index).stated_variance);
    return sensor.kind == SensorKind::kVoltage ? variance : 0;
  }

  [[nodiscard]] const Moments& get_moments(std::size_t index) const {
    return get_first_component(history_.past.sensors[index]);
  }

  // The values are per unit. An accepted `error` would move the estimate by the sensor's leverage.
  void report_sensor(std::size_t index, FindingKind kind, double reported, double estimated, double error,
                     double sigma_count) {
    const LayoutSensor& entry = layout_.sensors[index];
    const grid::PlanSensor& sensor = layout_.get_sensor(entry);
    const double variance = get_estimate_variance(entry);
    const double leverage = is_injection(sensor) ? 1 : variance / (variance + get_moments(index).stated_variance);
    const double effect = leverage * error * (sensor.kind == SensorKind::kVoltage ? 1 : path_impedances_[entry.vertex]);
    Finding& finding = add_finding(sensor.id, kind, reported * get_unit(entry), estimated * get_unit(entry),
                                   sigma_count, std::fmin(effect, 1));
    finding.since = history_.tracks[index].first_snapshot_id;
    finding.snapshot_count = std::lround(get_moments(index).count);
  }

  void report_frozen_sensor(std::size_t index) {
    const SensorTrack& track = history_.tracks[index];
    const Moments& moments = get_moments(index);
    if (is_injection(layout_.get_sensor(layout_.sensors[index]))) {
      report_sensor(index, FindingKind::kFrozenSensor, track.last_value, 0,
                    estimation::kSmallestLoadSpread * std::abs(track.last_value), 0);
      findings_.back().estimated = findings_.back().normalized_residual = std::nullopt;
    } else {
      const double error = std::sqrt(square(moments.mean) + moments.scatter);
      report_sensor(index, FindingKind::kFrozenSensor, track.last_value, track.last_value - moments.mean, error,
                    error / std::sqrt(moments.stated_variance));
    }
    findings_.back().snapshot_count = std::lround(track.repeat_count + 1);
  }

  // The scatter of the residuals is the sensor's variance, give or take that of the estimate.
  void fit_variance(std::size_t index, double bias_variance, grid::SensorCorrection& correction) {
    const LayoutSensor& entry = layout_.sensors[index];
    const Moments& moments = get_moments(index);
    const double margin = get_estimate_variance(entry) + (is_flow(layout_.get_sensor(entry)) ? bias_variance : 0);
    const double factor = moments.scatter / moments.stated_variance;
    if (exceeds_variance(moments, moments.stated_variance + margin)) {
      correction.variance_factor = round_value(std::min(factor, kLargestVarianceFactor));
      if (factor < square(kReportedFactor)) return;
      report_sensor(index, FindingKind::kNoisySensor, std::sqrt(moments.stated_variance), std::sqrt(moments.scatter),
                    std::sqrt(moments.scatter),
                    std::sqrt(compute_variance_chi_square(moments, moments.stated_variance)));
    } else if (std::ranges::all_of(history_.past.sensors[index], [&](Moments component) {
                 component.scatter += static_cast<float>(2 * margin);
                 return component.count == 0 || (component.scatter < component.stated_variance &&
                                                 compute_variance_chi_square(component, component.stated_variance) >
                                                     estimation::kSuspectChiSquare);
               })) {
      correction.variance_factor =
          round_value(std::max(factor + (2 * margin / moments.stated_variance), kSmallestVarianceFactor));
    }
  }

  // Returns the estimate of a voltage or flow sensor's value.
  [[nodiscard]] Complex compute_estimate(const LayoutSensor& entry, const grid::Reading& reading) const {
    const grid::ZonePlan& zone = plan_.zones[entry.zone];
    const estimation::ZoneResult& result = estimate_.zones[entry.zone];
    const grid::PlanSensor& sensor = zone.sensors[entry.sensor];
    if (sensor.kind == SensorKind::kVoltage) {
      const estimation::BusEstimate& bus = result.buses[zone.nodes[sensor.object].bus];
      return {bus.u_pu, bus.u_angle};
    }
    const grid::PlanBranch& branch = zone.branches[sensor.object];
    std::array<Complex, 2> voltages;
    std::ranges::transform(branch.ends, voltages.begin(), [&](const grid::BranchEnd& end) {
      return result.buses[*end.bus].u_pu * estimation::create_rotor(result.buses[*end.bus].u_angle);
    });
    const Complex current = results::compute_end_current(branch, sensor.end, voltages,
                                                         result.branch_errors[sensor.object].current_correction);
    const Complex value = compute_flow_value(sensor.kind, voltages[sensor.end], current);
    return sensor.kind == SensorKind::kBranchPower || reading.is_usable(1) ? value : compute_magnitude(value);
  }

  // Returns whether the mean reading is off by more than a single reading could be by chance.
  bool report_fault(std::size_t index, double bias_variance) {
    const LayoutSensor& entry = layout_.sensors[index];
    const bool is_voltage = layout_.get_sensor(entry).kind == SensorKind::kVoltage;
    const estimation::RejectedValue* first = nullptr;
    double squared_error = 0;
    double chi_square = 0;
    for (const estimation::RejectedValue& value : estimate_.zones[entry.zone].rejected_values) {
      if (value.sensor != entry.sensor || !value.expected) continue;
      const double difference = value.measured - *value.expected;
      const double error = is_voltage && value.component == 1 ? estimation::wrap_angle(difference) : difference;
      squared_error += square(error);
      chi_square += square(error) / (history_.past.sensors[index][value.component].stated_variance + bias_variance);
      if (first == nullptr) first = &value;
    }
    if (first == nullptr || chi_square < square(kVisibleSigmaCount)) return false;
    report_sensor(index, FindingKind::kFaultySensor, first->measured, *first->expected, std::sqrt(squared_error),
                  first->normalized_residual);
    return true;
  }

  void fit_sensor(std::size_t index) {
    const LayoutSensor& entry = layout_.sensors[index];
    grid::ZonePlan& zone = plan_.zones[entry.zone];
    grid::PlanSensor& sensor = zone.sensors[entry.sensor];
    const grid::Reading& reading = snapshot_.readings[index];
    if (snapshot_.is_frozen[index]) {
      sensor.correction.is_faulty = true;
      report_frozen_sensor(index);
    }
    const estimation::RowWeight* const weight = estimate_.find_weight(sensor.id);
    if (get_moments(index).count == 0 || sensor.correction.is_faulty || weight == nullptr ||
        reading.origin == grid::Origin::kPseudo ||
        estimate_.zones[entry.zone].buses[*find_sensor_bus(zone, sensor)].u_pu == 0)
      return;
    const auto select_delivered = [&](Complex value) {
      return Complex(reading.is_usable(0) ? value.real() : 0, reading.is_usable(1) ? value.imag() : 0);
    };
    const Complex value = select_delivered({reading.value[0], reading.value[1]});
    const double bias_variance = get_bias_variance(index, value);
    const bool is_rejected = weight->fault_probability > kCertainFault;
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

  void set_systematic_sigmas() {
    for (std::size_t zone = 0; zone < plan_.zones.size(); ++zone) {
      for (std::size_t index = 0; grid::PlanBus & bus : plan_.zones[zone].buses)
        bus.systematic_sigma = round_value(estimate_.zones[zone].buses[index++].u_sigma_pu);
    }
  }

  const Layout& layout_;
  const History& history_;
  grid::Tolerances tolerances_;
  MeanSnapshot snapshot_;
  std::vector<double> path_impedances_;
  double meter_variance_;
  // Collects the corrections. Of the zones that hold an element, only the one that calibrates it has them.
  grid::FeederPlan plan_;
  MeanEstimate estimate_;
  std::vector<Finding> findings_;
};

}  // namespace

grid::Tolerances restore_fault_probabilities(grid::Tolerances tolerances) {
  for (std::size_t index = 0; index < grid::kToleranceCount; ++index) {
    double& value = tolerances.values[index];
    if (grid::is_probability(static_cast<Tolerance>(index)) && value > 0)
      value = std::max(value, grid::kToleranceDefinitions[index].starting_value);
  }
  return tolerances;
}

Proposal fit_calibration(const Layout& layout, const History& history, const grid::Tolerances& tolerances) {
  return Fitter(layout, history, tolerances).build_proposal();
}

}  // namespace gridse::calibration
