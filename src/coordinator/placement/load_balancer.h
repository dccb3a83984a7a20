#pragma once

// Chooses the workers of each feeder (journal/placement.md). A worker's time is its load divided by its capacity.
//
// It balances three times per worker: that of all its feeders, that of those for which it is the primary, and the
// latter after the failure of any one other worker. It also keeps each area on few workers, because messages are
// batched per pair of nodes.

#include "cluster/placement/placement.h"

namespace gridse::protocol {

struct PlacementProblem {
  struct Feeder {
    Id id = 0;
    double planned_cost = 1;  // FeederLayout.cost
    double cost_factor = 1;
    Index area = 0;

    [[nodiscard]] double get_cost() const { return planned_cost * cost_factor; }
  };
  struct Worker {
    NodeDescription node;
    double capacity = 1;
    bool is_capacity_measured = false;
  };

  std::vector<Feeder> feeders;  // ascending by ID
  // The live workers. At least one must not be draining.
  std::vector<Worker> workers;
  std::size_t twin_count = kDefaultQuorums.twin_count;
};

// Starts from `previous`, and moves a twin only off a dead or draining worker, or for a significant gain. Every feeder
// keeps one surviving twin as its primary, if need be a draining one, so that one worker has its plan loaded.
Placement compute_placement(const PlacementProblem& problem, const Placement& previous);

// Whether `proposal` lowers the sum of the maxima of the three times significantly.
bool is_worth_moving(const PlacementProblem& problem, const Placement& current, const Placement& proposal);

}  // namespace gridse::protocol
