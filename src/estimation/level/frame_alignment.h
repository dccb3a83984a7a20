#pragma once

// A factor is linear in rectangular steps, which is accurate for any flow through its buses but not for a rotation.
// So the rotation of each of its parts is taken out exactly. For voltages X, with V0 the factor's linearization
// point:
//
//   alpha = arg(sum of X / V0 over the part)     w = exp(-j alpha) X / V0     step = w - 1 + j alpha
//
// The term j alpha leaves rotation-invariant rows unchanged and is exact for angle readings, so the same map serves
// factors with and without phasors.
//
// Its derivative mixes angles into magnitudes in proportion to w - 1, so an undetermined angle would spoil the standard
// deviation of a determined magnitude. Covariances therefore use Linearization::kPolarFactors, which maps each bus's
// magnitude and angle to its own, and so preserves every null vector.

#include "estimation/border_factor.h"

namespace gridse::estimation {

class FrameAlignment {
 public:
  // The factor's bus i has the voltage voltages[buses[i]].
  FrameAlignment(const BorderFactor& factor, std::span<const Index> buses, std::span<const Complex> voltages,
                 Linearization linearization);

  // Writes the factor's rows `source` in the receiver's unknowns.
  void linearize_factor(MatrixView<const double> source, MatrixView<double> rows) const;

  // Replaces a change of the receiver's unknowns by the change of the factor's.
  void transform_direction(std::span<double> values) const;
  // Replaces a step from the receiver's linearization point by the step from the factor's.
  void transform_step(std::span<double> values) const;

 private:
  [[nodiscard]] Complex get_offset(std::size_t bus) const;

  const BorderFactor* factor_;
  Linearization linearization_;
  std::vector<Complex> ratios_;     // w, by bus
  std::vector<double> angles_;      // alpha, by part
  std::vector<double> ratio_sums_;  // the sum of w, which is real, by part
  std::vector<double> scales_;      // the mean of w, by part
};

}  // namespace gridse::estimation
