#include "cluster/load_shedding.h"

#include <algorithm>
#include <cmath>

#include "cluster/placement/placement.h"

namespace gridse::protocol {
namespace {

// A slow disk or jittering sources keep the work time long at any admitted fraction. So after this many snapshots
// without a sign of overload, a probe increases the fraction in steps that double, from kFirstProbeStep. It stops once
// the work time has used kProbeMarginShare of its margin to the commit cutoff, which the next step cannot exhaust.
constexpr std::uint32_t kSnapshotsBeforeProbe = 8;
constexpr double kFirstProbeStep = 0.1;
constexpr double kProbeMarginShare = 0.25;
// The work time need not be proportional to the admitted fraction, for example under a CPU quota. Once the full load
// has failed although the extrapolated time fitted, that time must be this many times shorter, and until then
// the fraction grows only by kCautiousGrowth.
constexpr int kRepeatedRecoveryMargin = 2;
constexpr double kCautiousGrowth = 1.15;
// The admitted feeders of an area may happen to be those of its faster workers. So it must have been idle in this many
// consecutive snapshots, before it grows faster than the whole snapshot's work time permits.
constexpr std::uint32_t kIdleCountLimit = 3;
constexpr double kIdleGrowthLimit = 4;
constexpr double kMinimumAdmittedFraction = 1.0 / 16;
// Feeders differ a hundredfold in cost, so a single range can be far from the admitted cost.
constexpr int kCandidateRangeCount = 4;

// Returns the factor that moves the admitted fraction toward a work time of 5/6 of the commit cutoff. Too large a
// fraction loses a whole snapshot, so it falls four times as fast as it grows.
double compute_growth(Duration work_duration, const Cutoffs& cutoffs) {
  const double headroom = cutoffs.commit * (5.0 / 6) / std::max(work_duration, Duration(1));
  return headroom < 1 ? headroom * headroom : std::sqrt(headroom);
}

Duration get_area_duration(const SnapshotLoad& load) { return load.busy_duration - load.tree_duration; }

bool is_area_busy(const SnapshotLoad& load, const Cutoffs& cutoffs) {
  return get_area_duration(load) > cutoffs.commit / 2;
}

bool is_one_of_several(const SnapshotLoad& load) { return load.tree_duration > Duration(0); }

bool would_full_load_fit(const LoadShedding& state, const SnapshotLoad& load, const Cutoffs& cutoffs) {
  if (load.is_unfinished) {
    return false;
  }
  const Duration limit = cutoffs.commit / (state.has_tried_recovery() ? kRepeatedRecoveryMargin : 1);
  return get_area_duration(load) / (1 - state.shed_fraction()) <= limit;
}

// Sets next_state.idle_count. An area among several may take half of the commit cutoff, however slow the others are.
double compute_regular_growth(const LoadShedding& state, const SnapshotLoad& load, const Cutoffs& cutoffs,
                              LoadShedding& next_state) {
  if (load.is_unfinished) {
    return 1;
  }
  const double growth = std::min(compute_growth(load.busy_duration, cutoffs),
                                 state.has_tried_recovery() ? kCautiousGrowth : 1 / kMinimumAdmittedFraction);
  if (!is_one_of_several(load) || is_area_busy(load, cutoffs)) {
    return growth;
  }
  const double headroom = cutoffs.commit / 2.0 / std::max(get_area_duration(load), Duration(1));
  next_state.set_idle_count(headroom >= 2 ? state.idle_count() + 1 : 0);
  return std::max(growth, next_state.idle_count() >= kIdleCountLimit ? std::min(headroom, kIdleGrowthLimit) : 1);
}

// Sets the probe's fields of `next_state`. Returns the factor of its next step, or 0 if no probe is running.
double advance_probe(const LoadShedding& state, const SnapshotLoad& load, const Cutoffs& cutoffs,
                     LoadShedding& next_state) {
  const bool is_running = state.unconfirmed_count() >= kSnapshotsBeforeProbe && state.probe_baseline_ms() > 0;
  const Duration baseline = is_running ? Duration(state.probe_baseline_ms()) : load.busy_duration;
  if (is_running && load.busy_duration > baseline + ((cutoffs.commit - baseline) * kProbeMarginShare)) {
    return 0;
  }
  const std::uint32_t count =
      (is_running ? state.unconfirmed_count() : std::min(state.unconfirmed_count(), kSnapshotsBeforeProbe - 1)) + 1;
  next_state.set_unconfirmed_count(count);
  if (count < kSnapshotsBeforeProbe) {
    return 0;
  }
  next_state.set_probe_baseline_ms(std::clamp(baseline, Duration(1), cutoffs.commit).count());
  return 1 + std::ldexp(kFirstProbeStep, static_cast<int>(count - kSnapshotsBeforeProbe));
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
  const bool is_saturated = load.was_interrupted && is_area_busy(load, cutoffs);
  const bool is_shedding = state.shed_fraction() > 0;

  LoadShedding next_state;
  next_state.set_is_overloaded(is_saturated || is_shedding);
  next_state.set_has_tried_recovery(state.has_tried_recovery() && (state.is_overloaded() || is_saturated));
  if (!state.is_overloaded() && !is_shedding) {
    return next_state;
  }
  double fraction = 1 - state.shed_fraction();
  if (is_saturated) {
    fraction *= std::min(compute_growth(load.busy_duration, cutoffs), 0.5);
  } else if (!is_shedding) {
    fraction = 1;
  } else if (would_full_load_fit(state, load, cutoffs)) {
    fraction = 1;
    next_state.set_has_tried_recovery(true);
  } else {
    fraction *= std::max(compute_regular_growth(state, load, cutoffs, next_state),
                         advance_probe(state, load, cutoffs, next_state));
  }
  next_state.set_shed_fraction(1 - std::clamp(fraction, kMinimumAdmittedFraction, 1.0));
  return next_state;
}

const LoadShedding& select_area_shedding(const CommitRecord& head, Index area) {
  const auto& states = head.area_shedding();
  const auto state = std::partition_point(states.begin(), states.end(),
                                          [area](const LoadShedding& entry) { return entry.area() < area; });
  return state != states.end() && state->area() == area ? *state : head.load_shedding();
}

AdmittedFeeders select_admitted_feeders(double shed_fraction, SnapshotId snapshot_id, const Layout& area) {
  const int feeder_count = area.feeders_size();
  if (shed_fraction == 0 || feeder_count == 0) {
    return {.admitted_count = feeder_count, .feeder_count = feeder_count};
  }
  double admitted_cost = 0;
  for (const FeederLayout& feeder : area.feeders()) {
    admitted_cost += (1 - shed_fraction) * static_cast<double>(feeder.cost());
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
