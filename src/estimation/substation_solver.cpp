#include "estimation/substation_solver.h"

#include <unordered_set>

#include "common/disjoint_sets.h"
#include "estimation/level/bad_data.h"
#include "estimation/level/down_pass.h"
#include "estimation/level/start_point.h"

namespace gridse::estimation {
namespace {

constexpr RefinementOptions kBorderRefinement{.tolerance = 1e-9, .iteration_limit = 12};

// Returns the reference buses of the islands without a phasor. Fragments that end at a missing feeder may be joined
// through it, so they count as one island: its angles are never published in two frames.
std::unordered_set<Id> find_reference_buses(std::span<const BorderFactor* const> factors) {
  std::vector<const IslandFragment*> fragments;
  std::unordered_map<Id, std::size_t> owners;
  for (const BorderFactor* factor : factors) {
    for (const IslandFragment& fragment : factor->islands) {
      for (const Id bus : fragment.owned_border_buses) owners[bus] = fragments.size();
      fragments.push_back(&fragment);
    }
  }
  const std::size_t missing_feeder = fragments.size();
  DisjointSets islands(missing_feeder + 1);
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    for (const Id bus : fragments[index]->overlap_buses) {
      islands.merge_sets(index, owners.try_emplace(bus, missing_feeder).first->second);
    }
  }
  std::vector<bool> has_phasor(missing_feeder + 1);
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    if (fragments[index]->has_phasor) has_phasor[islands.find_root(index)] = true;
  }
  std::unordered_set<Id> references;
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    const std::optional<Id> bus = fragments[index]->reference_bus;
    if (bus && !has_phasor[islands.find_root(index)]) references.insert(*bus);
  }
  return references;
}

}  // namespace

std::vector<Correction> solve_substation(std::span<const BorderFactor* const> factors,
                                         const EstimatorOptions& options) {
  ProblemBuilder builder;
  for (const BorderFactor* factor : factors) builder.add_factor(*factor);
  Problem problem = builder.take_problem();
  const std::unordered_set<Id> references = find_reference_buses(factors);
  for (Index bus = 0; bus < problem.bus_ids.size(); ++bus) {
    if (references.contains(problem.bus_ids[bus])) add_reference_angle(problem, bus);
  }
  join_child_voltages(problem);
  defer_measurements(problem);
  fit_voltages_to_readings(problem);

  thread_local EliminationTreeCache cache;
  Level level(std::move(problem), cache);
  estimate_level(level, options.reject_bad_data ? RejectionPolicy::kMostLikely : RejectionPolicy::kNone);
  level.refine_voltages({}, kBorderRefinement);
  level.eliminate_undamped();
  return solve_level(level, {}).corrections;
}

}  // namespace gridse::estimation
