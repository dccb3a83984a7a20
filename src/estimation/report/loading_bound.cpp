#include "estimation/report/loading_bound.h"

#include "grid/planning/branch_model.h"

namespace gridse::estimation {

double convert_rating(const grid::PlanBranch& branch) {
  const bool is_line = branch.kind == grid::BranchKind::kLine;
  return branch.rating.value_or(kInfinity) /
         (is_line ? grid::compute_base_current(branch.ends[0].u_rated) : kBasePower);
}

LoadingBound::LoadingBound(const grid::ZonePlan& plan, const Circuit& circuit)
    : shunt_loading_(plan.couplings ? kInfinity : 0) {
  for (std::size_t index = 0; const grid::PlanBranch& branch : plan.branches) {
    const Index current = circuit.branch_variables[index++];
    if (!branch.rating || plan.couplings) continue;
    const double inverse_rating = 1 / convert_rating(branch);
    // Without a series current, both ends are at one bus or one of them is open.
    const Complex ratio = current == kNoIndex ? 1 : branch.ratio;
    const auto& [from, to] = branch.admittance;
    const double admittance = std::abs(from[0] + (from[1] / ratio)) + std::abs(to[1] + (to[0] * ratio));
    shunt_loading_ = std::max(shunt_loading_, admittance * inverse_rating);
    if (current == kNoIndex) continue;
    (branch.kind == grid::BranchKind::kLine ? lines_ : transformers_)
        .push_back({current, static_cast<float>(std::abs(compute_series_impedance(branch))), inverse_rating});
  }
}

// The margin covers the rounding of the published values.
float LoadingBound::round_up(double loading) {
  constexpr double kStepCount = 256;
  return static_cast<float>(std::ceil((1.01 * loading * kStepCount) + 1) / kStepCount);
}

}  // namespace gridse::estimation
