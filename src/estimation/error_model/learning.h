#pragma once

// Learns the tolerances from the residuals of whole snapshots.

#include <algorithm>
#include <functional>

#include "grid/tolerances.h"

namespace gridse::estimation {

// Sums over rows, whose meaning is private to the estimator. Those of disjoint sets of zones add up.
struct Evidence {
  static constexpr std::size_t kSumsPerTolerance = 6;
  static constexpr std::size_t kSumsPerSet = kSumsPerTolerance * grid::kToleranceCount;
  static constexpr double kFeedersPerSubstation = 16;

  // The trusted set, the suspect set, and the feeders that have suspect residuals minus the other feeders.
  std::array<double, (2 * kSumsPerSet) + 1> sums{};

  // Adds the sums of one zone's scores. Those of different zones are taken as independent.
  void add_zone(grid::Tolerance tolerance, double observed, double expected, double information,
                bool is_suspect = false);
  void count_feeder(bool has_suspect_residuals) { sums.back() += has_suspect_residuals ? 1 : -1; }
  // A wrong factor explains the suspect residuals of the other feeders of its substation. They are no tolerance.
  void discount_distorted_feeders() { sums.back() -= kFeedersPerSubstation; }
  void operator+=(const Evidence& other) { std::ranges::transform(sums, other.sums, sums.begin(), std::plus()); }
  bool operator==(const Evidence&) const = default;
};

class ToleranceLearner {
 public:
  // Repeating one snapshot this many times settles the tolerances.
  static constexpr int kRoundLimit = 10;

  explicit ToleranceLearner(const grid::FixedTolerances& fixed) : fixed_(fixed) {}

  // Takes the evidence of all fresh zones of one snapshot that was estimated with `used`. Returns new tolerances if the
  // snapshots since `used` last changed show that it is significantly wrong, or if it contradicts the fixed values.
  std::optional<grid::Tolerances> add_snapshot(const grid::Tolerances& used, const Evidence& evidence);

 private:
  // An earlier learner has chosen `used`, so its exploration and its trial of an exact model are not repeated.
  void resume_learning(const grid::Tolerances& used);
  // Judges the tolerances of the branches together.
  bool may_model_be_exact(bool may_explore);
  // With `is_present`, the result is not 0.
  double learn_sigma(grid::Tolerance tolerance, bool is_present, bool may_explore);
  double learn_instrument(bool may_be_exact, bool has_exact_branches, bool may_explore);
  // A step of less than `smallest_sigma_count` standard deviations is not taken.
  double learn_resistance(bool seems_exact, double smallest_sigma_count);

  grid::FixedTolerances fixed_;
  grid::Tolerances used_;
  Evidence mean_evidence_;
  double snapshot_count_ = 0;
  int round_count_ = 0;
  // Of the resistance, before its last change.
  double previous_mean_ = 0;
  double previous_derivative_ = 0;
  std::array<double, grid::kToleranceCount> last_steps_{};
  // Two consecutive steps have had opposite signs.
  std::array<bool, grid::kToleranceCount> has_overshot_{};
  // By tolerance: whether zero has been tried and found wrong.
  std::array<bool, grid::kToleranceCount> is_zero_refuted_{};
  bool is_exactness_refuted_ = false;
};

}  // namespace gridse::estimation
