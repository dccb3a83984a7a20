#include "estimation/report/zone_report.h"

#include <map>

#include "estimation/error_model/constants.h"
#include "estimation/report/energization.h"
#include "estimation/report/rounding.h"

namespace gridse::estimation {
namespace {

// With less redundancy, an error would have to exceed 400 standard deviations to be visible.
constexpr double kUncheckedRedundancy = 1e-4;
// A magnitude that the readings determine is withheld only if it says nothing at all.
constexpr double kDeterminedSigmaLimit = 0.5;
constexpr double kPlainSigmaLimit = 0.2;

// Keeps a published statistic finite.
double limit_statistic(double value) { return std::fmax(std::fmin(value, 1e30), 0); }

BusEstimate classify_bus(const VariableSolution& bus, bool is_plain, bool is_idle) {
  const bool is_determined = bus.null_entries[0].is_zero();
  if (!is_determined) {
    if (!bus.has_live_owner) return {BusStatus::kUnobservable, StatusReason::kNoReadings};
    if (!bus.fragment.has_voltage_reading) return {BusStatus::kUnobservable, StatusReason::kNoVoltageReading};
    if (is_plain) return {BusStatus::kUnobservable, StatusReason::kUnderdetermined};
  }
  const double magnitude = compute_magnitude(bus.value);
  if (!std::isfinite(magnitude + bus.magnitude_sigma)) return {BusStatus::kUnobservable, StatusReason::kDiverged};
  const double determined_limit = is_plain ? kPlainSigmaLimit : kDeterminedSigmaLimit;
  if (bus.magnitude_sigma > (is_determined || is_idle ? determined_limit : kSigmaLimit))
    return {BusStatus::kUnobservable, StatusReason::kSigmaAboveLimit};
  const bool has_angle = is_determined ? bus.null_entries[1].is_zero() : bus.fragment.has_frame;
  const BusStatus status = has_angle ? BusStatus::kEstimated : BusStatus::kMagnitudeOnly;
  return {is_determined ? status : BusStatus::kInferred,
          has_angle ? StatusReason::kNone : StatusReason::kNoAngleReference, magnitude, compute_angle(bus.value),
          bus.magnitude_sigma};
}

// Returns by bus the relative change of the voltage, to first order.
ScratchVector<Complex> round_buses(std::span<BusEstimate> buses) {
  ScratchVector<Complex> changes(buses.size());
  for (std::size_t index = 0; index < buses.size(); ++index) {
    const BusEstimate exact = std::exchange(buses[index], round_bus_estimate(buses[index]));
    if (exact.u_pu > 0)
      changes[index] = {(buses[index].u_pu - exact.u_pu) / exact.u_pu, buses[index].u_angle - exact.u_angle};
  }
  return changes;
}

std::array<Term, 3> get_uncalibrated_terms(const ZoneSolution& solution, const RowSource& drop) {
  std::array<Term, 3> terms;
  std::copy_n(&solution.circuit->terms[drop.first_term], terms.size(), terms.begin());
  if (drop.is_calibrated) {
    const grid::PlanBranch& branch = solution.plan->branches[drop.branch];
    terms[1].coefficient = -1.0 / branch.ratio;
    terms[2].coefficient = compute_series_impedance(branch);
  }
  return terms;
}

// The corrections refer to the published voltages, so a large admittance does not amplify their rounding.
void report_branches(const ZoneSolution& solution, bool rounds_values, ZoneResult& result) {
  const auto changes = rounds_values ? round_buses(result.buses) : ScratchVector<Complex>(result.buses.size());
  result.branch_errors.resize(solution.plan->branches.size());
  for (const Index index : solution.circuit->get_row_indices(RowKind::kDrop)) {
    const RowSource& source = solution.circuit->rows[index];
    if (source.branch == kNoIndex) continue;
    const std::array<Term, 3> terms = get_uncalibrated_terms(solution, source);
    const auto has_value = [&](const Term& term) {
      return result.buses[solution.circuit->variable_buses[term.variable]].status != BusStatus::kUnobservable;
    };
    if (!has_value(terms[0]) || !has_value(terms[1])) continue;
    const VariableSolution& current = solution.variables[terms[2].variable];
    if (current.null_entries != std::array<Residue, 2>{}) result.undetermined_branches.push_back(source.branch);
    Complex drop_error;
    for (const Term& term : terms) drop_error += term.coefficient * solution.variables[term.variable].value;
    for (const Term& term : std::span(terms).first(2)) {
      drop_error += term.coefficient * solution.variables[term.variable].value *
                    changes[solution.circuit->variable_buses[term.variable]];
    }
    const Complex correction = solution.plan->couplings ? 0 : -drop_error / terms[2].coefficient;
    result.branch_errors[source.branch] =
        rounds_values ? round_branch_error(correction, current.magnitude_sigma)
                      : BranchError{std::complex<float>(correction), static_cast<float>(current.magnitude_sigma)};
  }
}

void report_ratio_errors(const grid::ZonePlan& plan, ZoneResult& result) {
  for (Index index = 0; index < plan.branches.size(); ++index) {
    if (const grid::PlanBranch& branch = plan.branches[index]; branch.get_actual_ratio() != branch.ratio)
      result.ratio_errors.push_back({index, static_cast<float>((branch.get_actual_ratio() / branch.ratio).real() - 1)});
  }
}

// The other appliances of a shunt's bus share what it leaves of the injection, so its power must be the estimated one.
void report_shunts(const ZoneSolution& solution, ZoneResult& result) {
  const std::vector<grid::PlanAppliance>& appliances = solution.plan->appliances;
  for (const Index row : solution.circuit->shunt_rows) {
    const RowSource& source = solution.circuit->rows[row];
    const Verdict& verdict = solution.verdicts[row];
    const Index index = source.appliance;
    if (appliances[index].has_wrong_status != verdict.is_rejected) result.wrong_status_shunts.push_back(index);
    Complex power = -Complex(verdict.estimate[0], verdict.estimate[1]);
    if (verdict.is_rejected) power += source.specified_power * square(result.buses[source.bus].u_pu);
    if (compute_magnitude(power) > kBalanceFloor * source.capacity && result.buses[source.bus].u_pu > 0)
      result.shunt_errors.push_back({index, std::complex<float>(power)});
  }
  std::ranges::sort(result.wrong_status_shunts);
  std::ranges::sort(result.shunt_errors, {}, &ShuntError::appliance);
}

// Returns the phasor that the solution gives for an injection or an observation.
Complex compute_phasor(const ZoneSolution& solution, const RowSource& source) {
  const auto terms =
      std::span(solution.circuit->terms).subspan(source.first_term, source.term_count + source.coupling_count);
  const Complex voltage = solution.variables[terms[0].variable].value;
  Complex current;
  for (const Term& term : terms) current += term.coefficient * solution.variables[term.variable].value;
  if (source.kind == RowKind::kVoltage) return voltage;
  if (source.kind == RowKind::kGlobalCurrent) return current;
  return (source.kind == RowKind::kLocalCurrent ? normalize(voltage) : voltage) * std::conj(current);
}

void report_conductors(const ZoneSolution& solution, ZoneResult& result) {
  result.leg_powers.resize(solution.plan->appliances.size());
  for (const grid::PlanSensor& sensor : solution.plan->sensors) {
    // A node without appliances has no row for its sensor.
    result.channel_estimates.push_back(sensor.kind == grid::SensorKind::kNodePower ? std::optional(Complex())
                                                                                   : std::nullopt);
  }
  for (const RowSource& source : solution.circuit->rows) {
    if (source.appliance_kind) result.leg_powers[source.appliance] = compute_phasor(solution, source);
    if (source.sensor == kNoIndex) continue;
    result.channel_estimates[source.sensor] = compute_phasor(solution, source) * static_cast<double>(source.sign);
    if (result.buses[source.bus].status == BusStatus::kUnobservable) result.channel_estimates[source.sensor].reset();
  }
  for (const Index current : solution.circuit->branch_variables)
    result.wire_currents.push_back(current == kNoIndex ? 0 : solution.variables[current].value);
}

void report_rejection(const RowSource& source, const grid::Reading& reading, const Verdict& verdict,
                      ZoneResult& result) {
  const bool has_estimate = result.buses[source.bus].status != BusStatus::kUnobservable &&
                            std::isfinite(verdict.estimate[0] + verdict.estimate[1]);
  for (std::uint8_t component = 0; component < 2; ++component) {
    if (!reading.is_usable(component)) continue;
    const double expected = source.sign * verdict.estimate[component];
    RejectedValue& value = result.rejected_values.emplace_back(RejectedValue{
        source.sensor, component, reading.value[component], {}, std::sqrt(limit_statistic(verdict.chi_square))});
    if (has_estimate)
      value.expected = source.kind == RowKind::kVoltage && component == 1 ? wrap_angle(expected) : expected;
  }
}

// The leverage of a reading is the derivative of its estimate by its value. So the share of an origin is near 0 where
// better readings make it redundant, and 1 where nothing else determines the zone.
void report_readings(const ZoneSolution& solution, ZoneResult& result) {
  std::array<double, grid::kOriginNames.size()> leverages{};
  double cost = 0;
  double redundancy = 0;
  for (const Index index : solution.circuit->get_row_indices(RowKind::kVoltage, RowKind::kInjection)) {
    const RowSource& source = solution.circuit->rows[index];
    if (source.sensor == kNoIndex) continue;
    const Verdict& verdict = solution.verdicts[index];
    const grid::Reading& reading = solution.readings[source.sensor];
    if (verdict.is_rejected) report_rejection(source, reading, verdict, result);
    if (!verdict.is_used) continue;
    cost += verdict.cost;
    redundancy += verdict.redundancy;
    leverages[static_cast<std::size_t>(reading.origin)] +=
        std::max(0.0, (reading.is_usable(0) && reading.is_usable(1) ? 2.0 : 1.0) - verdict.redundancy);
    if (verdict.redundancy < kUncheckedRedundancy) result.unchecked_sensors.push_back(source.sensor);
  }
  std::ranges::sort(result.unchecked_sensors);
  result.cost = limit_statistic(cost);
  result.degrees_of_freedom = limit_statistic(redundancy);
  const auto get_share = [&](grid::Origin origin) {
    return std::fmax(0, leverages[static_cast<std::size_t>(origin)] / (leverages[0] + leverages[1] + leverages[2]));
  };
  result.held_share = get_share(grid::Origin::kHeld);
  result.pseudo_share = get_share(grid::Origin::kPseudo);
}

// Returns how much of a fault and of a test the row counts as.
Score score_fault(const Row& row, const Verdict& verdict) {
  if (row.fault_class == grid::Tolerance::kSensorFault) {
    // The prior of an appliance tests its reading, too.
    const bool is_tested = verdict.is_checked || row.kind == RowKind::kInjection;
    return is_tested ? Score{verdict.is_rejected ? 1.0F : 0.0F, 1} : Score{};
  }
  // A tap or shunt counts by how far the readings have moved its probability toward 1 or 0. The share of faults then
  // equals the prior probability exactly where that maximizes the likelihood.
  const double prior = row.prior_odds / (1 + row.prior_odds);
  const double change = verdict.fault_probability - prior;
  const auto weight = static_cast<float>(change > 0 ? change / (1 - prior) : -change / prior);
  return {change > 0 ? weight : 0, weight};
}

}  // namespace

std::vector<BorderEntry> list_border_evidence(const FeederModel& model, std::span<const ZoneSolution> zones) {
  std::vector<BorderEntry> entries;
  for (const ZoneSolution& zone : zones) {
    for (const FeederBorder& border : std::ranges::equal_range(model.borders, zone.zone, {}, &FeederBorder::zone))
      entries.emplace_back(&border, zone.variables[border.current].evidence);
  }
  return entries;
}

ZoneResult build_zone_result(const ZoneSolution& solution, const PassSettings& settings) {
  const grid::ZonePlan& plan = *solution.plan;
  ZoneResult result{.id = plan.id,
                    .status = ZoneStatus::kDeenergized,
                    .border_disagreement_sigma = std::sqrt(limit_statistic(solution.border_chi_square))};
  if (solution.circuit->has_branch_corrections) prefetch_arrays(Prefetch::kNow, plan.branches);
  result.buses.resize(plan.buses.size(), {BusStatus::kDeenergized});
  for (Index bus = 0; bus < plan.buses.size(); ++bus) {
    const Index variable = solution.circuit->bus_variables[bus];
    if (variable == kNoIndex) continue;
    result.buses[bus] = classify_bus(solution.variables[variable], settings.is_plain,
                                     std::ranges::binary_search(solution.idle_buses, bus));
    if (bus < plan.owned_bus_count && result.status != ZoneStatus::kFresh) {
      result.status =
          result.buses[bus].status == BusStatus::kUnobservable ? ZoneStatus::kUnobservable : ZoneStatus::kFresh;
    }
  }
  // Plain and converged estimates are references for other solvers, and no cluster stores them.
  const bool rounds_values = !settings.is_plain && !settings.is_repetition;
  // The baseline instruction set cannot round to an integer.
  run_vectorized<4>([&]<std::size_t>() { report_branches(solution, rounds_values, result); });
  if (solution.circuit->has_branch_corrections) report_ratio_errors(plan, result);
  report_shunts(solution, result);
  if (plan.couplings) report_conductors(solution, result);
  report_readings(solution, result);
  report_backfed_conductors(solution, result);
  return result;
}

ZoneResult build_diverged_result(const grid::ZonePlan& plan) {
  ZoneResult result{.id = plan.id, .status = ZoneStatus::kDeenergized};
  for (const grid::PlanBus& bus : plan.buses) {
    if (bus.is_energized) result.status = ZoneStatus::kUnobservable;
    result.buses.push_back(bus.is_energized ? BusEstimate{BusStatus::kUnobservable, StatusReason::kDiverged}
                                            : BusEstimate{BusStatus::kDeenergized});
  }
  result.branch_errors.resize(plan.branches.size());
  return result;
}

void add_evidence(const ZoneSolution& solution, const PassSettings& settings, bool is_suspect, Evidence& evidence) {
  // Each of a row's three scores has sums of its own, so that no addition waits for another of the same row.
  using Sum = Panel<2, 4>;
  std::array<std::array<Sum, grid::kToleranceCount>, 3> sums{};
  const auto add_score = [&](std::size_t slot, grid::Tolerance tolerance, const Score& score) {
    Sum& sum = sums[slot][static_cast<std::size_t>(tolerance)];
    sum = sum + Sum{{Vector2{score.observed, score.expected}}, {Vector2{score.information, 0}}};
  };
  for (std::size_t index = 0; const Row& row : solution.rows) {
    const RowSource& source = solution.circuit->rows[index];
    const Verdict& verdict = solution.verdicts[index++];
    // Of the two zones that hold a branch, only the owner of its to bus knows whether it is calibrated.
    if (row.kind == RowKind::kDrop && source.bus >= solution.plan->owned_bus_count) continue;
    for (std::size_t slot = 0; slot < verdict.scores.size(); ++slot) {
      add_score(slot, row.error_classes[slot], verdict.scores[slot]);
    }
    if (row.prior_odds > 0) add_score(2, row.fault_class, score_fault(row, verdict));
  }
  for (std::size_t index = 0; index < grid::kToleranceCount; ++index) {
    const Sum sum = sums[0][index] + sums[1][index] + sums[2][index];
    const bool is_below_start = settings.tolerances.values[index] < grid::kToleranceDefinitions[index].starting_value;
    evidence.add_zone(static_cast<grid::Tolerance>(index), sum.low.lanes[0], sum.low.lanes[1], sum.high.lanes[0],
                      is_suspect && !is_below_start);
  }
}

void add_factor_evidence(std::span<const ZoneSolution> zones, Evidence& evidence) {
  std::map<grid::Tolerance, Score> scores;
  for (const ZoneSolution& zone : zones) {
    for (const Verdict* verdict = zone.factor_verdicts.data(); const Row& row : zone.factor_rows)
      scores[row.error_classes[0]] = verdict++->scores[0];
  }
  for (const auto& [tolerance, score] : scores)
    evidence.add_zone(tolerance, score.observed, score.expected, score.information);
}

}  // namespace gridse::estimation
