#pragma once

// What follows from a feeder's closed branches alone.

#include <unordered_set>

#include "estimation/border_factor.h"
#include "grid/plan.h"

namespace gridse::estimation {

struct FeederLayout {
  explicit FeederLayout(const grid::FeederPlan& plan);

  struct Zone {
    std::vector<Id> bus_ids;
    std::vector<Index> vertices;  // each bus's index among the feeder's distinct buses
    // The flat start: the voltages without load, with the transformers' ratios and shifts.
    std::vector<Complex> nominal_voltages;
    std::vector<Index> bus_fragments;
    // Shared with another zone, or the angle reference of an island that is.
    std::vector<bool> is_border;
    // It holds whole islands, so it has all the information that there is, and finishes by itself.
    bool is_final = false;
    std::vector<double> path_impedances;  // to the fragment's root, in pu
  };
  std::vector<Zone> zones;
  Index vertex_count = 0;
  std::vector<IslandFragment> fragments;  // has_phasor is false
  // The buses that the substation coordinator solves: those shared with other feeders, and the angle references.
  std::unordered_set<Id> border_ids;
};

}  // namespace gridse::estimation
