#pragma once

// The balanced power flow that defines the truth, for the components that the generator emits: lines, two-winding
// transformers, shunts, sources, and connected symmetric constant-power loads and generators.
//
// It iterates Y U = I_source + conj(S / U) from the no-load solution. Y, which includes the sources' admittances, is
// factorized once per topology, so an iteration costs two triangular solves.

#include "grid/planning/branch_model.h"
#include "grid/topology_change.h"
#include "synthetic/generator/operating_point.h"
#include "synthetic/numerics/sparse_lu.h"

namespace gridse::synthetic {

// A generator that holds its node at a given voltage, whatever power that takes. Both indices are into the network.
struct BorderGenerator {
  Index generator = 0;
  Index line = 0;  // the node's only branch, which ends at it
  Complex nominal_voltage;
};

class PowerFlow {
 public:
  struct Branch {
    std::array<Index, 2> nodes{};  // from, to
    bool is_closed = false;        // at both ends
    grid::AdmittanceMatrix admittance{};

    // Returns the current into the branch at `end`. `voltages` is by node index.
    [[nodiscard]] Complex compute_current(Index end, std::span<const Complex> voltages) const {
      return admittance[end][0] * voltages[nodes[0]] + admittance[end][1] * voltages[nodes[1]];
    }
  };

  // The arguments must outlive this object. It starts with the network's own topology.
  PowerFlow(const grid::Network& network, const grid::ElementIndex& index,
            std::span<const BorderGenerator> border_generators = {});

  // `deviation` changes lines and transformers, relative to the network and not to the previous call.
  void set_topology(const grid::TopologyChange& deviation);

  // Returns per-unit voltages by node index, 0 where de-energized. Throws std::runtime_error if it does not converge.
  [[nodiscard]] std::vector<Complex> compute_voltages(const OperatingPoint& point) const;

  // The same, but if the grid cannot carry the powers in `point`, reduces them where the voltage collapses, as
  // undervoltage load shedding does.
  std::vector<Complex> solve_with_load_shedding(OperatingPoint& point) const;

  // Sets the border generators' powers in `point` to those that give `voltages`, the result of compute_voltages.
  void derive_border_powers(std::span<const Complex> voltages, OperatingPoint& point) const;

  // `element` is a line or a transformer.
  [[nodiscard]] const Branch& get_branch(grid::ElementLocation element) const {
    return branches_[get_branch_index(element)];
  }

 private:
  // Both are per unit, by node index.
  struct RightSide {
    std::vector<Complex> at_no_load;
    std::vector<Complex> injected_powers;
  };

  [[nodiscard]] RightSide make_right_side(const OperatingPoint& point) const;
  [[nodiscard]] std::vector<Complex> iterate_voltages(const RightSide& right_side,
                                                      std::span<const Complex> voltages) const;
  // Returns std::nullopt if the iteration does not converge.
  [[nodiscard]] std::optional<std::vector<Complex>> find_voltages(const OperatingPoint& point) const;
  // Reduces the powers at the nodes whose voltage the first iteration changes by more than `max_change_pu`.
  void shed_load(double max_change_pu, OperatingPoint& point) const;
  [[nodiscard]] Index get_branch_index(grid::ElementLocation element) const;
  [[nodiscard]] Branch make_branch(grid::ElementLocation element, const grid::ElementChange& change) const;
  [[nodiscard]] std::vector<Branch> make_branches() const;
  [[nodiscard]] std::vector<bool> find_energized_nodes() const;
  void factorize_admittance_matrix();

  const grid::Network& network_;
  const grid::ElementIndex& index_;
  std::span<const BorderGenerator> border_generators_;
  grid::TopologyChange deviation_;
  std::vector<Branch> branches_;  // lines, then transformers
  SparseLu admittance_matrix_;    // its pattern includes open branches
  std::vector<Complex> source_currents_;
  std::vector<Index> load_nodes_;
  std::vector<Index> generator_nodes_;
};

}  // namespace gridse::synthetic
