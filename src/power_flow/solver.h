#pragma once

// The power flow of a circuit, radial or meshed.
//
// It iterates Y U = I_source + I_load(U) from the solution without load. Y, which includes the sources' admittances, is
// factorized once, so an iteration costs two triangular solves. In a per-phase circuit Y also includes each load's
// rated admittance, and I_load is the remainder, because an ungrounded star point has no other reference.

#include "power_flow/circuit.h"
#include "power_flow/sparse_lu.h"

namespace gridse::power_flow {

struct Inputs {
  // By index into Circuit::loads: in VA at the rated voltage, in the appliance's own direction.
  std::vector<Complex> powers;
  // By index into Circuit::fixed_conductors.
  std::vector<Complex> fixed_voltages;
};

// Returns the power at `voltage` relative to that at `rated_voltage`.
double compute_power_ratio(grid::LoadType type, double rated_voltage, Complex voltage);

// Returns the current into port `row` of an element that has a matrix. `internal_voltages` are those behind a source's
// admittance, by port, and empty for any other element.
Complex compute_model_current(const Circuit& circuit, const ElementRange& range, Index row,
                              std::span<const Complex> voltages, std::span<const Complex> internal_voltages = {});

// Calls visit(grid::ElementLocation) for each element that has a matrix.
template <typename Visitor>
void visit_linear_elements(const Circuit& circuit, Visitor visit) {
  for (std::size_t number = 0; number < circuit.elements.size(); ++number) {
    const auto component = static_cast<grid::Component>(number);
    for (Index index = 0; has_matrix(component) && index < circuit.elements[number].size(); ++index) {
      visit(grid::ElementLocation{component, index});
    }
  }
}

// All voltages are by conductor index.
class Solver {
 public:
  explicit Solver(Circuit circuit);

  [[nodiscard]] const Circuit& get_circuit() const { return circuit_; }

  // Returns std::nullopt if the iteration does not converge.
  [[nodiscard]] std::optional<std::vector<Complex>> find_voltages(const Inputs& inputs, int max_iteration_count) const;
  // Returns `voltages` after `iteration_count` iterations, with the further `injected_currents` into the conductors.
  [[nodiscard]] std::vector<Complex> refine_voltages(const Inputs& inputs, std::span<const Complex> injected_currents,
                                                     std::vector<Complex> voltages, int iteration_count) const;
  // Returns the voltages before and after the first iteration.
  [[nodiscard]] std::array<std::vector<Complex>, 2> compute_first_step(const Inputs& inputs) const;

  // Returns the current into port `row` of an element that has a matrix. `rotation` is the unit phasor by which the
  // caller has multiplied `voltages`.
  [[nodiscard]] Complex compute_current(grid::ElementLocation element, Index row, Complex rotation,
                                        std::span<const Complex> voltages) const;
  // Returns the power in VA that a load consumes at `voltage`, if `power` is its entry in Inputs::powers.
  [[nodiscard]] Complex compute_consumed_power(Index load_index, Complex power, Complex voltage) const;

 private:
  // The loads of one type between two variables.
  struct Sink {
    std::array<Index, 2> variables{};
    grid::LoadType type = grid::LoadType::kConstantPower;
    double rated_voltage = 1;
    Complex admittance;  // their part of Y
  };

  struct RightSide {
    std::vector<Complex> at_no_load;   // by variable
    std::vector<Complex> sink_powers;  // consumed
  };

  [[nodiscard]] std::array<Index, 2> get_variables(const Port& port) const;
  [[nodiscard]] std::vector<std::array<Index, 2>> list_edges() const;
  void add_admittance(const Port& row, const Port& column, Complex admittance);
  void add_element(grid::ElementLocation element);
  void add_load(const Load& load, std::map<std::tuple<std::array<Index, 2>, grid::LoadType, double>, Index>& indices);
  [[nodiscard]] Complex compute_rated_admittance(const Load& load) const;
  [[nodiscard]] RightSide make_right_side(const Inputs& inputs) const;
  void inject_current(const std::array<Index, 2>& variables, Complex current, std::vector<Complex>& currents) const;
  [[nodiscard]] std::vector<Complex> iterate_voltages(const RightSide& right_side,
                                                      std::span<const Complex> voltages) const;
  [[nodiscard]] std::vector<Complex> expand_variables(std::vector<Complex> voltages) const;

  Circuit circuit_;
  // By conductor. The conductors that links join share the variable of one of them, or kGroundIndex.
  std::vector<Index> variables_;
  std::vector<bool> is_fixed_;  // by variable
  SparseLu admittance_matrix_;  // its pattern includes the open branches of a balanced circuit
  std::vector<Complex> source_currents_;
  std::vector<Sink> sinks_;
  std::vector<Index> load_sinks_;  // by load; meaningless unless it is supplied
};

}  // namespace gridse::power_flow
