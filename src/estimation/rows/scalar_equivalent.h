#pragma once

// What the couplings of a per-phase zone add to the balanced equivalents of its wires (grid/couplings.h), at the values
// of its problem. With these as constants, a model that has one tree per phase holds near those values. In a balanced
// zone all are 0.

#include "estimation/level/problem.h"
#include "estimation/rows/circuit.h"

namespace gridse::estimation {

class ScalarEquivalent {
 public:
  ScalarEquivalent(const grid::ZonePlan& plan, const Circuit& circuit, const Problem& problem)
      : plan_(plan), circuit_(circuit), problem_(problem) {}

  [[nodiscard]] bool is_neutral(Index bus) const;
  [[nodiscard]] std::uint8_t get_conductor_number(Index bus) const;
  [[nodiscard]] std::uint8_t get_wire_number(Index branch) const;

  // Returns V_to - V_from / N + Z I of the branch of a drop row, if that row holds.
  [[nodiscard]] Complex compute_drop_offset(const RowSource& source, const Row& row) const;
  // Returns the power of a flow row less that of its branch's series current and of its own admittance. A coil between
  // phases gives each of its conductors only a part of its power.
  [[nodiscard]] Complex compute_flow_offset(const RowSource& source, const Row& row) const;
  // Returns the magnitude of the bus of a voltage row, less that of the row.
  [[nodiscard]] double compute_magnitude_offset(const RowSource& source, const Row& row) const;
  // Returns by owned bus the power into its wires, less what its injection rows leave after their own admittances.
  [[nodiscard]] std::vector<Complex> compute_balance_offsets() const;

 private:
  [[nodiscard]] Complex get_voltage(Index bus) const { return problem_.values[circuit_.bus_variables[bus]]; }
  [[nodiscard]] Complex compute_row_power(const Row& row) const;
  // Returns the power into the series impedance of `branch` at `bus`.
  [[nodiscard]] Complex compute_series_power(Index branch, Index bus) const;

  const grid::ZonePlan& plan_;
  const Circuit& circuit_;
  const Problem& problem_;
};

}  // namespace gridse::estimation
