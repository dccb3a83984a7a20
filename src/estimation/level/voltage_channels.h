#pragma once

// The phases of one voltage sensor can fail together, as with a wrong ratio. So they do not confirm each other.

#include "estimation/level/partition.h"

namespace gridse::estimation {

// Returns whether the voltage reading `row` is of the sensor of `previous`. Its channels are consecutive, and have
// ascending conductors of one bus or terminal.
inline bool is_next_channel(const Problem& problem, const Row& previous, const Row& row) {
  const Variable& first = problem.variables[problem.get_terms(previous)[0].variable];
  const Variable& second = problem.variables[problem.get_terms(row)[0].variable];
  return first.id == second.id && first.conductor < second.conductor;
}

// After the sweeps of a per-phase level. A sensor that only its own phases have checked becomes unchecked, and gets the
// variance that covers their common fault.
void cover_common_voltage_faults(Problem& problem, const std::shared_ptr<const Partition>& partition);

}  // namespace gridse::estimation
