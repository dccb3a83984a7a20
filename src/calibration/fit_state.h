#pragma once

// What the steps of one fit share.

#include "calibration/mean_snapshot.h"

namespace gridse::calibration {

// A variance or an impedance is reported if it is this many times as far off as stated.
inline constexpr double kReportedFactor = 3;

// Keeps 8 significant bits, so that a stored calibration compresses well.
inline float round_value(double value) {
  int exponent = 0;
  const double fraction = std::frexp(value, &exponent);
  return std::isfinite(value) ? static_cast<float>(std::ldexp(std::round(fraction * 256), exponent - 8)) : 0;
}

inline std::complex<float> round_error(Complex error) {
  return {round_value(std::clamp(error.real(), -kLargestError, 1 / (1 - kLargestError))),
          round_value(std::clamp(error.imag(), -kLargestError, kLargestError))};
}

struct FitState {
  Finding& add_finding(Id id, FindingKind kind, double reported, double estimated, double sigma_count, double effect) {
    return findings.emplace_back(
        Finding{id, kind, plan.id, history.past.first_snapshot_id, static_cast<float>(reported),
                static_cast<float>(estimated), static_cast<float>(sigma_count),
                static_cast<std::uint32_t>(history.past.sample_count), static_cast<float>(effect)});
  }

  const Layout& layout;
  const History& history;
  grid::Tolerances tolerances;
  MeanSnapshot snapshot;
  std::vector<double> path_impedances;  // by vertex
  // Collects the corrections. Of the zones that hold an element, only the one that calibrates it has them.
  grid::FeederPlan plan;
  // Of the bias of the voltage sensors without an instrument transformer.
  double meter_variance = 0;
  MeanEstimate estimate;
  std::vector<Finding> findings;
};

}  // namespace gridse::calibration
