#include "estimation/substation_solver.h"

#include <map>
#include <ranges>
#include <unordered_map>
#include <unordered_set>

#include "common/disjoint_sets.h"
#include "estimation/level/bad_data.h"
#include "estimation/level/down_pass.h"
#include "estimation/level/gross_error_model.h"
#include "estimation/level/group_start.h"
#include "estimation/level/start_point.h"

namespace gridse::estimation {
namespace {

// Stricter than kSuspectSigmaCount, because one busbar makes a whole substation suspect.
constexpr double kSpreadSigmaCount = 5.5;
constexpr double kSmallestRatioError = 0.002;
// Its square is far below the error that the zones' linearization leaves.
constexpr double kFinalStepLimit = 1e-3;
constexpr double kPreciseVoltageError = 1.5e-3;
constexpr RefinementOptions kBorderRefinement{.tolerance = 1e-5, .iteration_limit = 12};

// Joins the fragments that closed branches connect. The result keeps the owned buses that are in `border_ids`, and the
// overlap buses that no factor owns.
std::vector<IslandFragment> join_fragments(std::span<const BorderFactor* const> factors,
                                           const std::unordered_set<Id>& border_ids) {
  std::vector<const IslandFragment*> fragments;
  std::unordered_map<Id, std::size_t> owners;
  for (const BorderFactor* factor : factors) {
    for (const IslandFragment& fragment : factor->islands) {
      for (const Id bus : fragment.owned_border_buses) owners[bus] = fragments.size();
      fragments.push_back(&fragment);
    }
  }
  DisjointSets sets(fragments.size());
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    for (const Id bus : fragments[index]->overlap_buses) {
      if (const auto owner = owners.find(bus); owner != owners.end()) sets.merge_sets(index, owner->second);
    }
  }
  std::map<std::size_t, IslandFragment> joined;
  for (std::size_t index = 0; const IslandFragment* fragment : fragments) {
    IslandFragment& target = joined[sets.find_root(index++)];
    std::ranges::copy_if(fragment->owned_border_buses, std::back_inserter(target.owned_border_buses),
                         [&](Id bus) { return border_ids.contains(bus); });
    std::ranges::copy_if(fragment->overlap_buses, std::back_inserter(target.overlap_buses),
                         [&](Id bus) { return !owners.contains(bus); });
    if (fragment->reference_bus) target.reference_bus = fragment->reference_bus;
    target.has_phasor |= fragment->has_phasor;
  }
  const auto values = joined | std::views::values;
  return {values.begin(), values.end()};
}

// Returns the reference buses of the islands without a phasor. Fragments that end at a missing feeder may be joined
// through it, so they count as one island: its angles are never published in two frames.
std::unordered_set<Id> find_reference_buses(std::span<const BorderFactor* const> factors) {
  const std::vector<IslandFragment> fragments = join_fragments(factors, {});
  const bool has_phasor_at_missing_feeder = std::ranges::any_of(
      fragments, [](const IslandFragment& fragment) { return fragment.has_phasor && !fragment.overlap_buses.empty(); });
  std::unordered_set<Id> references;
  for (const IslandFragment& fragment : fragments) {
    const bool has_phasor = fragment.overlap_buses.empty() ? fragment.has_phasor : has_phasor_at_missing_feeder;
    if (fragment.reference_bus && !has_phasor) references.insert(*fragment.reference_bus);
  }
  return references;
}

// Whether a rejection points to the model: an injection's error that no sensor fault explains, or a flow's error that a
// wrong tap would drive through its branch, which is a voltage in phase with the bus's.
bool indicates_model_error(const Problem& problem, const Measurement& item) {
  if (item.state != MeasurementState::kRejected || item.kind != MeasurementKind::kPower) return false;
  const auto terms = problem.measurements.get_terms(item);
  const Complex error = compute_residual(item, terms, problem.voltages);
  if (item.path_impedance > 0) return is_unexplained_error(item, error);
  const Complex voltage = std::conj(error) / terms[0].admittance;
  return std::abs(voltage.real()) > std::max(kSmallestRatioError, 3 * std::abs(voltage.imag()));
}

// `corrections` has one entry per child.
std::vector<bool> find_suspect_buses(const Problem& problem, std::span<const Correction> corrections) {
  std::vector<bool> is_suspect(problem.bus_ids.size());
  for (const Measurement& item : problem.measurements.items) {
    if (item.cause == FaultCause::kClosedSwitch) is_suspect[item.bus] = true;
  }
  for (std::size_t index = 0; index < corrections.size(); ++index) {
    const ChildFactor& child = problem.children[index];
    const bool has_model_error = std::ranges::any_of(
        std::span(problem.measurements.items).subspan(child.first_measurement, child.factor->deferred.items.size()),
        [&](const Measurement& item) { return indicates_model_error(problem, item); });
    if (has_model_error || child.factor->has_model_error || child.weight < 1 ||
        compute_disagreement(child.factor->get_rows(), corrections[index].exact).exceeds(kSpreadSigmaCount)) {
      for (const Index bus : child.buses) is_suspect[bus] = true;
    }
    for (std::size_t position = 0; position < child.factor->is_bus_suspect.size(); ++position) {
      if (child.factor->is_bus_suspect[position]) is_suspect[child.buses[position]] = true;
    }
    for (std::size_t position = 0; position < corrections[index].buses.size(); ++position) {
      if (corrections[index].buses[position].is_suspect) is_suspect[child.buses[position]] = true;
    }
  }
  return is_suspect;
}

std::vector<Correction> mark_suspects(const Problem& problem, std::vector<Correction> corrections) {
  std::vector<bool> is_suspect = find_suspect_buses(problem, corrections);
  for (std::size_t index = 0; index < corrections.size(); ++index) {
    for (auto bus = problem.children[index].buses.begin(); BusSolution & solution : corrections[index].buses) {
      solution.is_suspect = is_suspect[*bus++];
    }
  }
  // A busbar alone joins feeders that hardly affect each other. A tie or a feeder's head joins two buses.
  const auto is_adjacent = [&](const ChildFactor& child) {
    return std::ranges::count_if(child.buses, [&](Index bus) { return is_suspect[bus]; }) >= 2;
  };
  // A wrong flow continues through the ties of an adjacent feeder, but a substation absorbs it.
  std::vector<bool> is_reached = is_suspect;
  for (const ChildFactor& child : problem.children) {
    if (child.factor->is_mostly_constraints() || !is_adjacent(child)) continue;
    for (const Index bus : child.buses) is_reached[bus] = true;
  }
  is_suspect = std::move(is_reached);
  for (std::size_t index = 0; index < corrections.size(); ++index) {
    corrections[index].has_suspect_neighbor = is_adjacent(problem.children[index]);
  }
  return corrections;
}

// A group cannot check a flow between its border buses, nor an outsized injection that another group could supply.
void select_deferred_measurements(Problem& problem) {
  const auto is_border = [&](Index bus) -> bool { return problem.is_border[bus]; };
  for (const ChildFactor& child : problem.children) {
    const bool has_border = std::ranges::any_of(child.buses, is_border);
    for (Measurement& item :
         std::span(problem.measurements.items).subspan(child.first_measurement, child.factor->deferred.items.size())) {
      const bool is_border_flow =
          item.get_row_count() == 2 && std::ranges::all_of(problem.measurements.get_terms(item), is_border, &Term::bus);
      item.needs_substation = is_border_flow || (has_border && item.is_outsized);
    }
  }
}

Level stack_factors(std::span<const BorderFactor* const> factors, const std::unordered_set<Id>& border_ids,
                    const std::unordered_set<Id>& reference_ids, StructureCache& cache) {
  ProblemBuilder builder;
  for (const BorderFactor* factor : factors) builder.add_factor(*factor);
  Problem problem = builder.take_problem();
  for (Index bus = 0; bus < problem.bus_ids.size(); ++bus) {
    problem.is_border[bus] = border_ids.contains(problem.bus_ids[bus]);
    if (reference_ids.contains(problem.bus_ids[bus])) add_reference_angle(problem, bus);
  }
  select_deferred_measurements(problem);
  join_child_voltages(problem);

  Level level(std::move(problem), cache);
  const std::vector<Measurement>& items = level.get_problem().measurements.items;
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (items[index].is_outsized && items[index].is_active())
      level.set_measurement_state(index, MeasurementState::kRejected);
  }
  return level;
}

