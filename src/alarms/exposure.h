#pragma once

// The exposure of a voltage or loading is the error that results in it if priors and pseudo values are
// wrong (docs/alarms.md#lost-readings). It follows from the estimate's sensitivity to those rows, so it holds in any
// topology. Unlike a standard deviation, it has no part from the errors of measured readings or from tolerances.

#include <limits>
#include <unordered_map>

#include "alarms/alarms.pb.h"
#include "alarms/deviations.h"
#include "alarms/input_scope.h"
#include "protocol/reader/estimate.h"

namespace gridse::alarms {

// Both errors are in pu or a loading. The default is an unknown exposure.
struct Exposure {
  // From the unmeasured loads and generators, at a load ratio of 1.
  float load_error = std::numeric_limits<float>::quiet_NaN();
  // From substituted voltages and flows, stale zones and lost deviations.
  float other_error = std::numeric_limits<float>::quiet_NaN();
  // The largest ratio of a load's or generator's power to its specified power, or else to its capacity, in the feeder
  // and the adjacent ones. It omits the deviations.
  float load_ratio = 0;
  // The loading is not published, because it depends on a prior. ExposureSolver does not set this.
  bool is_undetermined = false;

  // Returns NaN if the exposure is unknown.
  [[nodiscard]] double compute_total(double ratio) const { return (ratio * load_error) + other_error; }
};

// Computes the exposures of one estimate on demand.
class ExposureSolver {
 public:
  ExposureSolver(const protocol::Estimate& estimate, Deviations earlier_deviations);
  ExposureSolver(const ExposureSolver&) = delete;
  ExposureSolver& operator=(const ExposureSolver&) = delete;
  ~ExposureSolver();

  // `element_id` is a node or a branch of the feeder. The result is unknown if the feeder has no `inputs`. It covers
  // the smallest InputScope on whose borders the element does not depend, without the feeders that lack `inputs`.
  Exposure compute_exposure(Id feeder_id, Id element_id);
  // Returns the deviations of this estimate in the feeders that the element's exposure covers, or null if that is
  // unknown. The solver owns them.
  const Deviations* find_deviations(Id feeder_id, Id element_id);
  // Returns std::nullopt if the feeder has no `inputs`, or holds a stale bus.
  std::optional<NominalPowers> sum_nominal_powers(Id feeder_id);
  // The largest scope that the exposures so far have needed.
  [[nodiscard]] InputScope get_required_scope() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// An entry of Alarm.element_exposures. It omits `load_ratio`.
std::uint32_t encode_exposure(const Exposure& exposure);
Exposure decode_exposure(std::uint32_t code);

}  // namespace gridse::alarms
