#include "estimation/report/diagnosis.h"

#include "estimation/report/energization.h"
#include "estimation/report/significance.h"
#include "estimation/report/switch_search.h"
#include "estimation/report/tie_hypotheses.h"

namespace gridse::estimation {
namespace {

// About so many readings of the two sides of a border reach a coordinator.
constexpr int kReadingsPerBorder = 8;

// Several rejected flows close together more likely have one cause in the model. So does a majority of rejected
// voltages.
bool has_rejection_cluster(std::span<const ZoneSolution> zones, double fault_probability) {
  int flow_count = 0;
  int rejected_flow_count = 0;
  Index border_count = 0;
  for (const ZoneSolution& zone : zones) {
    int voltage_majority = 0;
    for (const Verdict* verdict = zone.verdicts.data(); const RowSource& source : zone.circuit->rows) {
      if (source.kind == RowKind::kVoltage) {
        voltage_majority +=
            static_cast<int>(verdict->is_rejected && !source.is_faulty) - static_cast<int>(verdict->is_used);
      } else if (source.kind < RowKind::kInjection && !source.is_faulty) {
        ++flow_count;
        rejected_flow_count += static_cast<int>(verdict->is_rejected);
      } else if (source.kind == RowKind::kBoundary) {
        border_count =
            std::max(border_count, zone.variables[zone.circuit->branch_variables[source.branch]].contradiction_count);
      }
      ++verdict;
    }
    if (exceeds_chance(voltage_majority - 1, fault_probability)) return true;
  }
  const auto is_cluster = [&](int count, int candidate_count) {
    return count > 1 && exceeds_chance(count, candidate_count * fault_probability);
  };
  return is_cluster(rejected_flow_count, flow_count) || is_cluster(static_cast<int>(border_count), kReadingsPerBorder);
}

// The same for the voltages beyond one branch, such as a bad joint.
bool has_rejected_subtree(const FeederTree& tree, std::span<const ZoneSolution> zones, double fault_probability) {
  std::vector<int> majorities(tree.vertices.size());
  for (const ZoneSolution& zone : zones) {
    for (std::size_t index = 0; const RowSource& source : zone.circuit->rows) {
      if (source.kind != RowKind::kVoltage) break;
      const Verdict& verdict = zone.verdicts[index++];
      majorities[tree.bus_vertices[zone.zone][source.bus]] +=
          static_cast<int>(verdict.is_rejected && !source.is_faulty) - static_cast<int>(verdict.is_used);
    }
  }
  for (std::size_t index = majorities.size(); index-- > 0;) {
    if (exceeds_chance(majorities[index] - 1, fault_probability)) return true;
    if (const Index parent = tree.vertices[index].parent; parent != kNoIndex) majorities[parent] += majorities[index];
  }
  return false;
}

std::optional<Suspicion> find_contradiction(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                            double fault_probability) {
  std::optional<Suspicion> suspicion;
  if (has_rejection_cluster(zones, fault_probability) || has_rejected_subtree(tree, zones, fault_probability))
    suspicion = {SuspectReason::kResiduals};
  for (const ZoneSolution& zone : zones) {
    if (!(zone.linearization_distance < kNonlinearStep)) return Suspicion{SuspectReason::kLinearization};
    for (const Verdict& verdict : zone.verdicts) {
      if (verdict.is_overruled) return Suspicion{SuspectReason::kBorderDisagreement};
      if (!(verdict.remaining_chi_square < kSuspectChiSquare)) suspicion = {SuspectReason::kResiduals};
    }
  }
  return suspicion;
}

}  // namespace

std::vector<std::optional<Suspicion>> diagnose_feeder(const std::shared_ptr<const FeederModel>& model,
                                                      std::span<const ZoneSolution> zones,
                                                      std::span<const grid::Reading> readings,
                                                      const PassSettings& settings) {
  const FeederTree& tree = model->tree;
  const double fault_probability = settings.tolerances[grid::Tolerance::kSensorFault];
  const EnergizationCheck energization = check_energization(tree, zones, fault_probability);
  std::optional<Suspicion> suspicion = energization.suspicion;
  if (!suspicion) suspicion = find_contradiction(tree, zones, fault_probability);
  if (suspicion && suspicion->reason != SuspectReason::kSwitchState) {
    if (const auto id = find_wrong_switch(model, zones, readings, settings))
      suspicion = {SuspectReason::kSwitchState, id};
  }
  if (!suspicion && compute_wrong_tie_odds(tree, zones) > kNegligibleFaultOdds)
    suspicion = {SuspectReason::kSwitchState};
  std::vector suspicions(zones.size(), suspicion);
  for (std::size_t index = 0; index < zones.size() && !suspicion; ++index) {
    const auto vertices = std::span(tree.bus_vertices[zones[index].zone]).first(zones[index].plan->owned_bus_count);
    if (std::ranges::any_of(vertices, [&](Index vertex) { return energization.is_unconfirmed[vertex]; }))
      suspicions[index] = {SuspectReason::kSwitchState};
  }
  return suspicions;
}

}  // namespace gridse::estimation
