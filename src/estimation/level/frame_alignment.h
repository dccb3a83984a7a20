#pragma once

// A factor is linear in rectangular steps, which is accurate for any flow through it, but not for a rotation or another
// voltage level. So each is taken out of a fragment whose eliminated rows do not measure it. For values u, with u0 the
// factor's linearization point, a the fragment's first voltage, k = u[a] / u0[a] and w = |k|^2:
//
//   with a phasor               step = u - u0
//   with a voltage magnitude    step = conj(k) u / |k| - u0
//   with neither                step = conj(k) u - u0 (1 + w) / 2
//
// Per phase, the last step takes the mean k of the conductors of that voltage's node. With one of them, the error of
// the map would differ between the phases, and the noise of the powers would seem to measure an unbalance.
//
// A power h has h(u) = w h(u / k), and its Jacobian J has J u0 = 2 h(u0). So the last step linearizes h at u / k, whose
// voltages stay near u0 for any k. An equation that is linear in u stays exact.
//
// The losses L of constant-power loads become L / w, and not L (2 - w) as the factor has it. So the current that
// carries L (w - 1)^2 / w is subtracted from the step at a feeder's head.
//
// The phases of a fragment also turn against each other, by angles that a feeder without phasors cannot know. So a
// second map puts the rotation of each phase in polar form. With v = u0 + step, and t the angle by which the phase's
// first voltage has turned, the step becomes exp(-j t) v - u0 + j t u0. Only the couplings between the phases then have
// an error of second order in t.
//
// Values, residuals and covariances all come from this one map. On the way down, the steps also get its largest term of
// second order, the anchor's rotation times the rest of the step. Without it, a flow that crosses the child would
// differ from that at its border.

#include <boost/container/small_vector.hpp>

#include "estimation/level/problem.h"

namespace gridse::estimation {

// Returns the position in `variables` of each fragment's first voltage, or kNoIndex if it has none or has a frame.
boost::container::small_vector<Index, 4> find_anchors(std::span<const Variable> variables,
                                                      std::span<const Fragment> fragments);

// Returns the position among the factor's columns of the first voltage with the fragment and the phase of `variable`,
// or kNoIndex.
Index find_phase_anchor(const BorderFactor& factor, const Variable& variable);

// Returns (w - 1) / 2 from the factor's `steps`, for the fragment of `anchor`, which must have no voltage magnitude.
double compute_level_step(const BorderFactor& factor, Index anchor, std::span<const double> steps);

class FrameAlignment {
 public:
  FrameAlignment(const Child& child, std::span<const Complex> values);

  // Writes the factor's matrix in the receiver's steps.
  void linearize_factor(MatrixView<double> rows) const;
  // Replaces the receiver's steps and their covariance root by the factor's.
  void transform_solution(LinearSolution& solution) const;

 private:
  struct Column {
    Vector2 offset;  // the factor's step at the receiver's linearization point
    // The derivatives of that step.
    Matrix2 by_value = Matrix2::create_identity();
    Matrix2 by_anchor{};
    Complex value;             // the receiver's linearization point
    double squared_scale = 1;  // w
    Index anchor = kNoIndex;
  };

  // The default allocator of a small_vector ignores the alignment of Matrix2.
  using Columns = boost::container::small_vector<Column, 16, std::allocator<Column>>;

  // The anchor's step, as `by_anchor` takes it, also has `by_value` times the step of the column at `position`.
  struct LevelTerm {
    Matrix2 by_value;
    Index anchor = 0;
    Index position = 0;
  };

  // Returns k times the anchor's linearization point.
  Complex add_level_terms(const Child& child, std::span<const Complex> values, Index anchor);
  void align_phases();
  [[nodiscard]] std::vector<double> compute_rotation_term(std::span<const double> steps) const;
  static void transform_directions(const Columns& columns, std::span<const LevelTerm> level_terms,
                                   MatrixView<double> directions);
  static void multiply_rows(const Columns& columns, std::span<const LevelTerm> level_terms,
                            MatrixView<const double> source, MatrixView<double> rows);

  const BorderFactor* factor_;
  Columns columns_;
  std::vector<LevelTerm> level_terms_;  // of `columns_`; empty in a balanced factor
  Columns phase_columns_;               // the second map, which then has the offsets; empty in a balanced factor
};

inline Complex get_step(std::span<const double> steps, std::size_t variable) {
  return {steps[kUnknownsPerVariable * variable], steps[(kUnknownsPerVariable * variable) + 1]};
}

}  // namespace gridse::estimation
