#include "protocol/load_shedding.h"

#include <algorithm>
#include <array>
#include <cmath>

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

LoadShedding update_load_shedding(LoadShedding state, bool is_published, ProgressTimes progress,
                                  const Cutoffs& cutoffs) {
  const Duration busy_time = progress.last_work;
  // A snapshot without any work disproves overload. Its cause may be that no admitted feeder has a stream.
  if (!is_published && busy_time == Duration(0)) {
    return {};
  }
  double admitted_fraction = 1 - state.shed_fraction();
  if (is_published) {
    // The sources' delay does not grow with the admitted fraction.
    const Duration fixed_time = std::max(cutoffs.get_stage_timeout(), std::min(progress.last_frame, cutoffs.frames));
    const auto expected_complete_time = fixed_time + ((busy_time - fixed_time) / admitted_fraction);
    const std::chrono::duration<double> target_time = cutoffs.shards;
    admitted_fraction =
        expected_complete_time <= cutoffs.commit
            ? 1
            : admitted_fraction * std::clamp(target_time / busy_time, compute_minimum_growth(state.publication_count()),
                                             kMaximumGrowth);
    state.set_is_overloaded(state.shed_fraction() > 0);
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
