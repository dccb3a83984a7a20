#pragma once

// Only independent readings can prove a reading wrong. One that was rejected on the word of the model, of priors or of
// meters that can fail together may be right, so the error bars must cover what would follow from it.

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

struct Alternatives {
  // By vertex: how far its voltage, and the current in the branch above it, would be from the estimate. Both are empty
  // if there is no such reading.
  std::vector<double> voltage_shifts;
  std::vector<double> current_shifts;
  // The rejected sensors whose fault would not be proven by any number of such snapshots.
  std::vector<Id> unproven_sensor_ids;
  // The feeder has no voltage reading that could correct the level of its neighbor above, which is contradicted.
  bool has_contradicted_supply = false;

  [[nodiscard]] bool shifts_voltage(Index vertex) const {
    return !voltage_shifts.empty() && voltage_shifts[vertex] > 0;
  }
};

// With `has_loaded_open_branch`, a power that the topology omits may have outvoted the flow at the feeder's head.
Alternatives find_alternatives(const FeederModel& model, std::span<const ZoneSolution> zones,
                               bool has_loaded_open_branch);

// Widens the standard deviations of `zone`, and appends the widened ones of its own buses to `weights` if that is not
// null. A bus that another feeder holds must keep its bits. Returns false if that leaves an alternative uncovered.
bool cover_alternatives(const FeederTree& tree, const Alternatives& alternatives, ZoneSolution& zone,
                        std::vector<RowWeight>* weights);

}  // namespace gridse::estimation
