#include "cluster/load_shedding.h"

#include <algorithm>
#include <cmath>

#include "cluster/placement/placement.h"

namespace gridse::protocol {
namespace {

// Shedding ends after this many snapshots without a sign of overload, even if a slow disk or jittering sources keep the
// work time long.
constexpr std::uint32_t kUnconfirmedCountLimit = 30;
// The work time need not be proportional to the admitted fraction, for example under a CPU quota. Once the full load
// has failed although the extrapolated time fitted, that time must be this many times shorter, and until then
// the fraction grows only by kCautiousGrowth.
constexpr int kRepeatedRecoveryMargin = 2;
constexpr double kCautiousGrowth = 1.15;
// For a slow snapshot whose areas were busy for at most half of the commit cutoff.
constexpr double kIdleAreaGrowth = 1.3;
constexpr double kMinimumAdmittedFraction = 1.0 / 16;
// Feeders differ a hundredfold in cost, so a single range can be far from the admitted cost.
constexpr int kCandidateRangeCount = 4;

// Returns the factor that moves the admitted fraction toward a work time of 5/6 of the commit cutoff. Too large a
// fraction loses a whole snapshot, so it falls four times as fast as it grows.
double compute_growth(Duration work_duration, const Cutoffs& cutoffs) {
  const double headroom = cutoffs.commit * (5.0 / 6) / std::max(work_duration, Duration(1));
  return headroom < 1 ? headroom * headroom : std::sqrt(headroom);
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

LoadShedding update_load_shedding(const LoadShedding& state, const SnapshotLoad& load, const Cutoffs& cutoffs) {
  const Duration work_duration = load.busy_duration;
  const bool are_areas_busy = work_duration - load.tree_duration > cutoffs.commit / 2;
  const bool is_saturated = load.was_interrupted && are_areas_busy;
  const bool is_shedding = state.shed_fraction() > 0;

  LoadShedding next_state;
  next_state.set_is_overloaded(is_saturated || is_shedding);
  next_state.set_unconfirmed_count(is_shedding && !is_saturated ? state.unconfirmed_count() + 1 : 0);
  next_state.set_has_tried_recovery(state.has_tried_recovery() && (state.is_overloaded() || is_saturated));
  if (!state.is_overloaded() && !is_shedding) {
    return next_state;
  }
  double fraction = 1 - state.shed_fraction();
  if (is_saturated) {
    fraction *= std::min(compute_growth(work_duration, cutoffs), 0.5);
  } else if (!is_shedding || next_state.unconfirmed_count() >= kUnconfirmedCountLimit) {
    fraction = 1;
  } else if (!are_areas_busy && work_duration > cutoffs.commit / 2) {
    fraction *= kIdleAreaGrowth;
  } else if (!load.is_unfinished) {
    const Duration limit = state.has_tried_recovery() ? cutoffs.commit / kRepeatedRecoveryMargin : cutoffs.commit;
    const bool is_recovering = work_duration / fraction <= limit;
    next_state.set_has_tried_recovery(state.has_tried_recovery() || is_recovering);
    const double growth = compute_growth(work_duration, cutoffs);
    fraction = is_recovering ? 1 : fraction * (state.has_tried_recovery() ? std::min(growth, kCautiousGrowth) : growth);
  }
  next_state.set_shed_fraction(1 - std::clamp(fraction, kMinimumAdmittedFraction, 1.0));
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
  // Every candidate has the drawn feeder, so that the best fit cannot favor some feeders and never admit others.
  const auto drawn_index = static_cast<int>(hash_key(snapshot_id) % feeder_count);
  CandidateRange best = fill_range(area, drawn_index, admitted_cost);
  for (int offset = 1; offset < std::min(kCandidateRangeCount, feeder_count); ++offset) {
    const CandidateRange range = fill_range(area, (drawn_index - offset + feeder_count) % feeder_count, admitted_cost);
    if (!range.feeders.is_shed(drawn_index) && std::abs(range.unused_cost) < std::abs(best.unused_cost)) {
      best = range;
    }
  }
  return best.feeders;
}

}  // namespace gridse::protocol
