#pragma once

// The power flow from which a per-phase feeder starts: a backward-forward sweep of currents on a tree of its nodes.
//
// The wires between a node and its parent form one block. Its coils need not determine the node's voltages, or its
// currents, as in a delta winding. So each step is the smallest one that solves the block. Neutrals stay at 0, and
// the wires of loops and ties carry no current.

#include <vector>

#include "estimation/rows/feeder_tree.h"
#include "grid/couplings.h"

namespace gridse::estimation {

class ConductorSweep {
 public:
  // The power that one leg injects.
  struct Injection {
    Index zone = 0;
    Index appliance = 0;
    Complex power;
  };

  struct State {
    std::vector<Complex> voltages;  // by vertex of the tree
    std::vector<Complex> currents;  // by wire
  };

  // Both arguments must outlive the sweep.
  ConductorSweep(const grid::FeederPlan& plan, const FeederTree& tree);

  // The loads beyond a root have turned its phases against each other. `load_level` is their fraction of the specified
  // powers.
  [[nodiscard]] State create_state(double load_level) const;
  // Computes the currents at the voltages of `state`, and from them the voltages of all nodes but the roots.
  // `extra_powers` is empty, or has a further injection to ground for each vertex.
  void run_sweep(std::span<const Injection> injections, std::span<const Complex> extra_powers, State& state) const;

  // Returns the voltage of a form over the buses of `zone`.
  [[nodiscard]] Complex sum_voltages(Index zone, const grid::PlanTerms& terms, const State& state) const;
  [[nodiscard]] Complex get_current(Index zone, Index branch, const State& state) const {
    return wire_indices_[zone][branch] == kNoIndex ? 0 : state.currents[wire_indices_[zone][branch]];
  }

 private:
  struct Wire {
    Index zone = 0;
    Index branch = 0;
    Index child_end = 0;  // if it is in the tree
  };

  struct Node {
    std::vector<Index> vertices;
    std::vector<Index> wires;  // to its parent
    // The pseudo-inverse of the map from its voltages to those of its coils, with one row per vertex.
    std::vector<Complex> inverse;
  };

  [[nodiscard]] const grid::PlanWire& get_wire(const Wire& wire) const {
    return plan_->zones[wire.zone].couplings->wires[wire.branch];
  }
  // Returns the node of each vertex, or kNoIndex.
  std::vector<Index> collect_nodes();
  void collect_wires();
  void span_nodes(std::span<const Index> vertex_nodes);
  void invert_coils(Node& node) const;
  void add_admittance_currents(Index zone, const State& state, std::span<Complex> currents) const;
  void update_currents(const Node& node, std::span<Complex> leaving_currents, State& state) const;
  void update_voltages(const Node& node, State& state) const;

  const grid::FeederPlan* plan_;
  const FeederTree* tree_;
  std::vector<Complex> no_load_voltages_;  // by vertex; 0 for a neutral
  std::vector<double> load_angles_;        // by vertex
  std::vector<Wire> wires_;
  std::vector<std::vector<Index>> wire_indices_;  // by zone and branch
  std::vector<Node> nodes_;                       // parents before children
};

}  // namespace gridse::estimation
