#include "estimation/report/diagnosis.h"

#include <numeric>

#include "estimation/error_model/significance.h"

namespace gridse::estimation {
namespace {

// No table of hypotheses is complete. Several rejected flows close together more likely have one cause in the model.
bool has_rejection_cluster(std::span<const ZoneSolution> zones, double fault_probability) {
  int flow_count = 0;
  int rejected_flow_count = 0;
  Index border_count = 0;
  for (const ZoneSolution& zone : zones) {
    const Circuit& circuit = *zone.circuit;
    for (const Index row : circuit.get_row_indices(RowKind::kPower, RowKind::kCurrentMagnitude)) {
      if (circuit.rows[row].is_faulty) continue;
      ++flow_count;
      rejected_flow_count += static_cast<int>(zone.verdicts[row].is_rejected);
    }
    for (const Index row : circuit.get_row_indices(RowKind::kBoundary)) {
      border_count = std::max(border_count,
                              zone.variables[circuit.branch_variables[circuit.rows[row].branch]].contradiction_count);
    }
  }
  return is_cluster(rejected_flow_count, flow_count, fault_probability) ||
         is_border_cluster(border_count, fault_probability);
}

// A majority of rejected voltages beyond one branch has one cause, such as a bad joint. The table can name that and
// widen the error bars, but the values then contradict all of these sensors.
bool has_rejected_subtree(const FeederTree& tree, std::span<const ZoneSolution> zones, double fault_probability) {
  int rejected_count = 0;
  for (const ZoneSolution& zone : zones) {
    for (const Index row : zone.circuit->get_row_indices(RowKind::kVoltage))
      rejected_count += static_cast<int>(zone.verdicts[row].is_rejected);
  }
  if (rejected_count < 2) return false;
  std::vector<int> majorities(tree.vertices.size());
  for (const ZoneSolution& zone : zones) {
    for (std::size_t index = 0; const RowSource& source : zone.circuit->rows) {
      if (source.kind != RowKind::kVoltage) break;
      const Verdict& verdict = zone.verdicts[index];
      majorities[tree.bus_vertices[zone.zone][source.bus]] +=
          static_cast<int>(verdict.is_rejected && !source.is_faulty) -
          static_cast<int>(verdict.is_used && !zone.rows[index].is_pseudo_observation());
      ++index;
    }
  }
  for (std::size_t index = majorities.size(); index-- > 0;) {
    if (exceeds_chance(majorities[index] - 1, fault_probability)) return true;
    if (const Index parent = tree.vertices[index].parent; parent != kNoIndex) majorities[parent] += majorities[index];
  }
  return false;
}

// A tap absorbs an error of any size, but no position explains one beyond its range.
bool has_impossible_tap(const ZoneSolution& zone) {
  for (const Index row : zone.circuit->tap_rows) {
    const RowSource& source = zone.circuit->rows[row];
    const Verdict& verdict = zone.verdicts[row];
    if (!(verdict.error_variance > 0)) continue;
    const double range =
        source.tap_range * compute_squared_magnitude(zone.variables[zone.circuit->bus_variables[source.bus]].value);
    if (std::abs(verdict.error[0]) > range + (kVisibleSigmaCount * std::sqrt(verdict.error_variance))) return true;
  }
  return false;
}

// Priors widen until they explain any flow. One that no equipment carries needs other rows that show an overload.
bool has_unconfirmed_extreme_flow(const ZoneSolution& zone) {
  for (const Index index : zone.circuit->get_row_indices(RowKind::kPower, RowKind::kCurrentMagnitude)) {
    const Row& row = zone.rows[index];
    const Verdict& verdict = zone.verdicts[index];
    if (!verdict.is_used || zone.circuit->rows[index].branch == kNoIndex) continue;
    const double flow = compute_magnitude(to_complex(row.value));
    if (flow < kHighestLoading * row.capacity) continue;
    const double doubt = compute_magnitude({verdict.error[0], verdict.error[1]}) +
                         (kVisibleSigmaCount * std::sqrt(double{verdict.error_variance}));
    if (!(verdict.error_variance > 0 && flow - doubt > row.capacity)) return true;
  }
  return false;
}

// Returns the number of shunts whose estimated power does not fit the status of their verdict.
int count_undecided_shunts(const ZoneSolution& zone) {
  int count = 0;
  for (const Index row : zone.circuit->shunt_rows) {
    const RowSource& source = zone.circuit->rows[row];
    const Verdict& verdict = zone.verdicts[row];
    const Complex change = source.specified_power *
                           compute_squared_magnitude(zone.variables[zone.circuit->bus_variables[source.bus]].value);
    const double share = (Complex(verdict.estimate[0], verdict.estimate[1]) / change).real();
    count += static_cast<int>(std::abs(verdict.is_rejected ? 1 - share : share) > kShuntPowerSpread);
  }
  return count;
}

std::optional<Suspicion> find_contradiction(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                            double fault_probability) {
  std::optional<Suspicion> suspicion;
  if (has_rejection_cluster(zones, fault_probability) || has_rejected_subtree(tree, zones, fault_probability) ||
      std::ranges::any_of(zones, has_impossible_tap) || std::ranges::any_of(zones, has_unconfirmed_extreme_flow))
    suspicion = {SuspectReason::kResiduals};
  for (const ZoneSolution& zone : zones) {
    if (!(zone.linearization_distance < kNonlinearStep) ||
        std::ranges::any_of(zone.variables, [](const auto& variable) { return variable.fragment.is_nonlinear; }))
      return Suspicion{SuspectReason::kLinearization};
    for (const Verdict& verdict : zone.verdicts) {
      if (verdict.is_overruled) return Suspicion{SuspectReason::kBorderDisagreement};
      if (!(verdict.remaining_chi_square < kSuspectChiSquare)) suspicion = {SuspectReason::kResiduals};
    }
  }
  return suspicion;
}

}  // namespace

std::vector<std::optional<Suspicion>> diagnose_feeder(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                                      const PassSettings& settings,
                                                      std::vector<std::optional<Suspicion>> suspicions) {
  const auto contradiction = find_contradiction(tree, zones, settings.tolerances[grid::Tolerance::kSensorFault]);
  // Several such shunts share an error that the readings cannot assign. Their powers have no error bars.
  std::vector<int> shunt_counts;
  std::ranges::transform(zones, std::back_inserter(shunt_counts), count_undecided_shunts);
  const bool has_shared_error = std::reduce(shunt_counts.begin(), shunt_counts.end()) > 1;
  for (std::size_t index = 0; index < zones.size(); ++index) {
    if (!suspicions[index]) suspicions[index] = contradiction;
    if (!suspicions[index] && has_shared_error && shunt_counts[index] > 0)
      suspicions[index] = {SuspectReason::kSwitchState};
  }
  return suspicions;
}

}  // namespace gridse::estimation
