#pragma once

// The faults that give all phases of a sensor one gain error, as a wrong ratio or polarity does.

#include "estimation/hypotheses/fit.h"
#include "estimation/hypotheses/table_layout.h"

namespace gridse::estimation {

// The observation that one phase of a voltage or flow sensor adds to the model, along its value.
struct SensorChannel {
  Id sensor_id = 0;
  Index node = 0;
  Quantity quantity = kPotential;
  Complex weights;
  double value = 0;
  double variance = 0;
  double fault_variance = 0;
  double fault_odds = 0;
  bool has_sign = false;
};

// In both, the channels of one sensor are consecutive. Returns a gain error of any size for each sensor with several.
std::vector<Hypothesis> list_ganged_faults(std::span<const SensorChannel> channels, std::span<const TableNode> nodes);
// Returns a gain of -1 for each sensor whose readings have a sign.
std::vector<Hypothesis> list_reversals(std::span<const SensorChannel> channels, std::span<const TableNode> nodes);

bool is_flow_fault(const Hypothesis& hypothesis);

}  // namespace gridse::estimation
