#include "estimation/feeder_estimator.h"

#include <deque>

#include "common/input_error.h"
#include "estimation/feeder_layout.h"
#include "estimation/level/bad_data.h"
#include "estimation/level/down_pass.h"
#include "estimation/level/start_point.h"
#include "estimation/zone_model.h"
#include "estimation/zone_report.h"

namespace gridse::estimation {

struct ZonePass {
  std::vector<grid::Reading> readings;
  Level level;
  Consistency consistency = Consistency::kConsistent;
  BorderFactor factor;
};

struct FeederPass {
  std::vector<std::shared_ptr<const ZonePass>> zones;
  Level level;
  // The level's index of each bus of each present zone, if it holds the zones' measurements instead of their factors.
  std::vector<std::vector<Index>> joined_buses;
  std::vector<ChiSquare> joined_disagreements;
  BorderFactor factor;
};

namespace {

constexpr double kIslandTolerance = 1e-10;
// A zone that disagrees by this much may hide a measurement above the rejection threshold.
constexpr double kJoinSigmaCount = 3.3;

}  // namespace

struct FeederEstimator::Model {
  Model(std::shared_ptr<const grid::FeederPlan> feeder_plan, const EstimatorOptions& estimator_options)
      : plan(std::move(feeder_plan)), options(estimator_options), layout(*plan), zone_trees(plan->zones.size()) {
    for (const grid::ZonePlan& zone : plan->zones) {
      zones.emplace_back(zone);
      first_sensors.push_back(first_sensors.back() + zone.sensors.size());
    }
  }

  [[nodiscard]] RejectionPolicy select_policy(RejectionPolicy policy) const {
    return options.reject_bad_data ? policy : RejectionPolicy::kNone;
  }

  void mark_phasors(Index zone, const MeasurementSet& measurements, std::vector<IslandFragment>& fragments) const {
    for (const Measurement& item : measurements.items) {
      if (item.kind == MeasurementKind::kAngle && item.state <= MeasurementState::kDeferred) {
        fragments[layout.zones[zone].bus_fragments[measurements.get_bus(item)]].has_phasor = true;
      }
    }
  }

  void mark_feeder_border(Problem& problem) const {
    for (std::size_t bus = 0; bus < problem.bus_ids.size(); ++bus) {
      problem.is_border[bus] = layout.border_ids.contains(problem.bus_ids[bus]);
    }
    defer_measurements(problem);
  }

