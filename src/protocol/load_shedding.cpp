#include "protocol/load_shedding.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "protocol/placement.h"

namespace gridse::protocol {
namespace {

constexpr double kMaximumGrowth = 1.5;
constexpr double kMinimumAdmittedFraction = 1.0 / 16;
// Feeders differ a hundredfold in cost, so a single range can be far from the admitted cost.
constexpr int kCandidateRangeCount = 4;

// Shedding must end even if a fault keeps the busy time high. The growth that this forces causes a skip if the overload
// is real, so it starts slowly: 30% after 26 publications, and from the minimum to all feeders after 45.
double compute_minimum_growth(std::uint32_t publication_count) {
  return std::min(1 + std::pow(publication_count / 55.0, 4), kMaximumGrowth);
}

// The time at which the work would have ended with all feeders admitted.
auto extrapolate_work(const ProgressTimes& progress, Duration fixed_time, double admitted_fraction) {
  return fixed_time + ((progress.last_work - fixed_time) / admitted_fraction);
}

// The delivery wait is that of an earlier snapshot, so only this snapshot's work shows that an overload has just ended.
bool are_gateways_overloaded(const ProgressTimes& progress, double admitted_fraction, const Cutoffs& cutoffs) {
  return (admitted_fraction < 1 || progress.delivery_wait > cutoffs.commit) &&
         progress.delivery_wait >
             std::max(progress.last_work, progress.previous_manifest) + cutoffs.get_stage_timeout() &&
         extrapolate_work(progress, cutoffs.get_stage_timeout(), admitted_fraction) > cutoffs.feeders;
}

// Aims at a range of waits that leaves time to send the responses. Shedding cannot reduce much of the wait, so a single
// target would shed ever more for a small excess.
double compute_delivery_growth(std::chrono::duration<double> delivery_wait, const Cutoffs& cutoffs) {
  const Duration longest_wait = cutoffs.commit - cutoffs.get_stage_timeout();
  const Duration shortest_wait = longest_wait - cutoffs.get_stage_timeout();
  const double growth = std::clamp(1.0, shortest_wait / delivery_wait, longest_wait / delivery_wait);
  return delivery_wait > cutoffs.commit ? std::min(0.5, growth * growth) : std::min(growth, kMaximumGrowth);
}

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

LoadShedding update_load_shedding(LoadShedding state, bool is_published, const ProgressTimes& progress,
                                  const Cutoffs& cutoffs) {
  const Duration busy_time = progress.last_work;
  // A snapshot without any work disproves overload. Its cause may be that no admitted feeder has a stream.
  if (!is_published && busy_time == Duration(0)) {
    return {};
  }
  double admitted_fraction = 1 - state.shed_fraction();
  if (is_published && are_gateways_overloaded(progress, admitted_fraction, cutoffs)) {
    admitted_fraction *= compute_delivery_growth(progress.delivery_wait, cutoffs);
    state.set_is_overloaded(true);
  } else if (is_published) {
    // The sources' delay does not grow with the admitted fraction. Assuming a longer one ends the shedding sooner, but
    // is wrong if the first recovery has failed.
    const Duration fixed_time = std::clamp(
        progress.last_frame, state.has_tried_recovery() ? Duration(0) : cutoffs.get_stage_timeout(), cutoffs.frames);
    const std::chrono::duration<double> target_time = cutoffs.shards;
    admitted_fraction =
        extrapolate_work(progress, fixed_time, admitted_fraction) <= cutoffs.commit
            ? 1
            : admitted_fraction * std::clamp(target_time / busy_time, compute_minimum_growth(state.publication_count()),
                                             kMaximumGrowth);
    state.set_is_overloaded(state.shed_fraction() > 0);
    state.set_has_tried_recovery(state.is_overloaded() && (state.has_tried_recovery() || admitted_fraction >= 1));
  } else if (state.is_overloaded()) {
    admitted_fraction /= state.publication_count() > 0 ? 2 : 4;
  } else {
    // An outage stops the work early. Only overload keeps it going until the skip.
    state.set_is_overloaded(busy_time > cutoffs.feeders);
  }

  state.set_shed_fraction(1 - std::clamp(admitted_fraction, kMinimumAdmittedFraction, 1.0));
  state.set_publication_count(is_published && state.shed_fraction() > 0 ? state.publication_count() + 1 : 0);
  return state;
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
