#pragma once

// What operators switch, and when. The switch state is a pure function of the number of events so far.

#include <span>

#include "grid/topology_change.h"
#include "synthetic/generator/ties.h"

namespace gridse::synthetic {

// A deviation from the network file: a tie closed or opened, a load transfer (a tie closed and a line opened), a tap
// step, or the outage of a low-voltage grid. No two operations share an element, and any subset may be in effect.
using SwitchingOperation = grid::TopologyChange;

// Switches `line` at its `to` end.
grid::ElementChange make_line_change(const grid::Line& line, bool is_closed);

// Returns the operations in the order of execution, in which the kinds alternate.
std::vector<SwitchingOperation> plan_switching_operations(std::uint64_t seed, std::vector<Tie> ties,
                                                          GridBuilder& builder);

// Returns the deviation from the network file after `event_count` events. An event executes the next operation or,
// while several are in effect, alternately reverts the oldest one. So every event changes the state.
grid::TopologyChange get_switching_state(std::span<const SwitchingOperation> operations, std::uint64_t event_count);

// Adds the entries of `overrides` to `deviation`, replacing those of the same elements.
void apply_overrides(const grid::TopologyChange& overrides, grid::TopologyChange& deviation);

}  // namespace gridse::synthetic
