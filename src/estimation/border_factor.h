#pragma once

// What goes up and what comes down between two levels.

#include <memory>

#include "estimation/hypotheses/tie_records.h"
#include "estimation/linear/matrix_list.h"
#include "estimation/linear/residue.h"
#include "estimation/rows/row.h"

namespace gridse::estimation {

struct PassSettings {
  grid::Tolerances tolerances;
  bool is_plain = false;  // see EstimatorOptions
  // The pass starts from the result of an earlier one, so no level moves its linearization point.
  bool is_repetition = false;
  bool trusts_pseudo_values = false;  // see EstimatorOptions. It only shapes the rows, and is not encoded
  bool covers_voltage_faults = true;  // see EstimatorOptions. It is not encoded
};

// The variables that closed branches connect.
struct Fragment {
  bool has_voltage_reading = false;
  bool has_phasor = false;
  // On the way up: the eliminated rows include a phasor. On the way down: a phasor or a reference bus fixes the angles.
  bool has_frame = false;
  bool has_level = false;         // the eliminated rows include a voltage reading
  std::uint8_t source_count = 0;  // at most 2
  bool is_nonlinear = false;  // only on the way down: the linearization of this level or of a higher one does not hold
  // Of the eliminated rows that are used, at most 2. One whose fault the error bars omit counts as 2.
  std::uint8_t voltage_reading_count = 0;

  void add_voltage_readings(int count) {
    voltage_reading_count = static_cast<std::uint8_t>(std::min(voltage_reading_count + count, 2));
  }
  void add_sources(int count) { source_count = static_cast<std::uint8_t>(std::min(source_count + count, 2)); }
};

// What the rows of a complete island say about the voltage of its reference bus (islands.h).
struct IslandFactor {
  Id bus_id = 0;
  std::uint8_t conductor = 0;  // these two are as in Variable, and the next two as in Fragment
  std::uint8_t phase = 0;
  bool has_frame = false;
  bool has_level = false;
  // These three are as in BorderFactor, with rows of zeros up to two rows.
  Complex value;
  std::array<double, 6> matrix{};
  std::array<Residue, 4> generic_matrix{};
};

// All that a level's rows say about its border variables.
struct BorderFactor {
  PassSettings settings;
  std::vector<Variable> variables;
  std::vector<Complex> values;  // the linearization point, in the sender's own angle frames
  std::vector<Fragment> fragments;
  // The eliminated rows depend on the first `column_count` variables.
  Index column_count = 0;
  std::vector<double> matrix;           // [R_bb | d_b], row-major
  std::vector<Residue> generic_matrix;  // the same for the observability model, without a right side
  // The rows that the receiver must add: those of the branches that leave the level, and those that it cannot check.
  std::vector<Row> rows;
  std::vector<Term> terms;
  // Of the eliminated rows: rejected flows, and for a feeder also rejected voltages and drops that do not hold. It is 0
  // with `has_many_feeders`.
  Index contradiction_count = 0;
  bool has_many_feeders = false;  // it is that of a group, or of a node of the reduction tree
  // The branches between feeders that are reported open, although a sensor shows a flow in them. Ascending.
  std::vector<Id> loaded_open_branch_ids;
  std::vector<TieSide> tie_sides;  // whose other side is beyond the level
  std::vector<IslandFactor> islands;

  [[nodiscard]] std::size_t get_unknown_count() const { return kUnknownsPerVariable * column_count; }
  [[nodiscard]] MatrixView<const double> get_matrix() const {
    return {matrix.data(), matrix.size() / (get_unknown_count() + 1), get_unknown_count() + 1};
  }
};

// The final state of a variable. The level that eliminates it computes it, and lower levels copy it.
struct VariableSolution {
  Complex value;
  double magnitude_sigma = 0;
  // Its entries in a random null vector of the observability model: zero where the readings alone determine it. Those
  // of a voltage are for its magnitude and its angle.
  std::array<Residue, 2> null_entries;
  Fragment fragment;
  bool has_live_owner = false;
  // For a border current: the contradicted rows on both of its sides.
  Index contradiction_count = 0;
  BorderEvidence evidence;
};

// One row's evidence on one tolerance (error_model/learning.cpp).
struct Score {
  float observed = 0;
  float expected = 0;
  float information = 0;
};

// The final state of a row, from the level that eliminated it.
struct Verdict {
  std::array<double, 2> estimate{};  // of its value
  bool is_used = false;
  bool is_rejected = false;
  bool is_checked = false;
  // A lower level rejected it, and a higher one did not agree.
  bool is_overruled = false;
  // The weighted squared residual, and its expected value. That is 0 if nothing checks the row.
  float cost = 0;
  float redundancy = 0;
  // Of the difference between the row, taken as good, and what all other rows predict.
  float chi_square = 0;
  // The same with the row's final mean and variance. It is small for a fault that was absorbed.
  float remaining_chi_square = 0;
  // Only of an observation or a tap that can be faulty: its value minus what all other rows predict, and the variance
  // of that if it is good. The variance is that of the first component, or for a flow the mean of both.
  std::array<float, 2> error{};
  float error_variance = 0;
  std::array<Score, 2> scores;  // by Row::error_classes
  float fault_probability = 0;
  // These are only for report/row_weights.h, and are not encoded.
  std::array<float, 2> residual{};
  std::array<float, 3> covariance{};
  float tie_sigma = 0;  // of a drop: see Problem::tie_sigmas
};

// The solution of the linearized problem on a factor's columns.
struct LinearSolution {
  std::vector<double> steps;
  std::vector<double> covariance_root;  // square and row-major; covariance = L L'
};

// The answer to one IslandFactor.
struct IslandSolution {
  std::array<double, 2> steps{};
  std::array<double, 4> covariance_root{};
};

// The answer to one BorderFactor.
struct Correction {
  std::vector<VariableSolution> variables;
  LinearSolution columns;
  std::vector<Verdict> verdicts;
  std::vector<Id> loaded_open_branch_ids;  // of the whole network
  std::vector<TieFinding> tie_findings;
  std::vector<BusShift> bus_shifts;
  std::vector<IslandSolution> islands;

  [[nodiscard]] bool matches_factor(const BorderFactor& factor) const {
    return variables.size() == factor.variables.size() && verdicts.size() == factor.rows.size() &&
           columns.steps.size() == factor.get_unknown_count() && islands.size() == factor.islands.size();
  }
};

}  // namespace gridse::estimation
