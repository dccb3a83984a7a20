#pragma once

// A sensor that is listed as faulty is ignored, and then cannot show an outage, a sag or an overload. So it is listed
// only if independent readings prove its fault (docs/calibration.md#proof-of-a-fault).

#include "calibration/mean_snapshot.h"

namespace gridse::calibration {

// No sensor is listed below this probability of a fault.
inline constexpr double kListedFaultProbability = 0.6;

class FaultProof {
 public:
  // `estimate` is one of `snapshot`, the mean of `averages`. All arguments must outlive the object.
  FaultProof(const Layout& layout, const Averages& averages, const MeanSnapshot& snapshot,
             const grid::Tolerances& tolerances, const MeanEstimate& estimate)
      : layout_(layout), averages_(averages), snapshot_(snapshot), tolerances_(tolerances), estimate_(estimate) {}

  // Whether the estimate rejects Layout::sensors[index], and no state of the grid would explain its reading instead.
  bool is_fault_proven(std::size_t index);

 private:
  [[nodiscard]] bool is_covered_by_published_sigma(std::size_t index) const;
  bool is_explained_by_shunts(grid::RowKey key);

  const Layout& layout_;
  const Averages& averages_;
  const MeanSnapshot& snapshot_;
  const grid::Tolerances& tolerances_;
  const MeanEstimate& estimate_;
  // Computed for the first rejected flow.
  std::optional<MeanEstimate> estimate_with_ties_;
  // Computed for the first rejected sensor.
  std::optional<std::vector<MeanEstimate>> estimates_with_switched_shunts_;
};

bool suspects_switch_state(std::span<const estimation::ZoneResult> zones);

// Returns the voltage sensors of a suspect `sample` that may be right. `plan` is its plan without a calibration.
std::vector<grid::RowKey> list_unproven_voltages(grid::FeederPlan plan, const Sample& sample);

// Returns `plan` with a generator of unknown power at each owned end of each open branch.
grid::FeederPlan add_tie_injections(grid::FeederPlan plan);

}  // namespace gridse::calibration
