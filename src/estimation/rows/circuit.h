#pragma once

// The variables and rows of one zone. No reading changes them.

#include <ranges>
#include <vector>

#include "estimation/rows/row.h"
#include "grid/plan.h"

namespace gridse::estimation {

// What the plan says about one row. Indices refer to the ZonePlan.
struct RowSource {
  RowKind kind = RowKind::kVoltage;
  // From the sensor's convention to the row's, in which an injection is positive.
  std::int8_t sign = 1;
  bool has_instrument_transformer = false;
  // For an injection, except a zero injection.
  std::optional<grid::ApplianceKind> appliance_kind;
  bool is_transformer = false;
  bool has_specified_power = false;
  // Its sensor has a bias, or the branch of a drop row has a correction.
  bool is_calibrated = false;
  bool is_faulty = false;  // by a calibration
  float capacity = 0;
  // For an appliance: its capacity if the branches between the same two buses count as one.
  float parallel_capacity = 0;
  float tap_step = 0;
  float tap_range = 0;
  Index first_term = 0;
  Index term_count = 0;
  // See Row.
  std::uint16_t coupling_count = 0;
  std::uint8_t mutual_count = 0;
  bool is_neutral = false;
  Index bus = 0;
  Index sensor = kNoIndex;
  Index branch = kNoIndex;
  // These two if it has an appliance_kind.
  Index appliance = kNoIndex;
  Id appliance_id = 0;
  // As an injection. For a shunt, the injection that stands for the opposite of its status.
  Complex specified_power;

  [[nodiscard]] bool is_load_or_generator() const { return appliance_kind >= grid::ApplianceKind::kLoad; }
};

struct Circuit {
  // `capacities` is by branch.
  Circuit(const grid::ZonePlan& plan, std::span<const float> capacities);

  // Returns the indices of the rows with the kinds from `first` to `last`.
  [[nodiscard]] auto get_row_indices(RowKind first, RowKind last) const {
    return std::views::iota(first_rows[static_cast<std::size_t>(first)],
                            first_rows[static_cast<std::size_t>(last) + 1]);
  }
  [[nodiscard]] auto get_row_indices(RowKind kind) const { return get_row_indices(kind, kind); }
  [[nodiscard]] std::span<const RowSource> select_rows(RowKind first, RowKind last) const {
    const auto indices = get_row_indices(first, last);
    return {rows.data() + *indices.begin(), indices.size()};
  }

  std::vector<Variable> variables;
  std::vector<Term> terms;
  std::vector<RowSource> rows;        // ordered by kind
  std::vector<Index> terminal_drops;  // the rows that define the voltages of the terminals
  RowOffsets first_rows{};
  std::vector<Index> shunt_rows;
  std::vector<Index> tap_rows;  // the drops of the tap changers
  bool has_branch_corrections = false;
  Index fragment_count = 0;
  Index appliance_count = 0;  // of the rows of loads and generators
  // The last two terms are those of the load factors that a snapshot may add (rows/load_prior.h).
  Index first_factor_term = 0;
  // kNoIndex for a bus that is not energized, and for a branch that joins no two energized buses.
  std::vector<Index> bus_variables;
  std::vector<Index> branch_variables;
  // By variable: the bus of a voltage, a neutral's included, or of a terminal's voltage.
  std::vector<Index> variable_buses;
};

// Meters up to this voltage, in V, are connected without an instrument transformer.
inline constexpr double kLowVoltageLimit = 1000;

// Returns the model's series impedance of a closed branch, at its to end.
inline Complex compute_series_impedance(const grid::PlanBranch& branch) {
  return -1.0 / (branch.admittance[1][0] * branch.ratio);
}

inline Complex compute_calibrated_impedance(const grid::PlanBranch& branch) {
  const Complex impedance = compute_series_impedance(branch);
  return branch.correction ? impedance * (1.0 + Complex(branch.correction->impedance_error)) : impedance;
}

inline bool is_transformer(const grid::PlanBranch& branch) {
  return branch.kind >= grid::BranchKind::kTransformer || branch.ratio != 1.0;
}

// Returns the power, in pu, that `branch` can carry by its rating. That is ignored if it is impossible for a line, or
// if `specified_power`, the sum of those beyond the branch, would trip it at once and not an unrated branch.
double compute_capacity(const grid::PlanBranch& branch, double specified_power = 0);

// Returns the rating as a power in pu, or 0.
double compute_rated_power(const grid::PlanBranch& branch);

}  // namespace gridse::estimation
