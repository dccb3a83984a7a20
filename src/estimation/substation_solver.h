#pragma once

#include <memory>
#include <unordered_set>

#include "estimation/border_factor.h"
#include "estimation/options.h"

namespace gridse::estimation {

class StructureCache;
class Level;

// The substation coordinator's step: solves the buses between feeders from the factors that arrived, given in ascending
// feeder ID. Returns one correction per factor. A pure function of its arguments.
std::vector<Correction> solve_substation(std::span<const BorderFactor* const> factors,
                                         const EstimatorOptions& options = {});

// The two ends of that step, between which `--converge` iterates: the level with its rejections, and the corrections
// for its final voltages.
Level estimate_substation_level(std::span<const BorderFactor* const> factors, const EstimatorOptions& options);
std::vector<Correction> describe_substation_level(Level& level);

// The part of that step that concerns only one group of feeders. `factor` takes the place of the feeders' factors.
struct ReducedFactors {
  std::shared_ptr<const Level> level;
  BorderFactor factor;
};

// Eliminates the buses that are not in `border_ids`. `factors` must outlive the result.
ReducedFactors reduce_factors(std::span<const BorderFactor* const> factors, const std::unordered_set<Id>& border_ids,
                              const EstimatorOptions& options, StructureCache& cache);

// Returns one correction per feeder from the correction of `reduced.factor`.
std::vector<Correction> expand_correction(const ReducedFactors& reduced, const Correction& correction);

}  // namespace gridse::estimation
