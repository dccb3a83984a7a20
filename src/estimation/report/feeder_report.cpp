#include "estimation/report/feeder_report.h"

#include "estimation/level/down_pass.h"
#include "estimation/report/topology_diagnosis.h"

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
  const ChiSquare feeder_disagreement = compute_disagreement(pass.factor, correction);
  const bool does_feeder_disagree = feeder_disagreement.exceeds(kSuspectSigmaCount);
  // A wrong flow moves the voltages of the whole feeder, wherever the evidence for it is.
  std::optional<Suspicion> feeder_suspicion;
  if (does_feeder_disagree) feeder_suspicion = {SuspectReason::kBorderDisagreement};
  for (std::size_t child = 0; child < pass.zones.size(); ++child) {
    const ZoneSolution solution = solve_zone(model, pass, feeder, child);
    ZoneResult& zone = result.zones[pass.zones[child]->zone_index] = build_zone_result(solution, model.options);
    double chi_square = 0;
    if (pass.joined_zones.empty()) {
      const ChiSquare disagreement = compute_disagreement(pass.zones[child]->factor, feeder.corrections[child]);
      if (disagreement.exceeds(kSuspectSigmaCount)) zone.suspicion = {SuspectReason::kBorderDisagreement};
      chi_square = disagreement.value;
    } else {
      chi_square = std::max(pass.joined_zones[child].disagreement.value, feeder_disagreement.value);
    }
    zone.border_disagreement_sigma = std::sqrt(limit_statistic(chi_square));

    if (std::ranges::count(solution.verdicts, FaultCause::kUnclear, &Verdict::cause) > 0) {
      merge_suspicion(feeder_suspicion, Suspicion{SuspectReason::kResiduals});
    }
    merge_suspicion(feeder_suspicion, find_closed_switch(solution));
    if (does_feeder_disagree) merge_suspicion(feeder_suspicion, find_open_tie(solution, pass.factor));
    merge_suspicion(zone.suspicion, find_wrong_energization(solution));
    merge_suspicion(zone.suspicion, find_wrong_tap(solution, zone));
  }
  for (ZoneResult& zone : result.zones) {
    if (zone.status == ZoneStatus::kFresh) merge_suspicion(zone.suspicion, feeder_suspicion);
  }
  return result;
}

}  // namespace gridse::estimation
