#pragma once

#include <vector>

#include "grid/network.h"

namespace gridse::synthetic {

// The inputs of one power flow.
struct OperatingPoint {
  // In VA at the rated voltage, for each leg of each symmetric and then of each asymmetric appliance.
  std::vector<Complex> load_powers;       // consumed
  std::vector<Complex> generator_powers;  // produced
  double source_angle = 0;                // added to that of every source, in rad
  Complex border_voltage_factor = 1;      // of every border node, relative to its nominal voltage
};

// `load` is an index into power_flow::Circuit::loads.
template <typename MaybeConstPoint>
auto& get_leg_power(MaybeConstPoint& point, Index load) {
  return load < point.load_powers.size() ? point.load_powers[load]
                                         : point.generator_powers[load - point.load_powers.size()];
}

inline Complex get_specified_power(const grid::SymLoadOrGenerator& appliance) {
  return {appliance.p_specified.value_or(0), appliance.q_specified.value_or(0)};
}

// Returns the network's specified powers times the two factors.
OperatingPoint scale_specified_powers(const grid::Network& network, double load_factor, double generation_factor);

// Returns the powers of one snapshot, which vary around the network's specified powers. The source angle advances with
// every snapshot, as phasors do off the nominal frequency.
OperatingPoint draw_operating_point(const grid::Network& network, std::uint64_t seed, std::int64_t snapshot_index,
                                    double load_factor = 1);

// Stores `point` as the network's specified powers, and adds its angle to the sources'.
void store_operating_point(const OperatingPoint& point, grid::Network& network);

}  // namespace gridse::synthetic