  std::shared_ptr<const grid::FeederPlan> plan;
  EstimatorOptions options;
  FeederLayout layout;
  std::vector<ZoneModel> zones;
  std::vector<std::size_t> first_sensors{0};
  std::deque<EliminationTreeCache> zone_trees;
  EliminationTreeCache factor_tree;
  EliminationTreeCache joined_tree;
};

FeederEstimator::FeederEstimator(std::shared_ptr<const grid::FeederPlan> plan, const EstimatorOptions& options)
    : model_(std::make_shared<Model>(std::move(plan), options)) {}

const grid::FeederPlan& FeederEstimator::get_plan() const { return *model_->plan; }

std::size_t FeederEstimator::get_sensor_count() const { return model_->first_sensors.back(); }

const BorderFactor& get_border_factor(const FeederPass& pass) { return pass.factor; }

std::shared_ptr<const ZonePass> FeederEstimator::estimate_zone(Index zone_index,
                                                               std::span<const grid::Reading> feeder_readings) const {
  const grid::ZonePlan& plan = model_->plan->zones[zone_index];
  const FeederLayout::Zone& layout = model_->layout.zones[zone_index];
  const auto readings = feeder_readings.subspan(model_->first_sensors[zone_index], plan.sensors.size());
  Problem problem{.bus_ids = layout.bus_ids,
                  .is_border = std::vector<bool>(plan.buses.size()),
                  .voltages = layout.nominal_voltages,
                  .measurements = model_->zones[zone_index].build_measurements(readings, model_->options)};
  const auto is_shared = [](const grid::PlanBus& bus) {
    return bus.is_energized && bus.scope != grid::BusScope::kZone;
  };
  const bool is_island = std::ranges::none_of(plan.buses, is_shared);
  if (is_island) {
    std::vector<IslandFragment> fragments = model_->layout.fragments;
    model_->mark_phasors(zone_index, problem.measurements, fragments);
    for (Index bus = 0; bus < plan.buses.size(); ++bus) {
      if (plan.buses[bus].is_angle_reference && !fragments[layout.bus_fragments[bus]].has_phasor) {
        add_reference_angle(problem, bus);
      }
    }
  } else {
    for (Index bus = 0; bus < plan.buses.size(); ++bus) {
      problem.is_border[bus] = is_shared(plan.buses[bus]) || plan.buses[bus].is_angle_reference;
    }
  }
  defer_measurements(problem);
  fit_voltages_to_readings(problem);

  auto pass = std::make_shared<ZonePass>(
      ZonePass{{readings.begin(), readings.end()}, Level(std::move(problem), model_->zone_trees[zone_index])});
  pass->consistency = estimate_level(
      pass->level, model_->select_policy(is_island ? RejectionPolicy::kMostLikely : RejectionPolicy::kCertain));
  if (is_island) {
    pass->level.converge_to_optimum(kIslandTolerance);
    pass->level.eliminate_undamped();
  }
  pass->factor = pass->level.build_factor();
  return pass;
}

std::shared_ptr<const FeederPass> FeederEstimator::combine_zones(
    std::vector<std::shared_ptr<const ZonePass>> zones) const {
  ProblemBuilder builder;
  bool is_consistent = true;
  std::vector<IslandFragment> fragments = model_->layout.fragments;
  for (Index zone = 0; zone < zones.size(); ++zone) {
    if (!zones[zone]) continue;
    builder.add_factor(zones[zone]->factor);
    is_consistent = is_consistent && zones[zone]->consistency == Consistency::kConsistent;
    model_->mark_phasors(zone, zones[zone]->level.get_problem().measurements, fragments);
  }
  Problem problem = builder.take_problem();
  model_->mark_feeder_border(problem);
  join_child_voltages(problem);
  fit_voltages_to_readings(problem);
  auto pass =
      std::make_shared<FeederPass>(FeederPass{std::move(zones), Level(std::move(problem), model_->factor_tree)});
  is_consistent =
      estimate_level(pass->level, model_->select_policy(RejectionPolicy::kCertain)) == Consistency::kConsistent &&
      is_consistent;
  const Posterior posterior = Posterior::solve_locally(pass->level);
  for (std::size_t child = 0; child < pass->level.get_problem().children.size(); ++child) {
    pass->joined_disagreements.push_back(posterior.compute_child_disagreement(child));
    if (model_->options.reject_bad_data && pass->joined_disagreements.back().exceeds(kJoinSigmaCount))
      is_consistent = false;
  }
  if (!is_consistent && !pass->level.get_problem().bus_ids.empty()) {
    ProblemBuilder joiner;
    for (const auto& zone : pass->zones) {
      if (zone)
        pass->joined_buses.push_back(
            joiner.add_measurements(zone->level.get_problem().bus_ids, zone->level.get_problem().measurements));
    }
    Problem joined = joiner.take_problem();
    auto buses = pass->joined_buses.begin();
    for (Index zone = 0; zone < pass->zones.size(); ++zone) {
      if (!pass->zones[zone]) continue;
      for (std::size_t bus = 0; bus < buses->size(); ++bus)
        joined.voltages[(*buses)[bus]] = model_->layout.zones[zone].nominal_voltages[bus];
      ++buses;
    }
    model_->mark_feeder_border(joined);
    fit_voltages_to_readings(joined);
    pass->level = Level(std::move(joined), model_->joined_tree);
    estimate_level(pass->level, model_->select_policy(RejectionPolicy::kMostLikely));
  }
  pass->factor = pass->level.build_factor();
  pass->factor.islands = std::move(fragments);
  return pass;
}

FeederResult FeederEstimator::apply_correction(const FeederPass& pass, const Correction& correction) const {
  if (correction.buses.size() != pass.factor.bus_ids.size() ||
      correction.verdicts.size() != pass.factor.deferred.items.size()) {
    throw InputError("the correction for feeder {} does not match its factor", model_->plan->id);
  }
  const LevelSolution feeder = solve_level(pass.level, correction);
  FeederResult result{.id = model_->plan->id};
  std::size_t child = 0;
  auto verdicts = feeder.verdicts.begin();
  for (Index index = 0; index < pass.zones.size(); ++index) {
    const grid::ZonePlan& plan = model_->plan->zones[index];
    if (!pass.zones[index]) {
      result.zones.push_back({.id = plan.id, .status = ZoneStatus::kStale});
      continue;
    }
    const ZonePass& zone = *pass.zones[index];
    ZoneSolution solution{&plan, zone.readings, &zone.level.get_problem().measurements};
    ChiSquare disagreement;
    if (pass.joined_buses.empty()) {
      LevelSolution own = solve_level(zone.level, feeder.corrections[child]);
      solution.buses = std::move(own.buses);
      solution.verdicts = std::move(own.verdicts);
      disagreement = compute_disagreement(zone.factor, feeder.corrections[child]);
    } else {
      for (const Index bus : pass.joined_buses[child]) solution.buses.push_back(feeder.buses[bus]);
      solution.verdicts.assign(verdicts, verdicts + std::ssize(solution.measurements->items));
      verdicts += std::ssize(solution.verdicts);
      disagreement = compute_disagreement(pass.factor, correction);
    }
    ZoneResult& entry = result.zones.emplace_back(build_zone_result(solution, model_->options));
    entry.border_disagreement_sigma = std::sqrt(limit_statistic(disagreement.value));
    if (disagreement.exceeds(kSuspectSigmaCount)) entry.suspicion = {SuspectReason::kBorderDisagreement};
    ++child;
  }
  return result;
}

std::shared_ptr<const FeederPass> FeederEstimator::repeat_pass(const FeederPass& pass,
                                                               const Correction& correction) const {
  const LevelSolution feeder = solve_level(pass.level, correction);
  auto next = std::make_shared<FeederPass>(pass);
  std::vector<const BorderFactor*> factors;
  for (auto& zone : next->zones) {
    if (!zone || !pass.joined_buses.empty()) continue;
    auto moved = std::make_shared<ZonePass>(*zone);
    moved->level.relinearize(solve_level(zone->level, feeder.corrections[factors.size()]).buses, {});
    moved->factor = moved->level.build_factor();
    factors.push_back(&moved->factor);
    zone = std::move(moved);
  }
  next->level.relinearize(feeder.buses, factors);
  next->factor = next->level.build_factor();
  next->factor.islands = pass.factor.islands;
  return next;
}

}  // namespace gridse::estimation
