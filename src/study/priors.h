#pragma once

// What the readings and the estimator's priors say about each power, flow and impedance of a circuit.

#include <map>

#include "grid/tolerances.h"
#include "power_flow/circuit.h"
#include "study/estimated_zone.h"

namespace gridse::study {

// What else has no reading at the bus of an appliance without one.
enum class BusSharing : std::uint8_t { kNone, kSameKind, kOtherKind };

// Of one leg of a load or a generator, in VA and in its own direction.
struct PowerPrior {
  [[nodiscard]] bool is_measured(std::size_t component) const { return std::isfinite(reading_variances[component]); }

  Id feeder_id = 0;
  Complex base_power;  // the specified one or that of its profile; 0 if it has none
  // In fractions of `base_power`: the mean, and the standard deviations of the own and of the feeder's common error.
  double level = 0;
  double spread = 0;
  double level_sigma = 0;
  std::array<double, 2> reading_variances{INFINITY, INFINITY};  // of P and Q
  BusSharing sharing = BusSharing::kNone;
  bool has_estimate = false;
};

// A variance is in VA^2, and infinite without a reading.
struct Priors {
  grid::Tolerances tolerances;
  std::vector<PowerPrior> powers;           // by index into Circuit::loads
  std::vector<double> flow_variances;       // by port of a branch or a source
  std::vector<double> injection_variances;  // by conductor
  std::vector<bool> is_calibrated;          // by the first port of a branch
  // By the ID of a transformer whose tap position the estimate doubts without rejecting it: the relative sigma of its
  // ratio from that doubt.
  std::map<Id, double> tap_sigmas{};
};

// Returns the index of the port of a zone's appliance, relative to the first port of its element.
Index get_leg_index(const grid::ZonePlan& plan, Index appliance);

// It leaves `sharing` and `has_estimate` unset.
Priors collect_priors(std::span<const EstimatedZone> zones, const grid::ElementIndex& index,
                      const power_flow::Circuit& circuit, const grid::Tolerances& tolerances);

}  // namespace gridse::study
