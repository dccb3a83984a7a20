#pragma once

// The powers, currents and loading at the terminals of one element, in SI units and with power-grid-model's signs.

#include <boost/container/static_vector.hpp>

#include "power_flow/circuit.h"

namespace gridse::power_flow {

// A value that is not known is NaN.
struct CircuitState {
  std::vector<Complex> voltages;  // by conductor
  std::vector<Complex> currents;  // by port
  // Empty, or by conductor: its angle is in an arbitrary frame.
  std::vector<bool> hides_angle;
  // By conductor: the magnitude of each that is backfed in an estimate. Its entry of `voltages` is 0.
  std::map<Index, double> backfed_magnitudes;
};

// Empty for a phase that does not exist. A balanced circuit uses only the first.
using PhaseValues = std::array<std::optional<Complex>, grid::kPhaseCount>;

struct TerminalFlow {
  PhaseValues powers;          // in VA
  PhaseValues currents;        // in A
  Complex total_power;         // with that of a neutral
  double largest_current = 0;  // of all conductors
  double loading = 0;          // NaN for a line without a rating
  bool is_energized = false;
};

using TerminalFlows = boost::container::static_vector<TerminalFlow, 3>;

TerminalFlows compute_terminal_flows(const grid::Network& network, const grid::ElementIndex& index,
                                     const Circuit& circuit, const CircuitState& state, grid::ElementLocation location);

// Returns NaN if any is.
double find_largest_loading(const TerminalFlows& flows);

}  // namespace gridse::power_flow
