#pragma once

// Estimates the average of many snapshots as if it were one with little noise.
//
// The feeder is solved alone. The rest of the network enters as pseudo readings of the mean published voltage and flow
// at the far end of each branch that leaves it. So neighbors fit their models to the same border values.

#include "calibration/history.h"

namespace gridse::calibration {

// Of the nodes and sensors that are added to a plan, whose IDs are no keys of variables. No other element has this ID:
// it is power-grid-model's null.
inline constexpr Id kAuxiliaryId = std::numeric_limits<Id>::min();

struct MeanSnapshot {
  // `averages` is history.past or history.window.
  MeanSnapshot(const Layout& layout, const History& history, const Averages& averages);

  // These two are by Layout::sensors.
  std::vector<grid::Reading> readings;
  std::vector<bool> is_frozen;
  // The voltage and the power of each boundary.
  std::vector<std::array<grid::Reading, 2>> boundary_readings;
  // How many different values a held sensor has delivered, on average.
  double held_value_count = 1;
};

struct MeanEstimate {
  // Returns nullptr if the element has no row.
  [[nodiscard]] const estimation::RowWeight* find_weight(grid::RowKey key) const;
  [[nodiscard]] double get_fault_probability(grid::RowKey sensor) const;
  [[nodiscard]] bool is_unproven(Id sensor_id) const { return std::ranges::count(unproven_sensor_ids, sensor_id) > 0; }

  std::vector<estimation::ZoneResult> zones;
  std::vector<estimation::RowWeight> weights;  // ascending by key
  std::vector<Id> unproven_sensor_ids;         // see estimation/report/alternatives.h
};

// `plan` is that of `layout`, with any calibration.
MeanEstimate estimate_mean(const Layout& layout, grid::FeederPlan plan, const MeanSnapshot& snapshot,
                           grid::Tolerances tolerances);

}  // namespace gridse::calibration
