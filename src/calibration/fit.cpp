#include "calibration/fit.h"

#include <ranges>

#include "calibration/fault_proof.h"
#include "calibration/plan_elements.h"
#include "calibration/sensor_fit.h"
#include "estimation/error_model/constants.h"
#include "grid/planning/branch_model.h"
#include "results/zone_phasors.h"

namespace gridse::calibration {
namespace {

using estimation::compute_magnitude;
using estimation::square;
using grid::Tolerance;

// In standard deviations.
constexpr double kVoltageResolution = 0.01;

// By vertex: the sum of |Z| from its root.
std::vector<double> sum_impedances(const estimation::FeederTree& tree) {
  std::vector<double> sums;
  sums.reserve(tree.vertices.size());
  for (const estimation::FeederTree::Vertex& vertex : tree.vertices)
    sums.push_back(vertex.parent == estimation::kNoIndex ? 0
                                                         : sums[vertex.parent] + compute_magnitude(vertex.impedance));
  return sums;
}

// The parts of a branch's row, each times the conjugate of the voltage at its to end. They add up to its residual.
struct DropTerms {
  Complex target;
  Complex source;  // with the negative sign
  Complex drop;
};

// `resistance_error` is relative. The source is 0 unless both ends have a voltage.
DropTerms compute_balanced_drop(const grid::PlanBranch& branch, const estimation::ZoneResult& result, Index index,
                                double resistance_error) {
  const auto get_voltage = [&](const grid::BranchEnd& end) {
    return result.buses[*end.bus].u_pu * estimation::create_rotor(result.buses[*end.bus].u_angle);
  };
  const Complex from = get_voltage(branch.ends[0]);
  const Complex to = get_voltage(branch.ends[1]);
  const Complex impedance = estimation::compute_series_impedance(branch);
  const Complex current =
      (from / branch.ratio - to) / impedance - Complex(result.branch_errors[index].current_correction);
  return {std::norm(to), std::conj(to) * from / branch.get_actual_ratio(),
          std::conj(to) * (impedance + (impedance.real() * resistance_error)) * current};
}

// The same for a wire. That of a neutral is not fitted.
DropTerms compute_wire_drop(const grid::ZonePlan& zone, const results::ZonePhasors& phasors, Index index,
                            double resistance_error) {
  const grid::PlanBranch& branch = zone.branches[index];
  const grid::PlanWire& wire = zone.couplings->wires[index];
  const Complex factor = std::conj(phasors.get_voltage(*branch.ends[1].bus));
  DropTerms terms{factor * phasors.sum_voltages(wire.coils[1]),
                  factor * phasors.sum_voltages(wire.coils[0]) * branch.ratio / branch.get_actual_ratio()};
  for (const auto& [other, impedance] : wire.impedances)
    terms.drop += factor * (impedance + (impedance.real() * resistance_error)) * phasors.get_wire_current(other);
  const auto is_neutral = [&](const grid::BranchEnd& end) { return zone.couplings->conductors[*end.bus].is_neutral; };
  const bool is_known = !std::isnan(std::norm(terms.target + terms.source + terms.drop));
  return is_known && std::ranges::none_of(branch.ends, is_neutral) ? terms : DropTerms();
}

class Fitter {
 public:
  Fitter(const Layout& layout, const History& history, const grid::Tolerances& tolerances)
      : fit_{layout,
             history,
             restore_fault_probabilities(tolerances),
             MeanSnapshot(layout, history, history.past),
             sum_impedances(layout.tree),
             layout.plan} {}