Posterior estimate_borders(Level& level, const EstimatorOptions& options) {
  return estimate_level(level, options.reject_bad_data ? RejectionPolicy::kMostLikely : RejectionPolicy::kNone)
      .posterior;
}

std::vector<Index> find_precise_buses(const Level& level, const Posterior& posterior) {
  std::vector<Index> positions;
  for (Index position = 0; position < level.get_border().size(); ++position) {
    const Index bus = level.get_border()[position];
    const auto variances = posterior.get_variances().subspan(kUnknownsPerBus * bus);
    const double error =
        compute_magnitude(get_bus_step(posterior.get_steps(), bus)) + std::sqrt(variances[0] + variances[1]);
    if (error < kPreciseVoltageError) positions.push_back(position);
  }
  return positions;
}

bool is_one_step_from_optimum(const Level& level, const Posterior& posterior) {
  const double step_limit = has_groups(level.get_problem()) ? kGroupStepLimit : kFinalStepLimit;
  return !has_weak_buses(posterior) &&
         std::ranges::all_of(posterior.get_steps(), [&](double step) { return std::abs(step) < step_limit; });
}

}  // namespace

std::vector<Correction> solve_substation(std::span<const BorderFactor* const> factors,
                                         const EstimatorOptions& options) {
  thread_local StructureCache cache;
  Level level = stack_factors(factors, {}, find_reference_buses(factors), cache);
  const Posterior posterior = estimate_borders(level, options);
  if (is_one_step_from_optimum(level, posterior))
    return mark_suspects(level.get_problem(), solve_level(level, {}, posterior).corrections);
  level.refine_voltages({}, kBorderRefinement);
  return describe_substation_level(level);
}

