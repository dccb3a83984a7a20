#include "estimation/hypotheses/subset_scorer.h"

namespace gridse::estimation {
SubsetScorer::SubsetScorer(const Fit& fit, std::span<const Member> members)
    : members_(members), log_evidence_(fit.get_log_evidence()), first_rows_{0}, selected_log_evidence_(log_evidence_) {
  boost::container::small_vector<const Equation*, 2 * kUsualPivotCount> equations;
  for (const Member& member : members) {
    for (const Equation& equation : member->equations) equations.push_back(&equation);
    first_rows_.push_back(equations.size());
  }
  system_ = Forecast(fit, std::span(equations.data(), equations.size())).take_posterior();
  for (std::size_t row = 0; const Equation* const equation : equations) {
    system_[row][row] += equation->curvature;
    system_[row][equations.size()] = equation->target - system_.get_last_entry(row);
    ++row;
  }
  exchanged_ = system_;
}

template <std::size_t kLaneCount>
void SubsetScorer::exchange_pivot(std::size_t pivot) {
  double* const pivot_row = exchanged_[pivot];
  const double inverse = 1 / pivot_row[pivot];
  for (std::size_t row = 0; row < first_rows_.back(); ++row) {
    if (row == pivot) continue;
    double* const entries = exchanged_[row];
    const double factor = entries[pivot] * inverse;
    exchanged_.subtract_row<kLaneCount>(pivot_row, factor, entries);
    entries[pivot] = factor;
  }
  for (double& entry : std::span(pivot_row, exchanged_.get_stride())) entry *= inverse;
  pivot_row[pivot] = -inverse;
}

double SubsetScorer::select_members(std::vector<Index>& indices) {
  // An exchange back would leave rounding errors, so only additions continue the last selection.
  if (std::ranges::mismatch(selected_, indices).in1 != selected_.end()) {
    exchanged_ = system_;
    selected_.clear();
    selected_log_evidence_ = log_evidence_;
  }
  for (const Index member : std::span(indices).subspan(selected_.size())) {
    const double gain = compute_gain(member, /*is_selected=*/false);
    if (gain == -kInfinity) continue;
    selected_.push_back(member);
    selected_log_evidence_ += gain;
    run_vectorized([&]<std::size_t kLaneCount>() {
      for (Index row = first_rows_[member]; row < first_rows_[member + 1]; ++row) exchange_pivot<kLaneCount>(row);
    });
  }
  indices.assign(selected_.begin(), selected_.end());
  return selected_log_evidence_;
}

// The exchange is its own inverse, so a removal has the formula of an addition.
double SubsetScorer::compute_gain(Index member, bool is_selected) const {
  const Hypothesis& hypothesis = *members_[member];
  const std::size_t size = hypothesis.equations.size();
  const double sign = is_selected ? -1 : 1;
  // The rows of the member's diagonal block, each with its residual.
  boost::container::small_vector<double, kUsualPivotCount> block(size * (size + 1), boost::container::default_init);
  const auto get_row = [&](std::size_t row) { return &block[row * (size + 1)]; };
  PivotScore score;
  for (std::size_t row = 0; row < size; ++row) {
    const double* const source = exchanged_[first_rows_[member] + row];
    double* const entries = get_row(row);
    for (std::size_t column = 0; column < size; ++column) entries[column] = source[first_rows_[member] + column];
    entries[size] = source[first_rows_.back()];
    for (std::size_t earlier = 0; earlier < row; ++earlier) {
      const double factor = entries[earlier] / get_row(earlier)[earlier];
      for (std::size_t column = earlier + 1; column <= size; ++column)
        entries[column] -= factor * get_row(earlier)[column];
    }
    score.add_pivot(sign * hypothesis.equations[row].curvature, entries[row], entries[size]);
  }
  return score.compute_gain(sign * hypothesis.log_weight);
}

}  // namespace gridse::estimation
