#include "estimation/report/feeder_report.h"

#include "estimation/level/down_pass.h"
#include "estimation/report/switch_diagnosis.h"
#include "estimation/report/tap_diagnosis.h"
#include "estimation/report/trial_diagnosis.h"

namespace gridse::estimation {
namespace {

ZoneSolution solve_zone(const FeederModel& model, const FeederPass& pass, const LevelSolution& feeder,
                        std::size_t child) {
  const ZonePass& zone = *pass.zones[child];
  ZoneSolution solution{&model.plan->zones[zone.zone_index], zone.readings, &zone.level.get_problem().measurements};
  if (pass.joined_zones.empty()) {
    LevelSolution own = solve_level(zone.level, feeder.corrections[child]);
    solution.buses = std::move(own.buses);
    solution.verdicts = std::move(own.verdicts);
    return solution;
  }
  for (const Index bus : pass.joined_zones[child].buses) solution.buses.push_back(feeder.buses[bus]);
  const auto first = feeder.verdicts.begin() + pass.joined_zones[child].first_measurement;
  solution.verdicts.assign(first, first + std::ssize(solution.measurements->items));
  return solution;
}

// A named element is more useful than a failed test.
void merge_suspicion(std::optional<Suspicion>& target, const std::optional<Suspicion>& suspicion) {
  if (suspicion && (!target || (suspicion->element_id && !target->element_id))) target = suspicion;
}

}  // namespace

FeederResult build_feeder_result(const FeederModel& model, const FeederPass& pass, const Correction& correction) {
  FeederResult result{.id = model.plan->id};
  for (const grid::ZonePlan& zone : model.plan->zones) result.zones.push_back({zone.id, ZoneStatus::kStale});

  const LevelSolution feeder = solve_level(pass.level, correction);
  const ChiSquare feeder_disagreement = compute_disagreement(pass.factor.get_rows(), correction.exact);
  const bool does_feeder_disagree = feeder_disagreement.exceeds(kSuspectSigmaCount);
  FeederEvidence evidence(model.layout);
  bool has_suspect_zone = false;
  for (std::size_t child = 0; child < pass.zones.size(); ++child) {
    const ZoneSolution solution = solve_zone(model, pass, feeder, child);
    ZoneResult& zone = result.zones[pass.zones[child]->zone_index] = build_zone_result(solution, model.options);
    double chi_square = 0;
    if (pass.joined_zones.empty()) {
      const ChiSquare disagreement =
          compute_disagreement(pass.zones[child]->factor.get_rows(), feeder.corrections[child].exact);
      if (disagreement.exceeds(kSuspectSigmaCount)) zone.suspicion = {SuspectReason::kBorderDisagreement};
      chi_square = disagreement.value;
    } else {
      chi_square = std::max(pass.disagreements[child].value, feeder_disagreement.value);
    }
    zone.border_disagreement_sigma = std::sqrt(limit_statistic(chi_square));

    evidence.add_zone(solution, model.layout.zones[pass.zones[child]->zone_index].vertices);
    has_suspect_zone = has_suspect_zone || zone.suspicion;
  }

  const bool is_unexplained =
      has_rejection_cluster(evidence) ||
      std::ranges::count(evidence.rejections, FaultCause::kUnclear, &FeederEvidence::Rejection::cause) > 0;
  // A wrong flow moves the voltages of the whole feeder, wherever the evidence for it is.
  std::optional<Suspicion> suspicion = find_wrong_energization(evidence);
  merge_suspicion(
      suspicion, find_wrong_tap(evidence, has_suspect_zone || does_feeder_disagree || correction.has_suspect_neighbor));
  merge_suspicion(suspicion, find_closed_switch(evidence));
  if (does_feeder_disagree) merge_suspicion(suspicion, find_open_tie(evidence, pass.factor));
  if (does_feeder_disagree || correction.has_suspect_neighbor)
    merge_suspicion(suspicion, Suspicion{SuspectReason::kBorderDisagreement});

  if (is_unexplained) {
    if (!suspicion || !suspicion->element_id)
      merge_suspicion(suspicion, find_model_error_by_trial(model, pass, evidence));
    merge_suspicion(suspicion, Suspicion{SuspectReason::kResiduals});
  }
  for (ZoneResult& zone : result.zones) {
    if (zone.status != ZoneStatus::kStale) merge_suspicion(zone.suspicion, suspicion);
  }
  return result;
}

}  // namespace gridse::estimation
