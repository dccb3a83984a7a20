#include "area/cutoff_adjustment.h"

namespace gridse::protocol {
namespace {

// The shortest of them counts, so that one slow snapshot costs the next one no late frame.
constexpr int kAttemptDurationCount = 3;

Duration add_margin(Duration attempt_duration) { return attempt_duration * 3 / 2; }

Cutoffs reserve_duration(const Cutoffs& configured, Duration duration) {
  const Duration shift =
      std::clamp(configured.factors + duration - configured.commit, Duration(0), configured.inputs / 2);
  return {configured.inputs - shift, configured.factors - shift, configured.commit};
}

}  // namespace

bool is_within_cutoffs(Duration attempt_duration, const Cutoffs& cutoffs) {
  return add_margin(attempt_duration) <= cutoffs.commit - cutoffs.factors;
}

void record_attempt_duration(const CommitRecord& previous, const SnapshotLoad& load, CommitRecord& record) {
  auto& durations_ms = *record.mutable_attempt_durations_ms() = previous.attempt_durations_ms();
  if (load.attempt_duration) {
    // An interrupted attempt needed more than it had, and has cost its snapshot. So the second one in a row counts.
    if (load.was_interrupted && durations_ms.size() > 1) {
      durations_ms.erase(durations_ms.begin(), durations_ms.end() - 1);
    } else if (load.was_interrupted && durations_ms.empty()) {
      durations_ms.Add(0);
    }
    const Duration attempt_duration = *load.attempt_duration * (load.was_interrupted ? 2 : 1);
    durations_ms.Add(std::max(attempt_duration, Duration(0)).count());
    // Shedding shortens the attempts. Later cutoffs would then leave no time for the feeders that are admitted again.
    if (previous.load_shedding().shed_fraction() > 0) {
      *durations_ms.rbegin() = std::ranges::max(durations_ms);
    }
  }
  if (durations_ms.size() > kAttemptDurationCount) {
    durations_ms.erase(durations_ms.begin());
  }
}

Duration get_attempt_duration(const CommitRecord& head) {
  return Duration(head.attempt_durations_ms().empty() ? 0 : std::ranges::min(head.attempt_durations_ms()));
}

Duration compute_reserved_duration(const CommitRecord& head) { return add_margin(get_attempt_duration(head)); }

Cutoffs adjust_cutoffs(const Cutoffs& configured, const CommitRecord& head) {
  return reserve_duration(configured, compute_reserved_duration(head));
}

Cutoffs compute_latest_cutoffs(const Cutoffs& configured, const CommitRecord& head) {
  return reserve_duration(configured, get_attempt_duration(head) * 11 / 10);
}

}  // namespace gridse::protocol
