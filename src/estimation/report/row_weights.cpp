#include "estimation/report/row_weights.h"

#include "estimation/rows/kept_causes.h"

namespace gridse::estimation {

void append_row_weights(const ZoneSolution& solution, std::vector<RowWeight>& weights) {
  for (std::size_t index = 0; index < solution.verdicts.size(); ++index) {
    const RowSource& source = solution.circuit->rows[index];
    const Verdict& verdict = solution.verdicts[index];
    const std::optional<grid::RowKey> key = find_row_key(*solution.plan, source);
    if (!key || verdict.covariance[0] == 0) continue;
    weights.push_back({.id = key->id,
                       .leg = key->leg,
                       .mean = {source.sign * (verdict.estimate[0] + verdict.residual[0]),
                                source.sign * (verdict.estimate[1] + verdict.residual[1])},
                       .covariance = verdict.covariance,
                       .fault_probability = verdict.fault_probability,
                       .estimate = {source.sign * verdict.estimate[0], source.sign * verdict.estimate[1]}});
  }
}

}  // namespace gridse::estimation
