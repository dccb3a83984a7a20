#include "estimation/substation_solver.h"

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/tie_scoring.h"
#include "estimation/islands.h"
#include "estimation/report/metered_overloads.h"

namespace gridse::estimation {
namespace {

// A boundary that is still open leads to a stale zone, whose flow gets a prior. Returns the
// fragments that have one.
std::vector<bool> close_boundaries(Problem& problem) {
  std::vector<bool> has_stale_neighbor(problem.fragments.size());
  for (Row& row : problem.rows) {
    if (row.kind != RowKind::kBoundary) continue;
    has_stale_neighbor[problem.get_fragment(row)] = true;
    row.value = Vector2{};
    row.variance = Vector2{} + square(kTieFlowSigma * row.capacity);
  }
  return has_stale_neighbor;
}

// Returns the reference bus of each fragment without a phasor, else kNoIndex. Fragments that end at a stale zone may be
// joined through it, so they count as one island: its angles are never published in two frames.
std::vector<Index> find_references(const Problem& problem, const std::vector<bool>& has_stale_neighbor) {
  bool has_phasor_at_stale_zone = false;
  for (std::size_t index = 0; index < problem.fragments.size(); ++index) {
    has_phasor_at_stale_zone |= problem.fragments[index].has_phasor && has_stale_neighbor[index];
  }
  std::vector<Index> references(problem.fragments.size(), kNoIndex);
  for (Index index = 0; index < problem.variables.size(); ++index) {
    const Index fragment = problem.variables[index].fragment;
    const bool has_phasor =
        has_stale_neighbor[fragment] ? has_phasor_at_stale_zone : problem.fragments[fragment].has_phasor;
    if (problem.variables[index].is_angle_reference && !has_phasor) references[fragment] = index;
  }
  return references;
}

void turn_to_references(const Problem& problem, std::span<VariableSolution> variables) {
  std::vector<Complex> reference_values;
  reference_values.reserve(problem.references.size());
  for (const Index reference : problem.references)
    reference_values.push_back(reference == kNoIndex ? 1 : variables[reference].value);
  for (std::size_t index = 0; index < variables.size(); ++index) {
    const Complex reference = reference_values[problem.variables[index].fragment];
    variables[index].value = variables[index].value * std::conj(reference) / compute_magnitude(reference);
  }
}

}  // namespace

std::vector<Correction> solve_substation(std::span<const BorderFactor* const> factors, const std::stop_token& stop) {
  const std::vector<BorderFactor> island_factors = create_island_factors(factors);
  std::vector all_factors(factors.begin(), factors.end());
  for (const BorderFactor& factor : island_factors) all_factors.push_back(&factor);
  Problem problem = stack_factors(all_factors);
  problem.is_above_feeders = true;
  problem.is_root = true;
  problem.references = find_references(problem, close_boundaries(problem));
  const auto partition = std::make_shared<const Partition>(problem, Scope::kLocal);
  run_sweeps(problem, partition, stop);
  if (stop.stop_requested()) return {};
  mark_frames(problem);
  for (std::size_t index = 0; Fragment & fragment : problem.fragments)
    fragment.has_frame |= problem.references[index++] != kNoIndex;

  const Level level(std::move(problem), partition);
  LevelSolution solution = level.solve({});
  add_metered_border_powers(level.get_problem(), partition, solution);
  turn_to_references(level.get_problem(), solution.variables);
  std::vector<Correction> corrections =
      round_corrections(level.get_problem(), distribute_corrections(level, std::move(solution), {}));
  std::vector<IslandSolution> islands(island_factors.size());
  std::ranges::transform(std::span(corrections).last(islands.size()), islands.begin(), get_island_solution);
  corrections.resize(factors.size());
  distribute_island_solutions(islands, level.get_problem().children, corrections);
  return corrections;
}

}  // namespace gridse::estimation