Level estimate_substation_level(std::span<const BorderFactor* const> factors, const EstimatorOptions& options) {
  StructureCache cache;
  Level level = stack_factors(factors, {}, find_reference_buses(factors), cache);
  estimate_borders(level, options);
  return level;
}

std::vector<Correction> describe_substation_level(Level& level) {
  level.eliminate_undamped();
  return mark_suspects(level.get_problem(), describe_solved_level(level).corrections);
}

ReducedFactors reduce_factors(std::span<const BorderFactor* const> factors, const std::unordered_set<Id>& border_ids,
                              const EstimatorOptions& options, StructureCache& cache) {
  const auto level = std::make_shared<Level>(stack_factors(factors, border_ids, {}, cache));
  const Posterior posterior = estimate_borders(*level, options);
  BorderFactor factor = level->build_factor();
  std::vector<Correction> local_corrections;
  local_corrections.reserve(factors.size());
  for (std::size_t child = 0; child < factors.size(); ++child)
    local_corrections.push_back({.exact = posterior.select_child_solution(child)});
  factor.islands = join_fragments(factors, border_ids);
  const std::vector<bool> is_suspect = find_suspect_buses(level->get_problem(), local_corrections);
  for (const Index bus : level->get_border()) factor.is_bus_suspect.push_back(is_suspect[bus]);
  factor.has_model_error = false;
  factor.precise_buses = find_precise_buses(*level, posterior);
  if (factor.has_missing_flows) factor.polar_rows = eliminate_polar_factors(*level).get_elimination().get_border_rows();
  return {level, std::move(factor)};
}

std::vector<Correction> expand_correction(const ReducedFactors& reduced, const Correction& correction) {
  return mark_suspects(reduced.level->get_problem(), solve_level(*reduced.level, correction).corrections);
}

}  // namespace gridse::estimation