  Proposal build_proposal() {
    add_meter_variances(fit_);
    fit_.estimate = estimate_mean(fit_.layout, fit_.plan, fit_.snapshot, fit_.tolerances);
    trust_agreeing_voltages(fit_);
    for (Index zone = 0; const estimation::ZoneResult& result : estimate_states()) {
      for (const estimation::RejectedState& state : result.rejected_states) correct_state(zone, state, result);
      ++zone;
    }
    if (!fit_.findings.empty()) repeat_estimate();
    for (Index zone = 0; zone < fit_.plan.zones.size(); ++zone) {
      std::optional<results::ZonePhasors> phasors;
      if (fit_.plan.zones[zone].couplings) phasors.emplace(fit_.plan.zones[zone], fit_.estimate.zones[zone]);
      for (Index branch = 0; branch < fit_.plan.zones[zone].branches.size(); ++branch)
        fit_branch(zone, branch, phasors);
    }
    fit_sensors(fit_);
    if (fit_.tolerances[Tolerance::kImpedance] + fit_.tolerances[Tolerance::kRatio] +
            fit_.tolerances[Tolerance::kInstrument] >
        0)
      set_systematic_sigmas();
    Proposal proposal = extract_calibration(fit_.plan);
    // Of an element's findings, the first stays, or that of the phase with the largest effect.
    std::ranges::stable_sort(fit_.findings, {}, [](const Finding& finding) {
      return std::pair(finding.id, finding.conductor > 0 ? -finding.effect_pu : 0);
    });
    std::ranges::unique_copy(fit_.findings, std::back_inserter(proposal.calibration.findings), {}, &Finding::id);
    return proposal;
  }

 private:
  // A suspect zone lists no rejected states. If faulty sensors are the cause, an estimate without those does.
  [[nodiscard]] std::vector<estimation::ZoneResult> estimate_states() const {
    const std::vector<estimation::ZoneResult>& zones = fit_.estimate.zones;
    if (std::ranges::none_of(zones, &estimation::ZoneResult::is_contradicted) || suspects_switch_state(zones))
      return zones;
    FitState trial = fit_;
    fit_sensors(trial);
    grid::FeederPlan plan = fit_.plan;
    for (Index zone = 0; zone < plan.zones.size(); ++zone) {
      for (const grid::PlanSensor* fitted = trial.plan.zones[zone].sensors.data();
           grid::PlanSensor & sensor : plan.zones[zone].sensors)
        sensor.correction.is_faulty = (fitted++)->correction.is_faulty;
    }
    MeanEstimate estimate = estimate_mean(fit_.layout, plan, fit_.snapshot, fit_.tolerances);
    // Another rejection may be the price of a false state.
    for (const grid::ZonePlan* zone = plan.zones.data(); const estimation::ZoneResult& result : estimate.zones) {
      const std::vector<grid::PlanSensor>& sensors = (zone++)->sensors;
      if (std::ranges::any_of(result.rejected_values, [&](const estimation::RejectedValue& value) {
            return value.sensor >= sensors.size() || !sensors[value.sensor].correction.is_faulty;
          }))
        return zones;
    }
    return std::move(estimate.zones);
  }

  void correct_state(Index zone_index, const estimation::RejectedState& state, const estimation::ZoneResult& result) {
    if (state.attribute == estimation::StateAttribute::kResistance) return;
    grid::ZonePlan& zone = fit_.plan.zones[zone_index];
    if (state.attribute == estimation::StateAttribute::kStatus) {
      grid::PlanAppliance& shunt = *std::ranges::find(zone.appliances, state.element_id, &grid::PlanAppliance::id);
      for (grid::PlanAppliance& leg : zone.appliances) leg.has_wrong_status |= leg.id == shunt.id;
      const Index vertex = fit_.layout.tree.bus_vertices[zone_index][zone.nodes[shunt.node].bus];
      fit_.add_finding(shunt.id, FindingKind::kWrongShuntStatus, shunt.is_connected ? 1 : 0, shunt.is_connected ? 0 : 1,
                       state.normalized_residual, compute_magnitude(shunt.admittance) * fit_.path_impedances[vertex]);
      return;
    }
    // Of the legs of a three-winding transformer, one has the tap changer.
    auto wires = zone.branches | std::views::filter([&](const grid::PlanBranch& other) {
                   return other.id == state.element_id && other.tap_step != 0;
                 });
    const grid::PlanBranch& branch = wires.front();
    const double offset = std::round(state.estimated_offset);
    const double effect = std::abs(offset * branch.tap_step);
    if (effect > kLargestError || std::abs(offset) > INT8_MAX) return;
    // All cores of a transformer have one tap position.
    const auto agreeing_count = std::ranges::count_if(result.rejected_states, [&](const auto& other) {
      return other.element_id == state.element_id && std::round(other.estimated_offset) == offset;
    });
    if (2 * agreeing_count <= std::ranges::distance(wires)) return;
    for (grid::PlanBranch& wire : wires) wire.correction = {.tap_offset = static_cast<std::int8_t>(offset)};
    fit_.add_finding(branch.id, FindingKind::kWrongTap, 0, offset, state.normalized_residual, effect);
  }

