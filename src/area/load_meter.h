#pragma once

// Measures how long one area of several waits for its own workers and stores in one snapshot. The waits for sources and
// for other ranges do not count. The coordinators shed an area only on this evidence (cluster/load_shedding.h).

#include "area/round_context.h"

namespace gridse::protocol {

class LoadMeter {
 public:
  // kShards includes the area's manifest, which waits in the same stores' queues.
  enum class Awaited : std::uint8_t { kNothing, kPasses, kShards };

  explicit LoadMeter(RoundContext& round) : round_(round) {}

  // A factor or a shard has arrived.
  void record_result();
  // Called after each advance of the round. An area that sheds reports when it has all shards. That one, and any that
  // has waited for long, reports shortly before the commit cutoff.
  void advance_meter(Awaited awaited, const std::function<bool()>& lacks_known_frame);
  // If the area has given up a wait for shards, this is its last report.
  void report_withdrawal();

 private:
  void send_load(bool lacks_known_frame) const;

  RoundContext& round_;
  Awaited awaited_ = Awaited::kNothing;
  // Cluster times: the start of the current wait, and that or its last result.
  std::int64_t wait_start_time_ms_ = 0;
  std::int64_t result_time_ms_ = 0;
  Duration work_duration_{0};
  // Of the earlier waits.
  Duration stalled_duration_{0};
  bool is_finished_ = false;
  bool has_withdrawn_ = false;
  bool has_passed_report_time_ = false;
};

}  // namespace gridse::protocol
