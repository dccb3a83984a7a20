#pragma once

// The power flow that defines the truth: that of power_flow/solver.h, with switching, border nodes and load shedding.

#include "grid/planning/branch_model.h"
#include "grid/topology_change.h"
#include "power_flow/solver.h"
#include "synthetic/generator/operating_point.h"

namespace gridse::synthetic {

// A generator that holds its node at a given voltage, whatever power that takes. Both indices are into the network.
struct BorderGenerator {
  Index generator = 0;
  Index line = 0;  // the node's only branch, which ends at it
  Complex nominal_voltage;
};

// Voltages are per unit, and by the conductor index of power_flow::Circuit, which for a balanced node is its index.
class PowerFlow {
 public:
  // A balanced branch with two ends. It is valid until the topology changes.
  struct Branch {
    const power_flow::Solver* solver = nullptr;
    grid::ElementLocation element;
    std::array<Index, 2> nodes{};  // from, to

    // Returns the current into the branch at `end`.
    [[nodiscard]] Complex compute_current(Index end, std::span<const Complex> voltages) const {
      return solver->compute_current(element, end, 1, voltages);
    }
  };

  // The arguments must outlive this object. It starts with the network's own topology.
  PowerFlow(const grid::Network& network, const grid::ElementIndex& index,
            std::span<const BorderGenerator> border_generators = {});

  // `deviation` is relative to the network and not to the previous call.
  void set_topology(const grid::TopologyChange& deviation);

  // Returns 0 where de-energized. Throws std::runtime_error if it does not converge.
  [[nodiscard]] std::vector<Complex> compute_voltages(const OperatingPoint& point) const;

  // The same, but if the grid cannot carry the powers in `point`, reduces them where the voltage collapses, as
  // undervoltage load shedding does.
  std::vector<Complex> solve_with_load_shedding(OperatingPoint& point) const;

  // Sets the border generators' powers in `point` to those that give `voltages`, the result of compute_voltages.
  void derive_border_powers(std::span<const Complex> voltages, OperatingPoint& point) const;

  [[nodiscard]] Branch get_branch(grid::ElementLocation element) const;
  [[nodiscard]] const power_flow::Solver& get_solver() const { return solver_; }

 private:
  [[nodiscard]] power_flow::Solver make_solver(const grid::Network& network) const;
  [[nodiscard]] power_flow::Inputs make_inputs(const OperatingPoint& point) const;
  // Returns std::nullopt if the iteration does not converge.
  [[nodiscard]] std::optional<std::vector<Complex>> find_voltages(const OperatingPoint& point) const;
  // Reduces the powers of the legs whose voltage the first iteration changes by more than `max_change_pu`.
  void shed_load(double max_change_pu, OperatingPoint& point) const;

  const grid::Network& network_;
  const grid::ElementIndex& index_;
  std::span<const BorderGenerator> border_generators_;
  grid::TopologyChange deviation_;
  power_flow::Solver solver_;
};

}  // namespace gridse::synthetic
