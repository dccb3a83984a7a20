#include "estimation/report/rejected_states.h"

#include "estimation/error_model/constants.h"

namespace gridse::estimation {
namespace {

enum class LevelEvidence : std::uint8_t { kNone, kUnconfirmed, kConfirmed };

// A voltage reading is confirmed if the other rows predict it with a standard deviation below `sigma_limit`.
LevelEvidence find_level_evidence(const FeederTree& tree, std::span<const ZoneSolution> zones, Index section,
                                  double sigma_limit) {
  LevelEvidence evidence = LevelEvidence::kNone;
  for (const ZoneSolution& zone : zones) {
    for (std::size_t row = 0; row < zone.rows.size() && zone.rows[row].kind == RowKind::kVoltage; ++row) {
      const Verdict& verdict = zone.verdicts[row];
      const Index vertex = tree.bus_vertices[zone.zone][zone.circuit->rows[row].bus];
      if (!verdict.is_used || tree.vertices[vertex].section != section) continue;
      if (verdict.error_variance - zone.rows[row].variance[0] < square(sigma_limit)) return LevelEvidence::kConfirmed;
      evidence = LevelEvidence::kUnconfirmed;
    }
  }
  return evidence;
}

std::optional<RejectedState> judge_tap(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                       const ZoneSolution& zone, const RowSource& source, const Verdict& verdict) {
  const grid::PlanBranch& branch = zone.plan->branches[source.branch];
  const double error = verdict.error[0];
  const Complex voltage = zone.variables[zone.circuit->bus_variables[source.bus]].value;
  const double step_count = error / (branch.tap_step * compute_squared_magnitude(voltage));
  const double sigma_count = std::abs(error) / std::sqrt(verdict.error_variance);
  if (!std::isfinite(step_count + sigma_count) || std::abs(step_count) < 0.5 || sigma_count < kVisibleSigmaCount)
    return std::nullopt;
  // A rejected tap still predicts a lone sensor to about half of the error, which must not count as confirmation.
  const double sigma_limit = std::abs(error) / std::clamp(2 * std::abs(step_count), 2.0, kVisibleSigmaCount);
  const auto find_evidence = [&](const grid::BranchEnd& end) {
    return find_level_evidence(tree, zones, tree.vertices[tree.bus_vertices[zone.zone][*end.bus]].section, sigma_limit);
  };
  const auto [weaker, stronger] = std::minmax({find_evidence(branch.ends[0]), find_evidence(branch.ends[1])});
  if (weaker == LevelEvidence::kUnconfirmed || stronger != LevelEvidence::kConfirmed) return std::nullopt;
  const double offset = step_count + (branch.correction ? branch.correction->tap_offset : 0);
  if (std::abs(offset) < 0.5) return std::nullopt;
  return RejectedState{branch.id, StateAttribute::kTapPosition, offset, sigma_count};
}

// While another shunt could be the faulty one, its variance keeps the chi-square low.
std::optional<RejectedState> judge_shunt(const ZoneSolution& zone, const RowSource& source, const Verdict& verdict) {
  if (!std::isfinite(verdict.chi_square) || verdict.chi_square < kSuspectChiSquare) return std::nullopt;
  const Id id = zone.circuit->variables[zone.circuit->terms[source.first_term].variable].id;
  const grid::PlanAppliance& shunt = *std::ranges::find(zone.plan->appliances, id, &grid::PlanAppliance::id);
  if (shunt.has_wrong_status) return std::nullopt;
  return RejectedState{id, StateAttribute::kStatus, shunt.is_connected ? -1.0 : 1.0, std::sqrt(verdict.chi_square)};
}

}  // namespace

std::vector<RejectedState> find_rejected_states(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                                const ZoneSolution& zone) {
  std::vector<RejectedState> states;
  for (const std::vector<Index>* rows : {&zone.circuit->shunt_rows, &zone.circuit->tap_rows}) {
    for (const Index row : *rows) {
      const RowSource& source = zone.circuit->rows[row];
      const Verdict& verdict = zone.verdicts[row];
      // Of the two zones that hold a transformer, the owner of its to end reports it.
      if (!verdict.is_rejected || source.bus >= zone.plan->owned_bus_count) continue;
      const std::optional<RejectedState> state = source.kind == RowKind::kDrop
                                                     ? judge_tap(tree, zones, zone, source, verdict)
                                                     : judge_shunt(zone, source, verdict);
      if (state) states.push_back(*state);
    }
  }
  return states;
}

}  // namespace gridse::estimation
