#include "estimation/feeder_estimator.h"

#include <utility>

#include "common/input_error.h"
#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/border_observations.h"
#include "estimation/hypotheses/flow_faults.h"
#include "estimation/hypotheses/mixture.h"
#include "estimation/hypotheses/outages.h"
#include "estimation/hypotheses/table_builder.h"
#include "estimation/hypotheses/tie_modes.h"
#include "estimation/level/frame_alignment.h"
#include "estimation/level/level.h"
#include "estimation/report/alternatives.h"
#include "estimation/report/diagnosis.h"
#include "estimation/report/disagreement.h"
#include "estimation/report/energization.h"
#include "estimation/report/metered_currents.h"
#include "estimation/report/metered_overloads.h"
#include "estimation/report/phase_labels.h"
#include "estimation/report/rejected_states.h"
#include "estimation/report/row_weights.h"
#include "estimation/report/unbalance.h"
#include "estimation/report/zero_sections.h"
#include "estimation/rows/held_voltages.h"
#include "estimation/rows/load_prior.h"
#include "estimation/rows/start_point.h"
#include "estimation/rows/zone_problems.h"

namespace gridse::estimation {

struct FeederPass {
  std::vector<grid::Reading> readings;
  // Of the zones that are not stale.
  std::vector<Index> zone_indices;
  // The zones that are left out like stale ones, because their rows have no finite solution.
  std::vector<Index> diverged_zone_indices;
  std::vector<Level> zones;
  // Empty, or for each zone a factor that defers all its rows.
  std::vector<BorderFactor> stacked_zones;
  std::optional<Level> level;
  double largest_step = 0;
  std::optional<Weighing> weighing;  // unless the way down must observe the borders
  AlternativeCurrents alternative_currents;
};

namespace {

// Each flow that a feeder defers adds two variables to its dense factor (journal/network-shapes.md).
constexpr std::size_t kDeferredFlowLimit = 16;
// The tolerances of a zone's branches are relative to its currents, which a load factor scales.
constexpr double kLinearFactorStep = 0.5;
// Only a phasor shows a feeder the angles between its phases. If those turn by t, the couplings have an error of about
// 0.15 t^2, which this keeps below 1e-5 pu.
constexpr double kLinearPhaseStep = 0.008;

// Returns how far the voltages of a child are from its linearization point, apart from a common factor.
double compute_distortion(const Problem& problem, const Child& child) {
  boost::container::small_vector<Complex, 4> first_ratios(child.factor->fragments.size());
  double largest_square = 0;
  for (std::size_t position = 0; position < child.factor->column_count; ++position) {
    const Variable& variable = child.factor->variables[position];
    if (variable.kind == VariableKind::kLoadFactor &&
        compute_magnitude(problem.values[child.variables[position]] - child.factor->values[position]) >
            kLinearFactorStep)
      return kInfinity;
    if (!variable.is_voltage()) continue;
    const Complex ratio = problem.values[child.variables[position]] / child.factor->values[position];
    if (first_ratios[variable.fragment] == Complex()) first_ratios[variable.fragment] = ratio;
    largest_square = std::max(largest_square, compute_squared_magnitude(ratio - first_ratios[variable.fragment]));
  }
  return std::sqrt(largest_square);
}

Problem solve_borders(const FeederPass& pass, PartitionCache& cache) {
  std::vector<const BorderFactor*> factors;
  factors.reserve(pass.zones.size());
  for (const Level& zone : pass.zones)
    factors.push_back(has_stacked_rows(pass) ? &pass.stacked_zones[factors.size()] : &zone.get_factor());
  Problem problem = stack_factors(factors);
  run_sweeps(problem, cache.get_partition(problem, Scope::kLocal));
  return problem;
}

// Any other factor would overflow the arithmetic of the level above, and so reach the whole network.
bool is_representable(const BorderFactor& factor) {
  constexpr double kLimit = 1e20;
  const auto is_bounded = [](double value) { return std::abs(value) < kLimit; };
  const auto is_bounded_pair = [&](Complex value) { return is_bounded(compute_squared_magnitude(value)); };
  const auto is_valid_row = [&](const Row& row) {
    return is_bounded_pair(to_complex(row.value)) && is_bounded_pair(to_complex(row.fallback)) &&
           is_bounded(sum_entries(row.fault_variance)) && row.variance[0] > 0 && row.variance[1] > 0 &&
           (row.is_observation() || is_bounded(sum_entries(row.total_variance)));
  };
  return std::ranges::all_of(factor.matrix, is_bounded) && std::ranges::all_of(factor.values, is_bounded_pair) &&
         std::ranges::all_of(factor.terms, is_bounded_pair, &Term::coefficient) &&
         std::ranges::all_of(factor.rows, is_valid_row);
}

// Plain least squares has no priors, and the calibration fixes values that a table would not know. A table is larger
// than all else in a pass, so the way down builds it again if it needs one.
std::optional<HypothesisTable> build_table(const FeederModel& model, const FeederPass& pass) {
  if (pass.zones.empty()) return std::nullopt;
  const PassSettings& settings = pass.zones[0].get_problem().settings;
  if (settings.is_plain || settings.trusts_pseudo_values) return std::nullopt;
  std::vector<const Problem*> problems(model.circuits.size());
  for (std::size_t child = 0; child < pass.zones.size(); ++child)
    problems[pass.zone_indices[child]] = &pass.zones[child].get_problem();
  return build_table(model, problems, pass.readings, settings.tolerances);
}

// A factor holds only near its linearization point. A zone in a heavily loaded mesh may not have found that by itself.
void combine_zones(const FeederModel& model, FeederPass& pass, bool must_stack_rows) {
  Problem problem = solve_borders(pass, model.feeder_partitions);
  const bool measures_phase_angles =
      model.is_per_phase() && std::ranges::any_of(problem.fragments, &Fragment::has_phasor);
  const auto is_distant = [&](const Child& child) {
    return compute_distortion(problem, child) > (measures_phase_angles ? kLinearPhaseStep : kLinearStep);
  };
  if (must_stack_rows || std::ranges::any_of(problem.children, is_distant)) {
    for (const Level& zone : pass.zones) pass.stacked_zones.push_back(defer_all_rows(zone.get_problem()));
    problem = solve_borders(pass, model.feeder_partitions);
  }
  if (!problem.settings.is_plain) add_metered_head_power({&model, pass.zone_indices, pass.zones}, problem);
  std::vector<TieSide> tie_sides;
  if (std::optional<HypothesisTable> table = build_table(model, pass)) {
    const Selection selection = table->explain_readings();
    describe_supply(model, *table, selection.explanation, problem);
    tie_sides = describe_ties(model, *table, selection.explanation);
    pass.alternative_currents = describe_flow_faults(model, *table, selection, problem);
    pass.weighing = weigh_without_borders(model, *table, selection);
  }
  pass.level = reduce_problem(std::move(problem), model.feeder_partitions, kDeferredFlowLimit);
  pass.level->set_tie_sides(std::move(tie_sides));
  if (is_representable(pass.level->get_factor())) return;
  std::ranges::copy(std::exchange(pass.zone_indices, {}), std::back_inserter(pass.diverged_zone_indices));
  pass.weighing.reset();
  pass.zones.clear();
  pass.stacked_zones.clear();
  pass.level = reduce_problem(solve_borders(pass, model.feeder_partitions), model.feeder_partitions);
}

double compute_linearization_distance(const BorderFactor& factor, const LinearSolution& columns) {
  double square_sum = 0;
  double voltage_count = 0;
  for (std::size_t position = 0; position < factor.column_count; ++position) {
    if (!factor.variables[position].is_voltage()) continue;
    square_sum += compute_squared_magnitude(get_step(columns.steps, position) / factor.values[position]);
    ++voltage_count;
  }
  return std::sqrt(square_sum / std::max(voltage_count, 1.0));
}

// Returns the disagreement and the linearization distance of `factor`.
std::pair<double, double> compute_deviation(const BorderFactor& factor, const LinearSolution& columns) {
  return {compute_disagreement(factor.get_matrix(), columns), compute_linearization_distance(factor, columns)};
}

std::vector<ZoneSolution> solve_zones(const FeederModel& model, const FeederPass& pass, const Correction& correction) {
  if (!correction.matches_factor(get_border_factor(pass))) {
    throw InputError("the correction for feeder {} does not match its factor", model.plan->id);
  }
  prefetch_queue.clear();
  pass.level->prefetch_data(Prefetch::kNow);
  if (!pass.zones.empty()) pass.zones.front().prefetch_data(Prefetch::kQueued);
  LevelSolution feeder = pass.level->solve(correction);
  // Zones whose rows are stacked have no factor of their own, so all get the values of the feeder's.
  const auto feeder_deviation =
      has_stacked_rows(pass) ? compute_deviation(get_border_factor(pass), correction.columns) : std::pair(0.0, 0.0);
  std::vector<ZoneSolution> solutions;
  solutions.reserve(pass.zones.size());
  for (std::size_t child = 0; child < pass.zones.size(); ++child) {
    const Index zone = pass.zone_indices[child];
    if (child == 0) pass.zones[child].prefetch_data(Prefetch::kNow);
    prefetch_queue.clear();
    if (child + 1 < pass.zones.size()) {
      pass.zones[child + 1].prefetch_data(Prefetch::kQueued);
    } else {
      model.prefetch_sources(Prefetch::kQueued);
      prefetch_arrays(Prefetch::kQueued, pass.readings);
      model.queue_elements();
    }
    Correction own = feeder.take_correction(pass.level->get_problem(), child);
    const auto [disagreement, linearization_distance] =
        has_stacked_rows(pass) ? feeder_deviation : compute_deviation(pass.zones[child].get_factor(), own.columns);
    LevelSolution solution = has_stacked_rows(pass) ? LevelSolution{{own.variables.begin(), own.variables.end()},
                                                                    {own.verdicts.begin(), own.verdicts.end()}}
                                                    : pass.zones[child].solve(own);
    const std::size_t row_count = model.circuits[zone].rows.size();
    const std::span rows(pass.zones[child].get_problem().rows);
    std::vector<Verdict> factor_verdicts(solution.verdicts.data() + row_count, solution.verdicts.data() + rows.size());
    solution.verdicts.resize(row_count);
    solutions.push_back({zone, &model.plan->zones[zone], &model.circuits[zone],
                         model.select_readings(pass.readings, zone), std::move(solution.variables),
                         std::move(solution.verdicts), disagreement, linearization_distance, rows.first(row_count),
                         rows.subspan(row_count), std::move(factor_verdicts)});
  }
  return solutions;
}

Mixture mix_hypotheses(const FeederModel& model, const FeederPass& pass, std::span<const ZoneSolution> zones,
                       const Correction& correction) {
  const bool covers_outages = pass.level->get_problem().settings.covers_voltage_faults;
  if (pass.weighing && is_confirmed_by_borders(model, *pass.weighing, zones, correction))
    return compute_mixture(model, *pass.weighing, pass.readings, zones, correction, covers_outages);
  std::optional<HypothesisTable> table = build_table(model, pass);
  if (!table) return {};
  return compute_mixture(model, weigh_with_borders(model, *table, zones, correction), pass.readings, zones, correction,
                         covers_outages);
}

// `suspicion` is that of the feeder's first zone.
void add_feeder_evidence(const FeederModel& model, std::span<const ZoneSolution> solutions,
                         const std::optional<Suspicion>& suspicion, Evidence& evidence) {
  if (!suspicion) add_factor_evidence(solutions, evidence);
  evidence.count_feeder(suspicion == Suspicion{SuspectReason::kResiduals});
  // An open conductor defeats the linearization.
  if (model.is_per_phase() && suspicion == Suspicion{SuspectReason::kLinearization})
    evidence.discount_distorted_feeders();
}

}  // namespace

FeederEstimator::FeederEstimator(std::shared_ptr<const grid::FeederPlan> plan, const EstimatorOptions& options)
    : model_(std::make_shared<FeederModel>(std::move(plan))),
      is_plain_(!options.reject_bad_data),
      reports_weights_(options.report_weights),
      trusts_pseudo_values_(options.trust_pseudo_values),
      covers_voltage_faults_(options.cover_voltage_faults) {}

const grid::FeederPlan& FeederEstimator::get_plan() const { return *model_->plan; }

std::size_t FeederEstimator::get_sensor_count() const { return model_->first_sensors.back(); }

std::shared_ptr<const FeederPass> FeederEstimator::estimate_zones(std::span<const grid::Reading> readings,
                                                                  const grid::Tolerances& tolerances,
                                                                  std::span<const Id> stale_zone_ids,
                                                                  const ZoneCallback& before_zone) const {
  prefetch_queue.clear();
  model_->prefetch_sources(Prefetch::kNow);
  for (const Circuit& circuit : model_->circuits) prefetch_arrays(Prefetch::kNow, circuit.terms);
  for (PartitionCache& cache : model_->zone_partitions) cache.queue_partitions();
  model_->feeder_partitions.queue_partitions();
  model_->queue_elements();
  const auto pass = std::make_shared<FeederPass>();
  pass->readings.assign(readings.begin(), readings.end());
  for (Index zone = 0; zone < get_plan().zones.size(); ++zone) {
    if (std::ranges::count(stale_zone_ids, get_plan().zones[zone].id) == 0) {
      pass->zone_indices.push_back(zone);
    } else {
      std::fill_n(pass->readings.data() + model_->first_sensors[zone], get_plan().zones[zone].sensors.size(),
                  grid::Reading());
    }
  }
  PassSettings settings{.tolerances = tolerances,
                        .is_plain = is_plain_,
                        .trusts_pseudo_values = trusts_pseudo_values_,
                        .covers_voltage_faults = covers_voltage_faults_};
  if (settings.is_plain) settings.tolerances.values.fill(0);
  std::vector<Problem> problems = build_zone_problems(model_, pass->readings, settings);
  add_border_evidence(*model_, pass->readings, problems);
  set_start_point(*model_, problems);
  add_held_voltage_drift(*model_, pass->readings, problems);
  if (!trusts_pseudo_values_) add_load_factors(*model_, problems);
  pass->zones.reserve(problems.size());
  for (const Index zone : pass->zone_indices) {
    if (before_zone && !before_zone(get_plan().zones[zone].id)) return nullptr;
    PartitionCache& cache = model_->zone_partitions[zone];
    run_sweeps(problems[zone], cache.get_partition(problems[zone], Scope::kLocal));
    pass->zones.push_back(reduce_problem(std::move(problems[zone]), cache));
  }
  if (before_zone && !before_zone(std::nullopt)) return nullptr;
  combine_zones(*model_, *pass, false);
  return pass;
}

std::shared_ptr<const FeederPass> FeederEstimator::repeat_pass(const FeederPass& pass,
                                                               const Correction& correction) const {
  const auto next =
      std::make_shared<FeederPass>(FeederPass{pass.readings, pass.zone_indices, pass.diverged_zone_indices});
  for (const ZoneSolution& solution : solve_zones(*model_, pass, correction)) {
    Problem problem = pass.zones[next->zones.size()].get_problem();
    problem.settings.is_repetition = true;
    for (std::size_t index = 0; const VariableSolution& variable : solution.variables) {
      if (problem.variables[index].is_voltage())
        next->largest_step = std::max(next->largest_step, compute_magnitude(variable.value - problem.values[index]));
      problem.values[index++] = variable.value;
    }
    next->zones.push_back(reduce_problem(std::move(problem), model_->zone_partitions[solution.zone]));
  }
  combine_zones(*model_, *next, has_stacked_rows(pass));
  return next;
}

FeederResult FeederEstimator::apply_correction(const FeederPass& pass, const Correction& correction) const {
  std::vector<ZoneSolution> solutions = solve_zones(*model_, pass, correction);
  const PassSettings& settings = pass.level->get_problem().settings;
  const auto suspicions = diagnose_feeder(model_->tree, solutions, settings,
                                          check_energization(*model_, solutions, correction.loaded_open_branch_ids));
  const Alternatives alternatives =
      settings.is_plain ? Alternatives()
                        : find_alternatives(*model_, solutions, !correction.loaded_open_branch_ids.empty());
  const Mixture mixture = mix_hypotheses(*model_, pass, solutions, correction);
  if (!settings.is_plain) {
    limit_current_sigmas(model_->tree, alternatives, settings.tolerances[grid::Tolerance::kSensorFault], solutions);
    limit_overload_sigmas({model_.get(), pass.zone_indices, pass.zones}, alternatives, solutions);
  }
  const bool is_unbalanced = std::ranges::any_of(solutions, shows_unbalance);
  const bool has_joint = mixture.has_probable_joint();
  FeederResult result{.id = get_plan().id, .unproven_sensor_ids = alternatives.unproven_sensor_ids};
  auto* const row_weights = reports_weights_ ? &result.row_weights : nullptr;
  result.zones.reserve(get_plan().zones.size());
  for (const grid::ZonePlan& zone : get_plan().zones) result.zones.push_back({zone.id, ZoneStatus::kStale});
  for (const Index zone : pass.diverged_zone_indices)
    result.zones[zone] = build_diverged_result(get_plan().zones[zone]);
  for (std::size_t child = 0; ZoneSolution & solution : solutions) {
    const Problem& problem = pass.zones[child].get_problem();
    const bool is_covered = cover_alternatives(model_->tree, alternatives, solution, row_weights);
    cover_flow_faults(*model_, pass.alternative_currents, solution);
    widen_sigmas(model_->tree, mixture, solution, row_weights);
    ZoneResult& zone = result.zones[solution.zone] = build_zone_result(solution, problem.settings);
    zone.loading_bound = model_->loading_bounds[solution.zone].compute_bound(
        zone.buses, [&](Index variable) { return solution.variables[variable].value; });
    zone.suspicion = suspicions[child++];
    if (!zone.suspicion && alternatives.has_contradicted_supply) zone.suspicion = {SuspectReason::kBorderDisagreement};
    if (!zone.suspicion && !is_covered) zone.suspicion = {SuspectReason::kResiduals};
    if (!zone.suspicion) zone.rejected_states = find_rejected_states(model_->tree, solutions, solution);
    report_causes(mixture, solution.zone, zone);
    if (model_->is_per_phase()) report_phase_labels(solution, zone);
    add_evidence(solution, problem.settings, zone.suspicion || has_joint, result.evidence);
    if (!zone.suspicion && is_unbalanced) zone.suspicion = {SuspectReason::kUnbalance};
    if (reports_weights_) append_row_weights(solution, result.row_weights);
  }
  list_zero_sensors(*model_, pass.readings, result.zones);
  if (!solutions.empty()) add_feeder_evidence(*model_, solutions, suspicions[0], result.evidence);
  if (has_joint) result.evidence.discount_distorted_feeders();
  return result;
}

const BorderFactor& get_border_factor(const FeederPass& pass) { return pass.level->get_factor(); }

bool has_stacked_rows(const FeederPass& pass) { return !pass.stacked_zones.empty(); }

double get_largest_step(const FeederPass& pass) { return pass.largest_step; }

}  // namespace gridse::estimation
