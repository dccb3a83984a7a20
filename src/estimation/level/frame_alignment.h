#pragma once

// A factor is linear in rectangular steps, which is accurate for any flow through it but not for a rotation. So the
// rotation of each fragment without a phasor is taken out exactly. For values u, with u0 the factor's linearization
// point and a the fragment's first voltage:
//
//   alpha = arg(u[a] / u0[a])        step = exp(-j alpha) u - u0
//
// If that voltage has k times its magnitude, loads of constant power draw 1 / k times their currents, and not 2 - k
// times as the factor has it. So a current's u0 is multiplied by 1 + (k - 1)^2 / k.
//
// A common rotation then changes no step, wherever the receiver linearizes. Values, residuals and covariances all come
// from this one map.

#include <boost/container/small_vector.hpp>

#include "estimation/level/problem.h"

namespace gridse::estimation {

// Returns the position in `variables` of each fragment's first voltage, or kNoIndex if it has none or has a frame.
boost::container::small_vector<Index, 4> find_anchors(std::span<const Variable> variables,
                                                      std::span<const Fragment> fragments);

class FrameAlignment {
 public:
  FrameAlignment(const Child& child, std::span<const Complex> values);

  // Writes the factor's matrix in the receiver's steps.
  void linearize_factor(MatrixView<double> rows) const;
  // Replaces the receiver's steps and their covariance root by the factor's.
  void transform_solution(LinearSolution& solution) const;

 private:
  struct Column {
    Complex value;
    Complex rotor{1};  // exp(-j alpha)
    Complex origin;    // u0
    Index anchor = kNoIndex;
  };

  [[nodiscard]] Complex get_offset(std::size_t column) const {
    return (columns_[column].rotor * columns_[column].value) - columns_[column].origin;
  }
  void transform_directions(MatrixView<double> directions) const;

  const BorderFactor* factor_;
  boost::container::small_vector<Column, 16> columns_;
};

inline Complex get_step(std::span<const double> steps, std::size_t variable) {
  return {steps[kUnknownsPerVariable * variable], steps[(kUnknownsPerVariable * variable) + 1]};
}

}  // namespace gridse::estimation
