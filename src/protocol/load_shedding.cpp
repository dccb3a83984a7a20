#include "protocol/load_shedding.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "protocol/placement.h"

namespace gridse::protocol {
namespace {

// Ends the shedding even if jittering sources keep the busy duration long.
constexpr double kMinimumGrowth = 1.02;
constexpr double kMinimumAdmittedFraction = 1.0 / 16;
// Feeders differ a hundredfold in cost, so a single range can be far from the admitted cost.
constexpr int kCandidateRangeCount = 4;

struct CandidateRange {
  AdmittedFeeders feeders;
  double unused_cost = 0;  // negative if the first feeder alone exceeds the admitted cost
};

CandidateRange fill_range(const Layout& area, int first_index, double admitted_cost) {
  CandidateRange range{{.first_index = first_index, .feeder_count = area.feeders_size()}, admitted_cost};
  for (int& count = range.feeders.admitted_count; count < area.feeders_size(); ++count) {
    const auto cost = static_cast<double>(area.feeders((first_index + count) % area.feeders_size()).cost());
    if (count > 0 && cost > range.unused_cost) {
      break;
    }
    range.unused_cost -= cost;
  }
  return range;
}

}  // namespace

Duration find_delivery_wait(const DeliveryWaits& waits, const ClusterDescription& cluster) {
  const bool has_other_gateway = std::ranges::count(cluster.nodes, NodeRole::kGateway, &NodeDescription::role) > 1;
  return waits.size() < (has_other_gateway ? 2 : 1) ? Duration(0) : std::ranges::min(std::views::values(waits));
}

LoadShedding update_load_shedding(const LoadShedding& state, const SnapshotLoad& load, const Cutoffs& cutoffs) {
  const Duration work_duration = load.busy_duration + load.delivery_duration;
  const bool was_delivery_slow =
      load.delivery_wait > cutoffs.commit && load.delivery_duration > cutoffs.get_resend_interval();
  const bool is_saturated = (load.was_interrupted || was_delivery_slow) && work_duration > cutoffs.commit / 2;
  if (load.is_unfinished && !is_saturated && state.shed_fraction() > 0) {
    return state;
  }
  const double headroom = std::chrono::duration<double>(cutoffs.factors) / std::max(work_duration, Duration(1));
  double admitted_fraction = 1 - state.shed_fraction();
  if (!is_saturated) {
    admitted_fraction *= std::max(headroom, kMinimumGrowth);
  } else if (state.is_overloaded()) {
    admitted_fraction *= std::min(headroom, 0.5);
  }
  LoadShedding next_state;
  next_state.set_shed_fraction(1 - std::clamp(admitted_fraction, kMinimumAdmittedFraction, 1.0));
  next_state.set_is_overloaded(is_saturated || next_state.shed_fraction() > 0);
  return next_state;
}

AdmittedFeeders select_admitted_feeders(const LoadShedding& state, SnapshotId snapshot_id, const Layout& area) {
  const int feeder_count = area.feeders_size();
  if (state.shed_fraction() == 0 || feeder_count == 0) {
    return {.admitted_count = feeder_count, .feeder_count = feeder_count};
  }
  double admitted_cost = 0;
  for (const FeederLayout& feeder : area.feeders()) {
    admitted_cost += (1 - state.shed_fraction()) * static_cast<double>(feeder.cost());
  }
  std::array<CandidateRange, kCandidateRangeCount> candidates;
  for (int candidate = 0; candidate < kCandidateRangeCount; ++candidate) {
    const auto first_index = static_cast<int>(hash_key(snapshot_id + candidate) % feeder_count);
    candidates.at(candidate) = fill_range(area, first_index, admitted_cost);
  }
  return std::ranges::min(candidates, {}, [](const CandidateRange& range) { return std::abs(range.unused_cost); })
      .feeders;
}

}  // namespace gridse::protocol
