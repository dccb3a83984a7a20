#include "estimation/report/row_weights.h"

namespace gridse::estimation {

void append_row_weights(const ZoneSolution& solution, std::vector<RowWeight>& weights) {
  for (std::size_t index = 0; index < solution.verdicts.size(); ++index) {
    const RowSource& source = solution.circuit->rows[index];
    const Verdict& verdict = solution.verdicts[index];
    if (source.kind == RowKind::kBoundary || verdict.covariance[0] == 0) continue;
    RowWeight weight{.mean = {source.sign * (verdict.estimate[0] + verdict.residual[0]),
                              source.sign * (verdict.estimate[1] + verdict.residual[1])},
                     .covariance = verdict.covariance,
                     .fault_probability = verdict.fault_probability};
    if (source.sensor != kNoIndex) {
      weight.id = solution.plan->sensors[source.sensor].id;
    } else if (source.branch != kNoIndex) {
      const grid::PlanBranch& branch = solution.plan->branches[source.branch];
      weight.id = branch.id;
      weight.leg = std::max(static_cast<int>(branch.kind) - static_cast<int>(grid::BranchKind::kLeg1), 0);
    } else if (source.appliance_kind) {
      weight.id = source.appliance_id;
    } else {
      continue;
    }
    weights.push_back(weight);
  }
}

}  // namespace gridse::estimation
