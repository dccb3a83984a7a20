#pragma once

// The replayer's output (docs/simulation.md). No text ends with a newline.

#include <filesystem>
#include <map>

#include "replay/snapshot_record.h"

namespace gridse::replay {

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
  std::array<std::uint64_t, 4> outcome_counts_{};  // by Outcome
  std::map<std::string, std::uint64_t> reason_counts_;
  std::uint64_t hit_count_ = 0;
  std::uint64_t stale_zone_count_ = 0;
  std::uint64_t suspect_zone_count_ = 0;
  std::uint64_t withheld_bus_count_ = 0;
  std::uint64_t unmeasured_bus_count_ = 0;
  std::uint64_t lost_frame_snapshot_count_ = 0;
  ErrorStatistics magnitude_errors_;
  ErrorStatistics phasor_errors_;
  ErrorStatistics published_sigmas_;
  Proportion coverage_;
  Proportion suspect_share_;
};

// Prints to standard output.
class ReportPrinter {
 public:
  void print_record(const SnapshotRecord& record);
  // Also writes the summary as JSON, unless `summary_path` is empty.
  void print_summary(const std::filesystem::path& summary_path) const;

 private:
  ReplaySummary summary_;
};

}  // namespace gridse::replay
