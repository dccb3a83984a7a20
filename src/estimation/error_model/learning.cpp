#include "estimation/error_model/learning.h"

namespace gridse::estimation {

std::optional<grid::Tolerances> ToleranceLearner::add_snapshot(const grid::Tolerances& used, const Evidence& evidence) {
  snapshot_count_ = used == used_ ? snapshot_count_ + 1 : 1;
  used_ = used;
  for (std::size_t index = 0; index < evidence.sums.size(); ++index) {
    mean_evidence_.sums[index] += (evidence.sums[index] - mean_evidence_.sums[index]) / snapshot_count_;
  }
  const grid::Tolerances proposal = grid::apply_fixed_tolerances(fixed_, used);
  return proposal == used ? std::nullopt : std::optional(proposal);
}

}  // namespace gridse::estimation
