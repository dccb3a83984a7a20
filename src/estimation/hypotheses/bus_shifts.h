#pragma once

// An error that the estimate's rows lack, such as a bad joint or a wrong tie, also moves the voltages of the feeders
// around it. Their own readings hardly show that, so a coordinator tells them which shift their error bars must cover.

#include "estimation/level/level.h"

namespace gridse::estimation {

// Returns the shifts of the border buses of the children whose voltage levels disagree across a branch, and of the ends
// of the branches with a cluster of contradictions.
std::vector<BusShift> find_bus_shifts(const Problem& problem, const LevelSolution& solution);

// Returns the lowest standard deviation that covers `shift`.
double compute_covering_sigma(const BusShift& shift);

// Only the level that solves a shared bus can widen its standard deviation. This first extends `shifts` to the adjacent
// buses and to the ends of the feeders' closed ties, and sorts them.
void widen_shared_sigmas(const Level& level, std::vector<BusShift>& shifts, std::span<VariableSolution> variables);

// Returns the shifts of the buses of `child`. `shifts` is the result of widen_shared_sigmas.
std::vector<BusShift> select_shifts(const Child& child, std::span<const BusShift> shifts);

}  // namespace gridse::estimation
