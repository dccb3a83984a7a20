#pragma once

#include "estimation/border_factor.h"
#include "estimation/error_model/constants.h"

namespace gridse::estimation {

// Whether a wrong switch state is more likely than `count` faulty sensors where `expected_count` are usual.
inline bool exceeds_chance(int count, double expected_count) {
  double probability = 1;
  for (int factor = count; factor > 0; --factor) probability *= expected_count / factor;
  return probability < kSwitchFaultProbability;
}

inline bool is_cluster(int count, int candidate_count, double fault_probability) {
  return count > 1 && exceeds_chance(count, candidate_count * fault_probability);
}

// `count` is that of the contradicted rows on both sides of a border.
inline bool is_border_cluster(Index count, double fault_probability) {
  // About so many readings of the two sides reach a coordinator.
  constexpr int kReadingsPerBorder = 8;
  return is_cluster(static_cast<int>(count), kReadingsPerBorder, fault_probability);
}

// An open branch in a loop makes its own flow read zero, and its load reappears in a second sensor. Two independent
// faults of that form are less likely, however the sweeps have divided the blame.
class OpenLoopEvidence {
 public:
  void add_flow(const Row& row, const Verdict& verdict) {
    if (!row.is_flow() || (!verdict.is_used && !verdict.is_rejected)) return;
    const auto compute_chi_square = [&](Vector2 error) { return sum_entries(error * error / row.variance); };
    if (!verdict.is_rejected &&
        compute_chi_square(row.value - Vector2{verdict.estimate[0], verdict.estimate[1]}) < kSuspectChiSquare)
      return;
    (compute_chi_square(row.value) < square(kVisibleSigmaCount) ? has_zero_flow_ : has_other_flow_) = true;
  }

  [[nodiscard]] bool is_significant() const { return has_zero_flow_ && has_other_flow_; }

 private:
  // Of the flows that the estimate contradicts.
  bool has_zero_flow_ = false;
  bool has_other_flow_ = false;
};

inline bool is_possible_voltage(double magnitude) { return magnitude >= kDeadVoltage && magnitude <= kHighestVoltage; }

// Whether a voltage reading that is used rules out a gross error of the model at its bus.
inline bool can_confirm_voltage(const Row& row) {
  return !row.is_pseudo_observation() && row.variance[0] < square(kConfirmingVoltageSigma);
}

}  // namespace gridse::estimation
