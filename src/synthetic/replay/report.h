#pragma once

// The replayer's output (docs/simulation.md). No text ends with a newline.

#include "synthetic/replay/snapshot_record.h"

namespace gridse::synthetic {

std::string format_snapshot_line(const SnapshotRecord& record);

class ReplaySummary {
 public:
  void add_record(const SnapshotRecord& record);

  // Returns the nearest-rank percentile over all snapshots, which may be infinite. Empty without snapshots.
  [[nodiscard]] std::optional<double> compute_wait_percentile_ms(std::size_t percent) const;

  [[nodiscard]] std::string format_text() const;
  // An infinite or unknown figure is null.
  [[nodiscard]] std::string format_json() const;

 private:
  [[nodiscard]] double compute_hit_rate() const;
  [[nodiscard]] std::uint64_t get_outcome_count(Outcome outcome) const;

  std::vector<double> waits_ms_;
  std::array<std::uint64_t, 3> outcome_counts_{};  // by Outcome
  std::uint64_t hit_count_ = 0;
  std::uint64_t stale_zone_count_ = 0;
  std::uint64_t suspect_zone_count_ = 0;
  std::uint64_t withheld_bus_count_ = 0;
  ErrorStatistics magnitude_errors_;
  ErrorStatistics phasor_errors_;
  ErrorStatistics published_sigmas_;
};

}  // namespace gridse::synthetic
