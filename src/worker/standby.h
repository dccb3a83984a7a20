#pragma once

// Decides for one snapshot which passes a worker runs as their backup (journal/twins-or-hedging.md). A primary tells
// its backups in every keepalive interval which passes it owes, and then that it has reported them. A backup runs a
// pass if the primary has not mentioned it for the hedge delay, or takes over twice as long as the backup's own passes.

#include <map>

#include "cluster/scheduling.h"
#include "cluster/schema/messages.pb.h"
#include "common/digest.h"
#include "reduction/hedge_delay.h"

namespace gridse::protocol {

// Covers the skew between the twins' slices, and a primary's first notice. A failed primary costs this much.
inline constexpr Duration kMinimumStandbyDelay{20};

// Covers a pass's plan, tolerances and frames. A primary's notice applies only to a backup that has the same.
using InputFingerprint = std::uint64_t;

class Standby {
 public:
  // `on_due` receives the plan digest of a feeder for which check_pass_due would now return true.
  // `expected_own_duration` stands in for the own passes, which may not have begun when a primary's does.
  Standby(Environment& environment, const ClusterDescription& cluster, HedgeDelay& delay, SnapshotId snapshot_id,
          Duration expected_own_duration, std::function<void(const Digest&)> on_due);

  // As a primary: from the time at which a pass is queued until it has ended or is abandoned. A repeated call replaces
  // its inputs.
  void begin_own_pass(const Digest& plan_digest, InputFingerprint inputs, const std::vector<std::string>& backups);
  void end_own_pass(const Digest& plan_digest, std::optional<InputFingerprint> reported_inputs);
  [[nodiscard]] Duration get_own_duration() const;

  void add_notice(const ProgressNotice& notice);
  [[nodiscard]] bool has_primary_reported(InputFingerprint inputs) const {
    return passes_.contains(inputs) && passes_.at(inputs).is_reported;
  }
  // For a pass whose inputs are complete. The first call starts the wait.
  bool check_pass_due(const Digest& plan_digest, InputFingerprint inputs);
  // For a pass that starts because it is due.
  void record_hedge_start(InputFingerprint inputs) { passes_[inputs].needless_time = Duration::max(); }
  // Has no effect for another pass.
  void record_hedge_end(InputFingerprint inputs);

 private:
  struct OwnPass {
    InputFingerprint inputs = 0;
    std::vector<std::string> backups;
  };

  // All times are monotonic.
  struct BackupPass {
    // Set while the pass waits for `on_due`.
    std::optional<Digest> waiting_plan_digest;
    std::optional<Duration> ready_time;
    std::optional<Duration> notice_time;
    // A report of the primary before this time shows that the hedge was needless.
    Duration needless_time = Duration::min();
    bool is_reported = false;
  };

  [[nodiscard]] Duration compute_due_time(const BackupPass& pass) const;
  void send_notices();
  void release_due_passes();

  Environment& environment_;
  HedgeDelay& delay_;
  SnapshotId snapshot_id_;
  Duration expected_own_duration_;
  std::function<void(const Digest&)> on_due_;
  // A later pass has no time to spare, so the minimum delay no longer applies. It is well after the start of
  // speculation and the end of a large network's ingest, whose passes would all run twice.
  Duration late_time_;

  // The unfinished ones, by plan digest.
  std::map<Digest, OwnPass> own_passes_;
  // By backup.
  std::map<std::string, std::vector<InputFingerprint>> unsent_reports_;
  // The time during which `own_passes_` was not empty, until it last became so, and the start of the current interval.
  Duration own_duration_{0};
  Duration own_start_time_{0};
  Trigger notice_trigger_{environment_, [this] { send_notices(); }};

  std::map<InputFingerprint, BackupPass> passes_;
  Trigger due_trigger_{environment_, [this] { release_due_passes(); }};
};

}  // namespace gridse::protocol
