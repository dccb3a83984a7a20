#pragma once

// Compares the energization that the switch states imply with the readings.

#include "estimation/report/zone_report.h"
#include "estimation/rows/feeder_tree.h"

namespace gridse::estimation {

struct EnergizationCheck {
  // Set if a wrong switch state is the best explanation.
  std::optional<Suspicion> suspicion;
  // By vertex: it is in a radial section that some readings show as de-energized and none as energized.
  std::vector<bool> is_unconfirmed;
};

EnergizationCheck check_energization(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                     double fault_probability);

}  // namespace gridse::estimation
