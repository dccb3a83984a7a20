#pragma once

// Estimates the cost of each feeder and the capacity of each worker from the CPU times that workers report:
//
//   CPU time of feeder f on worker w = planned_cost(f) * cost_factor(f) / speed(w)
//   capacity(w) = speed(w) * core count
//
// The median over a worker's feeders separates a costly feeder from a slow worker. Normally only a feeder's primary
// times it, so a worker's speed and its feeders' factors could drift together. The speed is therefore measured against
// the factors in the stored placement. An estimate is used only once it differs clearly from the stored value, so noise
// moves nothing and all coordinators agree.

#include <map>

#include "cluster/schema/messages.pb.h"
#include "coordinator/placement/load_balancer.h"

namespace gridse::protocol {

class CostModel {
 public:
  void add_report(const std::string& worker, const CostReport& report, const Placement& placement);
  // A worker without any report or stored capacity gets the median capacity.
  [[nodiscard]] PlacementProblem make_problem(const Layout& layout, std::span<const NodeDescription> workers,
                                              const Placement& placement) const;

 private:
  struct WorkerEstimate {
    double log_speed = 0;
    double core_count = 1;
  };

  std::map<std::string, WorkerEstimate> workers_;
  std::map<Id, double> log_cost_factors_;
};

}  // namespace gridse::protocol
