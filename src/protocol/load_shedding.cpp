#include "protocol/load_shedding.h"

#include <algorithm>

#include "protocol/placement.h"

namespace gridse::protocol {
namespace {

// Per publication, so that shedding ends even if a fault keeps the busy time high.
constexpr double kMinimumGrowth = 1.05;
constexpr double kMaximumGrowth = 1.5;
constexpr double kMinimumAdmittedFraction = 1.0 / 16;

}  // namespace

LoadShedding update_load_shedding(LoadShedding state, bool is_published, Duration busy_time, const Cutoffs& cutoffs) {
  // A snapshot without any work disproves overload. Its cause may be that no admitted feeder has a stream.
  if (!is_published && busy_time == Duration(0)) {
    return {};
  }
  double admitted_fraction = 1 - state.shed_fraction();
  if (is_published) {
    const Duration fixed_time = cutoffs.get_stage_timeout();
    const auto expected_complete_time = fixed_time + ((busy_time - fixed_time) / admitted_fraction);
    const std::chrono::duration<double> target_time = cutoffs.shards + fixed_time;
    admitted_fraction = expected_complete_time <= cutoffs.commit
                            ? 1
                            : admitted_fraction * std::clamp(target_time / busy_time, kMinimumGrowth, kMaximumGrowth);
    state.set_is_overloaded(state.shed_fraction() > 0);
  } else if (state.is_overloaded()) {
    admitted_fraction /= 2;
  } else {
    // An outage stops the work early. Only overload keeps it going until the skip.
    state.set_is_overloaded(busy_time > cutoffs.feeders);
  }

  state.set_shed_fraction(1 - std::clamp(admitted_fraction, kMinimumAdmittedFraction, 1.0));
  return state;
}

bool is_feeder_shed(const LoadShedding& state, SnapshotId snapshot_id, int feeder_index, int feeder_count) {
  const std::uint64_t rank = (hash_key(snapshot_id) + feeder_index) % feeder_count;
  return static_cast<double>(rank) >= (1 - state.shed_fraction()) * feeder_count;
}

}  // namespace gridse::protocol
