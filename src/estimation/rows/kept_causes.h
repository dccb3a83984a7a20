#pragma once

// How a grid::KeptCause enters the rows of its zone.

#include <span>

#include "estimation/level/problem.h"
#include "estimation/rows/circuit.h"
#include "grid/reading.h"

namespace gridse::estimation {

// Returns std::nullopt for a row that belongs to no element, such as a zero injection or a boundary.
std::optional<grid::RowKey> find_row_key(const grid::ZonePlan& plan, const RowSource& source);

// Adds the variance of each of plan.causes to its row. `problem` has not been solved.
void apply_kept_causes(const grid::ZonePlan& plan, const Circuit& circuit, std::span<const grid::Reading> readings,
                       Problem& problem);

}  // namespace gridse::estimation
