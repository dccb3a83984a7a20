#include "protocol/coordinator/cutoff_adjustment.h"

namespace gridse::protocol {
namespace {

// The shortest of them counts, so that one slow snapshot costs the next one no late frame.
constexpr int kAttemptDurationCount = 3;

Duration compute_cutoff_shift(const Cutoffs& configured, Duration attempt_duration) {
  return std::clamp(configured.factors + (attempt_duration * 3 / 2) - configured.commit, Duration(0),
                    configured.inputs / 2);
}

}  // namespace

void record_attempt_duration(const CommitRecord& previous, const SnapshotLoad& load, CommitRecord& record) {
  auto& durations_ms = *record.mutable_attempt_durations_ms() = previous.attempt_durations_ms();
  if (load.attempt_duration) {
    // An interrupted attempt needed more than it had, and has cost its snapshot. So the second one in a row counts.
    if (load.was_interrupted && durations_ms.size() > 1) {
      durations_ms.erase(durations_ms.begin(), durations_ms.end() - 1);
    }
    const Duration attempt_duration = *load.attempt_duration * (load.was_interrupted ? 2 : 1);
    durations_ms.Add(std::max(attempt_duration + load.delivery_duration, Duration(0)).count());
    // Shedding shortens the attempts. Later cutoffs would then leave no time for the feeders that are admitted again.
    if (previous.load_shedding().shed_fraction() > 0) {
      *durations_ms.rbegin() = std::ranges::max(durations_ms);
    }
  }
  if (durations_ms.size() > kAttemptDurationCount) {
    durations_ms.erase(durations_ms.begin());
  }
}

Cutoffs adjust_cutoffs(const Cutoffs& configured, const CommitRecord& head) {
  if (head.attempt_durations_ms().empty()) {
    return configured;
  }
  const Duration shift = compute_cutoff_shift(configured, Duration(std::ranges::min(head.attempt_durations_ms())));
  return {configured.inputs - shift, configured.factors - shift, configured.commit};
}

Duration get_provisional_cutoff(const Cutoffs& configured, const CommitRecord& head) {
  const auto& durations_ms = head.attempt_durations_ms();
  return configured.inputs -
         compute_cutoff_shift(configured, durations_ms.empty() ? configured.commit : Duration(*durations_ms.rbegin()));
}

}  // namespace gridse::protocol
