#include "estimation/feeder_step.h"

#include "estimation/level/down_pass.h"
#include "estimation/level/start_point.h"

namespace gridse::estimation {
namespace {

// A zone that disagrees by this much may hide a measurement above the rejection threshold.
constexpr double kJoinSigmaCount = 3.3;

void mark_feeder_border(const FeederModel& model, Problem& problem) {
  for (std::size_t bus = 0; bus < problem.bus_ids.size(); ++bus) {
    problem.is_border[bus] = model.layout.border_ids.contains(problem.bus_ids[bus]);
  }
  defer_measurements(problem);
}

Level stack_factors(const FeederModel& model, std::span<const std::shared_ptr<const ZonePass>> zones) {
  ProblemBuilder builder;
  for (const auto& zone : zones) builder.add_factor(zone->factor);
  Problem problem = builder.take_problem();
  join_child_voltages(problem);
  mark_feeder_border(model, problem);
  fit_voltages_to_readings(problem);
  return {std::move(problem), model.border_tree};
}

}  // namespace

JoinedProblem join_measurements(const FeederModel& model, std::span<const ZoneMeasurements> zones) {
  ProblemBuilder builder;
  JoinedProblem joined;
  Index measurement_count = 0;
  for (const auto [zone_index, measurements] : zones) {
    joined.zones.push_back(
        {builder.add_measurements(model.layout.zones[zone_index].bus_ids, *measurements), measurement_count});
    measurement_count += measurements->items.size();
  }
  joined.problem = builder.take_problem();
  for (std::size_t zone = 0; zone < zones.size(); ++zone) {
    const FeederLayout::Zone& layout = model.layout.zones[zones[zone].zone_index];
    for (std::size_t bus = 0; bus < layout.bus_ids.size(); ++bus) {
      joined.problem.voltages[joined.zones[zone].buses[bus]] = layout.nominal_voltages[bus];
      joined.problem.bus_fragments[joined.zones[zone].buses[bus]] = layout.bus_fragments[bus];
    }
  }
  mark_feeder_border(model, joined.problem);
  fit_voltages_to_readings(joined.problem);
  return joined;
}

FeederPass run_feeder_step(const FeederModel& model, std::vector<std::shared_ptr<const ZonePass>> zones) {
  FeederPass pass{.level = stack_factors(model, zones)};
  pass.zones = std::move(zones);
  bool is_consistent =
      estimate_level(pass.level, model.select_policy(RejectionPolicy::kCertain)) == Consistency::kConsistent;
  const Posterior posterior = Posterior::solve_locally(pass.level);
  std::vector<ChiSquare>& disagreements = pass.disagreements;
  std::vector<ZoneMeasurements> measurements;
  for (const auto& zone : pass.zones) {
    disagreements.push_back(posterior.compute_child_disagreement(disagreements.size()));
    measurements.push_back({zone->zone_index, &zone->level.get_problem().measurements});
    const bool is_final = zone->factor.bus_ids.empty();
    if (!is_final && (zone->consistency != Consistency::kConsistent || zone->level.has_unmeasured_injections()))
      is_consistent = false;
    if (model.options.reject_bad_data && disagreements.back().exceeds(kJoinSigmaCount)) is_consistent = false;
  }
  if (!is_consistent) {
    JoinedProblem joined = join_measurements(model, measurements);
    pass.level = Level(std::move(joined.problem), model.joined_tree);
    pass.joined_zones = std::move(joined.zones);
    estimate_level(pass.level, model.select_policy(RejectionPolicy::kMostLikely));
  }
  pass.factor = pass.level.build_factor();
  pass.factor.damped_rows = pass.level.compute_damped_rows();
  pass.factor.islands = model.layout.fragments;
  for (const auto& zone : pass.zones) {
    model.mark_phasors(zone->zone_index, zone->level.get_problem().measurements, pass.factor.islands);
  }
  return pass;
}

FeederPass repeat_feeder_step(const FeederPass& pass, const Correction& correction, double damping_scale) {
  const LevelSolution solution = solve_level(pass.level, correction);
  FeederPass next = pass;
  std::vector<const BorderFactor*> factors;
  for (std::size_t child = 0; child < solution.corrections.size(); ++child) {
    auto zone = std::make_shared<ZonePass>(*pass.zones[child]);
    zone->level.relinearize(extract_voltages(solve_level(zone->level, solution.corrections[child]).buses), {},
                            damping_scale);
    zone->factor = zone->level.build_factor();
    factors.push_back(&zone->factor);
    next.zones[child] = std::move(zone);
  }
  next.level.relinearize(extract_voltages(solution.buses), factors, damping_scale);
  next.factor = next.level.build_factor();
  next.factor.damped_rows = next.level.compute_damped_rows();
  next.factor.islands = pass.factor.islands;
  return next;
}

}  // namespace gridse::estimation
