#pragma once

// Learns the tolerances from the residuals of whole snapshots.

#include <algorithm>
#include <functional>

#include "grid/tolerances.h"

namespace gridse::estimation {

// Sums over rows, whose meaning is private to the estimator. Those of disjoint sets of zones add up.
struct Evidence {
  static constexpr std::size_t kSumsPerTolerance = 6;

  std::array<double, kSumsPerTolerance * grid::kToleranceCount> sums{};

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
  grid::FixedTolerances fixed_;
  grid::Tolerances used_;
  Evidence mean_evidence_;
  double snapshot_count_ = 0;
};

}  // namespace gridse::estimation
