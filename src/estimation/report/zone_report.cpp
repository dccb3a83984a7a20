#include "estimation/report/zone_report.h"

#include "estimation/level/bad_data.h"
#include "estimation/level/gross_error_model.h"
#include "estimation/report/origin_shares.h"

namespace gridse::estimation {
namespace {

// Below this residual variance, an error would have to exceed 4,000 sigma to be noticed.
constexpr double kUncheckedVariance = 1e-6;
// The relative error of a flow that one linearization may leave, however precise its sensor is.
constexpr double kFlowTolerance = 0.01;
// A kept measurement makes its zone suspect above this multiple of the rejection threshold.
constexpr double kSuspectThresholdMultiple = 1.5;

BusEstimate classify_bus(const BusSolution& bus, const EstimatorOptions& options) {
  if (!bus.null_magnitude.is_zero()) return {BusStatus::kUnobservable, bus.reason_if_undetermined};
  if (bus.magnitude_sigma > options.sigma_limit_pu) return {BusStatus::kUnobservable, StatusReason::kSigmaAboveLimit};
  const double magnitude = compute_magnitude(bus.voltage);
  if (!std::isfinite(magnitude + bus.magnitude_sigma)) return {BusStatus::kUnobservable, StatusReason::kDiverged};

  BusEstimate estimate{BusStatus::kMagnitudeOnly, StatusReason::kNone, magnitude, compute_angle(bus.voltage),
                       bus.magnitude_sigma};
  if (!bus.null_angle.is_zero()) {
    estimate.reason = StatusReason::kNoAngleReference;
  } else if (!(bus.angle_sigma <= options.sigma_limit_pu)) {
    estimate.reason = StatusReason::kSigmaAboveLimit;
  } else {
    estimate.status = BusStatus::kEstimated;
  }
  return estimate;
}

bool is_determined(const Measurement& item, const ZoneSolution& solution) {
  const auto terms = solution.measurements->get_terms(item);
  const Residue rotation = solution.buses[terms[0].bus].null_angle;
  const bool needs_frame = item.kind == MeasurementKind::kAngle || item.kind == MeasurementKind::kGlobalCurrent;
  return (!needs_frame || rotation.is_zero()) && std::ranges::all_of(terms, [&](const Term& term) {
           return solution.buses[term.bus].null_magnitude.is_zero() && solution.buses[term.bus].null_angle == rotation;
         });
}

// Of the sensors that add up to a rejected injection, returns the one whose fault matches the error, or else all.
std::span<const Contribution> find_faulty_contributions(std::span<const Contribution> contributions, Complex error) {
  double smallest_misfit = compute_magnitude(error) / 4;
  std::span<const Contribution> faulty = contributions;
  for (const Contribution& contribution : contributions) {
    for (const double ratio : kFaultRatios) {
      const double misfit = compute_magnitude(error - (1 - ratio) * contribution.value);
      if (misfit >= smallest_misfit) continue;
      smallest_misfit = misfit;
      faulty = {&contribution, 1};
    }
  }
  return faulty;
}

void report_rejection(const ZoneSolution& solution, const Measurement& item, const Verdict& verdict, Complex residual,
                      ZoneResult& result) {
  const bool has_expected = is_determined(item, solution) && std::isfinite(residual.real() + residual.imag());
  for (const Contribution& source :
       find_faulty_contributions(solution.measurements->get_contributions(item), residual)) {
    const grid::PlanSensor& sensor = solution.plan->sensors[source.sensor];
    const bool is_load = sensor.kind == grid::SensorKind::kAppliancePower &&
                         solution.plan->appliances[sensor.object].kind == grid::ApplianceKind::kLoad;
    for (std::size_t row = 0; row < item.get_row_count(); ++row) {
      if (item.weights[row] == 0) continue;
      const auto component = static_cast<std::uint8_t>(item.kind == MeasurementKind::kAngle ? 1 : row);
      const double measured = solution.readings[source.sensor].value[component];
      const double error = (is_load ? -1 : 1) * (row == 0 ? residual.real() : residual.imag());
      result.rejected_values.push_back({source.sensor, component, measured,
                                        has_expected ? std::optional(measured - error) : std::nullopt,
                                        std::sqrt(limit_statistic(verdict.chi_square))});
    }
  }
}

void report_measurements(const ZoneSolution& solution, ZoneResult& result) {
  const std::vector<Complex> voltages = extract_voltages(solution.buses);
  const auto is_published = [&](const Term& term) {
    const StatusReason reason = result.buses[term.bus].reason;
    return reason == StatusReason::kNone || reason == StatusReason::kNoAngleReference;
  };
  const bool are_all_estimated =
      std::ranges::all_of(result.buses, [](const BusEstimate& bus) { return bus.status == BusStatus::kEstimated; });
  double linear_cost = 0;
  double linearization_cost = 0;
  bool has_failed_measurement = false;
  for (std::size_t index = 0; index < solution.verdicts.size(); ++index) {
    const Measurement& item = solution.measurements->items[index];
    const Verdict& verdict = solution.verdicts[index];
    if (item.is_constraint() || verdict.state == MeasurementState::kUnused ||
        verdict.cause == FaultCause::kClosedSwitch)
      continue;
    const auto terms = solution.measurements->get_terms(item);
    const Complex residual = compute_residual(item, terms, voltages);
    if (verdict.state != MeasurementState::kActive) {
      report_rejection(solution, item, verdict, residual, result);
      continue;
    }
    // The voltages of unpublished buses are arbitrary, so only the linear residuals next to them have a meaning.
    const bool is_evaluable =
        are_all_estimated || (std::ranges::all_of(terms, is_published) && is_determined(item, solution));
    const double cost =
        compute_squared_magnitude({item.weights[0] * residual.real(), item.weights[1] * residual.imag()});
    result.cost += is_evaluable ? cost : verdict.linear_cost;
    linear_cost += verdict.linear_cost;
    const bool is_close = item.get_row_count() == 2 &&
                          compute_squared_magnitude(residual) < compute_squared_magnitude(kFlowTolerance * item.value);
    if (is_evaluable && !is_close) linearization_cost += cost;
    const double variance = verdict.sum_residual_variances(item);
    result.degrees_of_freedom += variance;
    if (variance < kUncheckedVariance) {
      for (const Contribution& source : solution.measurements->get_contributions(item)) {
        result.unchecked_sensors.push_back(source.sensor);
      }
    } else if (verdict.chi_square > kSuspectThresholdMultiple * get_rejection_threshold(item)) {
      has_failed_measurement = true;
    }
  }
  std::ranges::sort(result.unchecked_sensors);
  result.unchecked_sensors.erase(std::ranges::unique(result.unchecked_sensors).begin(), result.unchecked_sensors.end());

  result.cost = limit_statistic(result.cost);
  result.degrees_of_freedom = limit_statistic(result.degrees_of_freedom);
  // One linearization may leave each measurement about one standard deviation from where a converged one would.
  const auto tolerated_cost = result.degrees_of_freedom + static_cast<double>(solution.verdicts.size());
  if (has_failed_measurement || ChiSquare{linear_cost, result.degrees_of_freedom}.exceeds(kSuspectSigmaCount)) {
    result.suspicion = {SuspectReason::kResiduals};
  } else if (ChiSquare{linearization_cost, tolerated_cost}.exceeds(kSuspectSigmaCount)) {
    result.suspicion = {SuspectReason::kLinearization};
  }
}

}  // namespace

ZoneResult build_zone_result(const ZoneSolution& solution, const EstimatorOptions& options) {
  const grid::ZonePlan& plan = *solution.plan;
  ZoneResult result{.id = plan.id, .status = ZoneStatus::kDeenergized};
  result.buses.resize(plan.buses.size(), {BusStatus::kDeenergized});
  const auto has_magnitude = [&](Index bus) { return result.buses[bus].status <= BusStatus::kMagnitudeOnly; };
  for (Index bus = 0; bus < plan.buses.size(); ++bus) {
    if (!plan.buses[bus].is_energized) continue;
    result.buses[bus] = classify_bus(solution.buses[bus], options);
    if (bus < plan.owned_bus_count && result.status != ZoneStatus::kFresh) {
      result.status = has_magnitude(bus) ? ZoneStatus::kFresh : ZoneStatus::kUnobservable;
    }
  }
  const bool has_all_angles = std::ranges::count(result.buses, BusStatus::kMagnitudeOnly, &BusEstimate::status) == 0;
  for (Index index = 0; index < plan.branches.size() && !has_all_angles; ++index) {
    const std::optional<Index> from = plan.branches[index].ends[0].bus;
    const std::optional<Index> to = plan.branches[index].ends[1].bus;
    if (!from || !to || !plan.branches[index].is_closed() || !has_magnitude(*from) || !has_magnitude(*to)) continue;
    const double sigma_difference = std::abs(solution.buses[*from].angle_sigma - solution.buses[*to].angle_sigma);
    if (solution.buses[*from].null_angle != solution.buses[*to].null_angle ||
        sigma_difference > options.sigma_limit_pu) {
      result.undetermined_branches.push_back(index);
    }
  }
  report_measurements(solution, result);
  if (!solution.has_substitutes) return result;
  result.held_share = compute_origin_share(solution, grid::Origin::kHeld);
  result.pseudo_share = compute_origin_share(solution, grid::Origin::kPseudo);
  return result;
}

}  // namespace gridse::estimation
