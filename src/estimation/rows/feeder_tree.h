#pragma once

// A spanning forest of the buses that a feeder's zones hold, rooted where each part is most likely supplied. In a
// per-phase plan, each phase has trees of its own.

#include "estimation/rows/circuit.h"

namespace gridse::estimation {

struct FeederTree {
  struct Vertex {
    Index parent = kNoIndex;
    Index root = 0;
    Index section = 0;  // the first vertex that no transformer separates from it
    bool is_owned = false;
    bool is_in_loop = false;  // the branch to its parent is
    std::uint8_t wire = 0;    // the number of that branch in a per-phase plan
    // The branch to the parent. With the current J into it: V = ratio * parent's V + impedance * J.
    const grid::PlanBranch* branch = nullptr;
    Complex ratio;
    Complex impedance;
    Complex current_factor;  // from J to the branch's variable
    double capacity = 0;     // by its rating alone (compute_capacity)
    // The variance of what ties and loops inject here.
    double tie_variance = 0;
  };

  explicit FeederTree(const grid::FeederPlan& plan);

  std::vector<Vertex> vertices;  // parents before children
  // By zone, and then by bus or branch. A branch has the vertex below it, or kNoIndex if it is not in the forest.
  std::vector<std::vector<Index>> bus_vertices;
  std::vector<std::vector<Index>> branch_vertices;
  std::vector<std::vector<float>> branch_capacities;  // see compute_capacity
};

}  // namespace gridse::estimation
