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

#include <boost/container/small_vector.hpp>

#include "estimation/border_factor.h"

namespace gridse::estimation {

class FrameAlignment {
 public:
  // The factor's bus i has the voltage voltages[buses[i]].
  FrameAlignment(const BorderFactor& factor, std::span<const Index> buses, std::span<const Complex> voltages,
                 Linearization linearization);

  // Writes the factor's rows `source` in the receiver's unknowns.
  void linearize_factor(MatrixView<const double> source, MatrixView<double> rows) const;

  // Replaces each column, a change of the receiver's unknowns, by the change of the factor's.
  void transform_directions(MatrixView<double> directions) const;
  // Replaces a step from the receiver's linearization point by the step from the factor's.
  void transform_step(std::span<double> values) const;
  // Returns the largest distance between the two linearization points, without the rotation.
  [[nodiscard]] double compute_distance() const;

 private:
  struct Frame {
    Complex sum;  // of X / V0
    double bus_count = 0;
    double angle = 0;      // alpha
    double ratio_sum = 0;  // the sum of w, which is real

    [[nodiscard]] double get_scale() const { return ratio_sum / bus_count; }
  };

  [[nodiscard]] Complex get_offset(std::size_t bus) const;

  const BorderFactor* factor_;
  Linearization linearization_;
  boost::container::small_vector<Complex, 16> ratios_;  // w, by bus
  boost::container::small_vector<Frame, 4> frames_;     // by part
};

}  // namespace gridse::estimation