  // With whole tap steps and the actual shunts, the remaining errors are within their tolerances again.
  void repeat_estimate() {
    fit_.estimate = estimate_mean(fit_.layout, replace_calibration(extract_calibration(fit_.plan), fit_.layout.plan),
                                  fit_.snapshot, restore_model_tolerances(fit_.tolerances));
  }

  // Divides the residual of the branch's row among its errors, in proportion to their variances.
  void fit_branch(Index zone, Index index, const std::optional<results::ZonePhasors>& phasors) {
    grid::PlanBranch& branch = fit_.plan.zones[zone].branches[index];
    if (!is_fitted(fit_.plan.zones[zone], branch)) return;
    const estimation::ZoneResult& result = fit_.estimate.zones[zone];
    const bool is_transformer = estimation::is_transformer(branch);
    const double sigma =
        fit_.tolerances[Tolerance::kImpedance] * (is_transformer ? estimation::kTransformerImpedanceShare : 1);
    const estimation::RowWeight* const weight = fit_.estimate.find_weight(get_row_key(fit_.plan.zones[zone], branch));
    const bool has_ratio_error = is_transformer && fit_.tolerances[Tolerance::kRatio] > 0;
    if (weight == nullptr || (sigma == 0 && !has_ratio_error)) return;

    const double resistance_error = is_transformer ? 0 : fit_.tolerances[Tolerance::kResistance];
    const auto [target, source, drop] =
        phasors ? compute_wire_drop(fit_.plan.zones[zone], *phasors, index, resistance_error)
                : compute_balanced_drop(branch, result, index, resistance_error);
    if (source == Complex()) return;
    const Complex residual = target - source + drop;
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
      const double ohms = compute_magnitude(estimation::compute_series_impedance(branch)) *
                          grid::compute_base_impedance(branch.ends[1].u_rated);
      fit_.add_finding(branch.id, FindingKind::kWrongImpedance, ohms, ohms * compute_magnitude(1.0 + error),
                       std::abs(error.real()) / sigma, std::abs((error * drop).real()));
    }
  }

  // Each estimate widens a bus anew for a rejected reading. That width in its systematic sigma would withhold the bus
  // whenever it is inferred.
  void set_systematic_sigmas() {
    for (const estimation::ZoneResult* result = fit_.estimate.zones.data(); grid::ZonePlan & zone : fit_.plan.zones) {
      for (const estimation::BusEstimate* estimate = (result++)->buses.data(); grid::PlanBus & bus : zone.buses) {
        const double sigma = (estimate++)->u_sigma_pu;
        const bool is_widened = fit_.estimate.find_weight({bus.id, estimation::RowWeight::kBusLeg,
                                                           get_row_key(zone, bus).conductor}) != nullptr;
        bus.systematic_sigma = round_value(is_widened ? std::min(sigma, estimation::kSigmaLimit / 2) : sigma);
      }
    }
  }

  FitState fit_;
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

grid::Tolerances restore_model_tolerances(grid::Tolerances tolerances) {
  tolerances.values[static_cast<std::size_t>(Tolerance::kCalibratedImpedance)] = tolerances[Tolerance::kImpedance];
  tolerances.values[static_cast<std::size_t>(Tolerance::kCalibratedRatio)] = tolerances[Tolerance::kRatio];
  return tolerances;
}

Proposal fit_calibration(const Layout& layout, const History& history, const grid::Tolerances& tolerances) {
  return Fitter(layout, history, tolerances).build_proposal();
}

}  // namespace gridse::calibration
