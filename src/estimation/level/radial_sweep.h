#pragma once

// One backward and forward sweep of a power flow. It gives voltages that carry the measured injections, for a tenth of
// the cost of a Gauss-Newton step. If all are measured, the flow that a sensor reads beyond them leaves through a bus
// of another zone.

#include "estimation/level/problem.h"

namespace gridse::estimation {

class RadialSweep {
 public:
  // Returns nothing if the problem has children, or if its injections' buses form a loop. Its voltages must be flat.
  static std::optional<RadialSweep> create_sweep(const Problem& problem);

  // The problem's voltages must be flat, and the result has their mean magnitude. Injections that are not active count
  // as zero.
  [[nodiscard]] std::vector<Complex> compute_voltages(const Problem& problem) const;

 private:
  // With J the bus's injection plus current_ratio * J of each child: V = voltage_ratio * V(parent) + impedance * J.
  struct Node {
    Index bus = 0;
    Index parent = 0;
    std::optional<Index> injection;
    Complex voltage_ratio;
    Complex current_ratio;
    Complex impedance;
  };

  // A flow reading on the branch above nodes_[node], and a bus without an injection that no deeper reading covers.
  struct ThroughFlow {
    Index node = 0;
    Index measurement = 0;
    Index sink_node = 0;
  };

  // Appends the nodes below `root`. Returns false at a loop.
  bool add_subtree(const Problem& problem, std::span<const std::optional<Index>> injections, Node root,
                   std::vector<bool>& is_visited);
  void factorize_admittances(const Problem& problem);
  void find_through_flows(const Problem& problem);
  // Returns the current of each bus that a through flow leaves by, and zero for the others.
  [[nodiscard]] ScratchVector<Complex> compute_sink_currents(const Problem& problem) const;

  std::vector<Node> nodes_;                 // parents first
  std::vector<ThroughFlow> through_flows_;  // children first
};

}  // namespace gridse::estimation
