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
  const grid::ZonePlan& plan = model.plan->zones[zone.zone_index];
  prefetch_arrays(zone.factor.rows, plan.buses);
  ZoneSolution solution{&plan, zone.readings, &zone.level.get_problem().measurements, zone.has_substitutes};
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

struct FailedTests {
  bool has_suspect_zone = false;
  bool does_feeder_disagree = false;
  bool has_suspect_neighbor = false;
};

// Returns what makes all zones of the feeder suspect.
std::optional<Suspicion> diagnose_feeder(const FeederModel& model, const FeederPass& pass,
                                         std::span<const ZoneSolution> solutions, FailedTests tests) {
  const auto [has_suspect_zone, does_feeder_disagree, has_suspect_neighbor] = tests;
  FeederEvidence evidence(model.layout);
  for (std::size_t child = 0; child < solutions.size(); ++child) {
    evidence.add_zone(solutions[child], model.layout.zones[pass.zones[child]->zone_index].vertices);
  }
  const bool is_unexplained =
      has_rejection_cluster(evidence) ||
      std::ranges::count(evidence.rejections, FaultCause::kUnclear, &FeederEvidence::Rejection::cause) > 0;
  // A wrong flow moves the voltages of the whole feeder, wherever the evidence for it is.
  std::optional<Suspicion> suspicion = find_wrong_energization(evidence);
  merge_suspicion(suspicion,
                  find_wrong_tap(evidence, has_suspect_zone || does_feeder_disagree || has_suspect_neighbor));
  merge_suspicion(suspicion, find_closed_switch(evidence));
  if (does_feeder_disagree) merge_suspicion(suspicion, find_open_tie(evidence, pass.factor));
  if (does_feeder_disagree || has_suspect_neighbor)
    merge_suspicion(suspicion, Suspicion{SuspectReason::kBorderDisagreement});

  if (is_unexplained) {
    if (!suspicion || !suspicion->element_id)
      merge_suspicion(suspicion, find_model_error_by_trial(model, pass, evidence));
    merge_suspicion(suspicion, Suspicion{SuspectReason::kResiduals});
  }
  return suspicion;
}

}  // namespace

FeederResult build_feeder_result(const FeederModel& model, const FeederPass& pass, const Correction& correction) {
  FeederResult result{.id = model.plan->id};
  result.zones.reserve(model.plan->zones.size());
  for (const grid::ZonePlan& zone : model.plan->zones) result.zones.push_back({zone.id, ZoneStatus::kStale});

  for (const auto& zone : pass.zones) prefetch_arrays(std::span(zone.get(), 1));
  const LevelSolution feeder = solve_level(*pass.level, correction);
  const ChiSquare feeder_disagreement = compute_disagreement(pass.factor.get_rows(), correction.exact);
  const bool does_feeder_disagree = feeder_disagreement.exceeds(kSuspectSigmaCount);
  std::vector<ZoneSolution> solutions;
  solutions.reserve(pass.zones.size());
  bool has_contradiction = false;
  bool has_suspect_zone = false;
  for (std::size_t child = 0; child < pass.zones.size(); ++child) {
    const ZoneSolution& solution = solutions.emplace_back(solve_zone(model, pass, feeder, child));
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

    has_contradiction = has_contradiction || pass.zones[child]->contradicts_switch_state ||
                        std::ranges::count(solution.verdicts, MeasurementState::kRejected, &Verdict::state) > 0;
    has_suspect_zone = has_suspect_zone || zone.suspicion;
  }

  if (!has_suspect_zone && !does_feeder_disagree && !correction.has_suspect_neighbor && !has_contradiction)
    return result;
  const std::optional<Suspicion> suspicion = diagnose_feeder(
      model, pass, solutions, {has_suspect_zone, does_feeder_disagree, correction.has_suspect_neighbor});
  for (ZoneResult& zone : result.zones) {
    if (zone.status != ZoneStatus::kStale) merge_suspicion(zone.suspicion, suspicion);
  }
  return result;
}

}  // namespace gridse::estimation
