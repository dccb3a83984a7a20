#include "estimation/hypotheses/backfed_flows.h"

#include <map>

namespace gridse::estimation {
namespace {

// Of the smallest flow in the sensor's other phases: the largest backfeed, and its standard deviation in P and in Q.
constexpr double kLargestBackfeedShare = 0.5;
constexpr double kBackfeedSpreadShare = 0.15;

}  // namespace

std::vector<double> compute_backfeed_sigmas(const grid::ZonePlan& plan, const Circuit& circuit,
                                            const Problem& problem) {
  if (!plan.couplings) return {};
  // By sensor ID: the magnitude and the index of each channel.
  std::map<Id, std::vector<std::pair<double, Index>>> flows;
  for (const Index index : circuit.get_row_indices(RowKind::kPower, RowKind::kCurrentMagnitude)) {
    const RowSource& source = circuit.rows[index];
    const Row& row = problem.rows[index];
    if (row.is_neutral || source.branch == kNoIndex || source.sensor == kNoIndex || !row.is_delivered(0)) continue;
    flows[plan.sensors[source.sensor].id].emplace_back(
        compute_magnitude(to_complex(row.variance < kInfinity ? row.value : Vector2{})), source.sensor);
  }
  std::vector<double> sigmas(plan.sensors.size());
  for (auto& [id, channels] : flows) {
    std::ranges::sort(channels);
    if (channels.size() > 1 && channels[0].first < kLargestBackfeedShare * channels[1].first)
      sigmas[channels[0].second] = kBackfeedSpreadShare * channels[1].first;
  }
  return sigmas;
}

}  // namespace gridse::estimation
