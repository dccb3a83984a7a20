#pragma once

// Only independent readings can refute a meter. So an overload that the meters show must be significant, however much
// their prior fault probabilities add to its standard deviation. A feeder with such an overload is solved a second time
// without those terms, and that solution limits the standard deviation. No value and no other standard deviation
// change.

#include "estimation/level/level.h"
#include "estimation/report/alternatives.h"

namespace gridse::estimation {

// The zones of a feeder that are not stale, after their sweeps.
struct SweptZones {
  const FeederModel* model = nullptr;
  std::span<const Index> indices;
  std::span<const Level> levels;
};

// On the way up: records the second solution of an overloaded head branch in its variable of `feeder_problem`, because
// the feeder above publishes that branch.
void add_metered_head_power(const SweptZones& zones, Problem& feeder_problem);

// On the way down, above the feeders: solves `problem` a second time if it depends on a high reading that nothing
// checks, and records the powers of its branches in `solution`. That covers ties, and what a feeder's meters show in
// another feeder.
void add_metered_border_powers(const Problem& problem, const std::shared_ptr<const Partition>& local_partition,
                               LevelSolution& solution);

// On the way down: if the second solution shows an overload by kVisibleSigmaCount standard deviations, reduces that of
// the current toward it, but only until the rating is kAlternativeSigmaCount of them from the estimate.
void limit_overload_sigmas(const SweptZones& zones, const Alternatives& alternatives,
                           std::span<ZoneSolution> solutions);

}  // namespace gridse::estimation
