#pragma once

// Turns the weighed hypotheses of one feeder, and those of its ties, into error bars, flags and causes.

#include "estimation/hypotheses/weighing.h"

namespace gridse::estimation {

struct Mixture {
  // By vertex: the lowest standard deviation of its magnitude that covers the hypotheses.
  std::vector<double> sigmas;
  // Those that a coordinator may have given to a shared bus.
  std::vector<double> shared_sigmas;
  // By zone.
  std::vector<std::optional<Suspicion>> suspicions;
  std::vector<std::vector<Cause>> causes;
  std::vector<std::vector<RejectedState>> rejected_states;

  // The estimate knows no joints, so their drops seem to be errors of the equipment and of the sensors.
  [[nodiscard]] bool has_probable_joint() const;
};

// With `covers_outages`, the error bars of a subtree that may be without supply reach down to 0 pu.
Mixture compute_mixture(const FeederModel& model, const Weighing& weighing, std::span<const grid::Reading> readings,
                        std::span<const ZoneSolution> zones, const Correction& correction, bool covers_outages);

// Widens the standard deviations of `zone`, and appends the widened ones of its own buses to `weights` unless that is
// null.
void widen_sigmas(const FeederTree& tree, const Mixture& mixture, ZoneSolution& zone, std::vector<RowWeight>* weights);

// Adds the causes of the zone with the index `zone` to its `result`, which has what the estimate's own residuals show.
void report_causes(const Mixture& mixture, Index zone, ZoneResult& result);

}  // namespace gridse::estimation
