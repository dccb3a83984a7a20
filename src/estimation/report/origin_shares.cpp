#include "estimation/report/origin_shares.h"

#include <algorithm>

namespace gridse::estimation {

double compute_origin_share(const ZoneSolution& solution, grid::Origin origin) {
  double origin_leverage = 0;
  double total_leverage = 0;
  for (std::size_t index = 0; index < solution.verdicts.size(); ++index) {
    const Measurement& item = solution.measurements->items[index];
    const Verdict& verdict = solution.verdicts[index];
    if (item.is_constraint() || verdict.state != MeasurementState::kActive) continue;
    grid::Origin item_origin = grid::Origin::kMeasured;
    for (const Contribution& source : solution.measurements->get_contributions(item)) {
      item_origin = std::max(item_origin, solution.readings[source.sensor].origin);
    }
    for (std::size_t row = 0; row < item.get_row_count(); ++row) {
      const double variance = verdict.residual_variances[row];
      const double leverage = item.weights[row] > 0 && variance < 1 ? std::min(1.0, 1 - variance) : 0;
      total_leverage += leverage;
      if (item_origin == origin) origin_leverage += leverage;
    }
  }
  return origin_leverage > 0 ? origin_leverage / total_leverage : 0;
}

}  // namespace gridse::estimation
