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
  // A linear form in the voltages of the tree's vertices.
  using Form = std::span<const grid::PlanTerm>;

  // The power that one leg injects.
  struct Injection {
    Form voltage;
    Complex power;
  };

  struct State {
    std::vector<Complex> voltages;  // by vertex of the tree
    std::vector<Complex> currents;  // by wire, and then one that is 0
  };

  ConductorSweep(const grid::FeederPlan& plan, const FeederTree& tree);

  // The loads beyond a root have turned its phases against each other. `load_level` is their fraction of the specified
  // powers.
  [[nodiscard]] State create_state(double load_level) const;

  // Computes the currents at the voltages of `state`, and from them the voltages of all nodes but the roots.
  // `extra_powers` is empty, or has a further injection to ground for each vertex.
  void run_sweep(std::span<const Injection> injections, std::span<const Complex> extra_powers, State& state) const;

  [[nodiscard]] Form get_leg_voltage(Index zone, Index appliance) const {
    return get_form(zones_[zone].first_leg + appliance);
  }
  [[nodiscard]] Form get_channel_voltage(Index zone, Index sensor) const {
    return get_form(zones_[zone].first_channel + sensor);
  }
  [[nodiscard]] Complex get_current(Index zone, Index branch, const State& state) const {
    return state.currents[zones_[zone].wires[branch]];
  }
  // By vertex: the first vertex whose branch is a wire of the same element.
  [[nodiscard]] std::span<const Index> get_first_wires() const { return first_wires_; }

  static Complex sum_terms(Form form, std::span<const Complex> values) {
    Complex sum;
    for (const auto& [index, coefficient] : form) sum += coefficient * values[index];
    return sum;
  }

 private:
  class Compiler;

  // The forms of wire w are those from kFormsPerWire * w on.
  enum WireForm : std::uint8_t {
    kSupply,  // from the currents that leave its node to the one that it supplies
    kParentCoil,
    kChildCoil,
    kImpedances,  // over wires
    kFormsPerWire,
  };

  // One that is in the tree.
  struct Wire {
    double squared_impedance = 0;
    bool is_child_at_to_end = false;
    bool ends_block = false;
  };

  struct Zone {
    Index first_leg = 0;
    Index first_channel = 0;
    std::vector<Index> wires;  // by branch
  };

  [[nodiscard]] Form get_form(std::size_t index) const {
    return {terms_.data() + form_starts_[index], terms_.data() + form_starts_[index + 1]};
  }
  [[nodiscard]] Form get_form(std::size_t wire, WireForm form) const { return get_form((kFormsPerWire * wire) + form); }
  void update_currents(std::span<Complex> leaving_currents, State& state) const;
  void update_voltages(State& state) const;

  grid::PlanTerms terms_;
  std::vector<Index> form_starts_{0};
  std::vector<Wire> wires_;  // parents before children
  std::vector<Zone> zones_;
  // By vertex. Both are 0 for a neutral.
  std::vector<Complex> no_load_voltages_;
  std::vector<Complex> ground_admittances_;
  std::vector<Index> first_wires_;
  grid::PlanTerms shunts_;                             // the form of each one's voltage, with its admittance
  std::vector<std::pair<Index, double>> root_angles_;  // by which the specified powers turn the vertices of the roots
};

}  // namespace gridse::estimation
