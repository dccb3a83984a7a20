#include "replay/report.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "common/file_io.h"
#include "common/json_writer.h"
#include "common/standard_output.h"

namespace gridse::replay {
namespace {

constexpr std::array kOutcomeNames{"published", "skipped", "not received", "inconsistent"};

void print_line(const std::string& line) {
  fmt::print("{}\n", line);
  flush_standard_output();
}

std::string format_nonzero_count(std::uint64_t count, std::string_view label) {
  return count == 0 ? "" : fmt::format(" ({} {})", count, label);
}

}  // namespace

std::string format_snapshot_line(const SnapshotRecord& record) {
  const std::string prefix =
      fmt::format("{:%H:%M:%S}.{:03}Z  snapshot {}  {:4}", fmt::gmtime(record.snapshot_id / 1000),
                  record.snapshot_id % 1000, record.snapshot_id, record.is_hit ? "hit" : "MISS");
  if (record.outcome != Outcome::kPublished) {
    return fmt::format("{}  {}: {:?}", prefix, kOutcomeNames.at(static_cast<std::size_t>(record.outcome)),
                       record.reason);
  }
  const std::optional<double> rms_error = record.magnitude_errors.get_rms();
  return fmt::format("{}  wait {:6.1f} ms  topology {}  {} zones{}{}  {} buses{}{}{}{}", prefix, record.wait_ms,
                     record.topology_version, record.zone_count, format_nonzero_count(record.stale_zone_count, "stale"),
                     format_nonzero_count(record.suspect_zone_count, "suspect"), record.bus_count,
                     format_nonzero_count(record.withheld_bus_count - record.unmeasured_bus_count, "withheld"),
                     format_nonzero_count(record.unmeasured_bus_count, "unmeasured"),
                     record.has_lost_frame ? "  lost frame" : "",
                     rms_error ? fmt::format("  error {:.1e} pu", *rms_error) : "");
}

void ReplaySummary::add_record(const SnapshotRecord& record) {
  waits_ms_.push_back(record.wait_ms);
  ++outcome_counts_.at(static_cast<std::size_t>(record.outcome));
  if (record.is_hit) ++hit_count_;
  if (record.has_lost_frame) ++lost_frame_snapshot_count_;
  if (!record.reason.empty()) ++reason_counts_[record.reason];
  stale_zone_count_ += record.stale_zone_count;
  suspect_zone_count_ += record.suspect_zone_count;
  withheld_bus_count_ += record.withheld_bus_count;
  unmeasured_bus_count_ += record.unmeasured_bus_count;
  magnitude_errors_.merge_samples(record.magnitude_errors);
  phasor_errors_.merge_samples(record.phasor_errors);
  published_sigmas_.merge_samples(record.published_sigmas);
  coverage_.merge_samples(record.coverage);
  suspect_share_.merge_samples(record.suspect_share);
}

std::optional<double> ReplaySummary::compute_wait_percentile_ms(std::size_t percent) const {
  if (waits_ms_.empty()) return std::nullopt;
  std::vector<double> sorted = waits_ms_;
  std::ranges::sort(sorted);
  return sorted.at((percent * sorted.size() - 1) / 100);
}

std::string ReplaySummary::format_text() const {
  std::string text = fmt::format("snapshots: {} ({} published, {} skipped, {} not received)", waits_ms_.size(),
                                 get_outcome_count(Outcome::kPublished), get_outcome_count(Outcome::kSkipped),
                                 get_outcome_count(Outcome::kNotReceived));
  if (waits_ms_.empty()) return text;
  text += format_nonzero_count(get_outcome_count(Outcome::kInconsistent), "INCONSISTENT");
  if (const std::optional<double> rms_error = magnitude_errors_.get_rms()) {
    text += fmt::format("\nvoltage magnitude error: RMS {:.2e} pu, max {:.2e} pu (published sigma: RMS {:.2e} pu)",
                        *rms_error, magnitude_errors_.get_maximum().value(), published_sigmas_.get_rms().value_or(0));
  }
  if (const std::optional<double> coverage = coverage_.get_fraction()) {
    text += fmt::format("\ncoverage of the 95% intervals: {:.2f}%", 100 * *coverage);
  }
  if (const std::optional<double> share = suspect_share_.get_fraction()) {
    text += fmt::format("\nbuses in suspect zones: {:.2f}%", 100 * *share);
  }
  return text + fmt::format("\nhit rate: {:.2f}% ({} of {})\nwait: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms",
                            100 * compute_hit_rate(), hit_count_, waits_ms_.size(),
                            compute_wait_percentile_ms(50).value(), compute_wait_percentile_ms(99).value(),
                            compute_wait_percentile_ms(100).value());
}

std::string ReplaySummary::format_json() const {
  JsonWriter writer;
  writer.begin_object();
  writer.write_member("snapshot_count", waits_ms_.size());
  writer.write_member("published_count", get_outcome_count(Outcome::kPublished));
  writer.write_member("skipped_count", get_outcome_count(Outcome::kSkipped));
  writer.write_member("not_received_count", get_outcome_count(Outcome::kNotReceived));
  writer.write_member("inconsistent_count", get_outcome_count(Outcome::kInconsistent));
  writer.write_key("reason_counts");
  writer.begin_object();
  for (const auto& [reason, count] : reason_counts_) {
    writer.write_escaped_key(reason);
    writer.write_value(count);
  }
  writer.end_object();
  writer.write_member("hit_count", hit_count_);
  writer.write_member("hit_rate", compute_hit_rate());
  writer.write_member("wait_p50_ms", compute_wait_percentile_ms(50));
  writer.write_member("wait_p99_ms", compute_wait_percentile_ms(99));
  writer.write_member("wait_max_ms", compute_wait_percentile_ms(100));
  writer.write_member("stale_zone_count", stale_zone_count_);
  writer.write_member("suspect_zone_count", suspect_zone_count_);
  writer.write_member("withheld_bus_count", withheld_bus_count_);
  writer.write_member("unmeasured_bus_count", unmeasured_bus_count_);
  writer.write_member("lost_frame_snapshot_count", lost_frame_snapshot_count_);
  writer.write_member("suspect_share", suspect_share_.get_fraction());
  writer.write_member("coverage", coverage_.get_fraction());
  writer.write_member("rms_error_pu", magnitude_errors_.get_rms());
  writer.write_member("max_error_pu", magnitude_errors_.get_maximum());
  writer.write_member("rms_phasor_error_pu", phasor_errors_.get_rms());
  writer.write_member("rms_sigma_pu", published_sigmas_.get_rms());
  writer.end_object();
  return writer.take_text();
}

double ReplaySummary::compute_hit_rate() const {
  return waits_ms_.empty() ? 0 : static_cast<double>(hit_count_) / static_cast<double>(waits_ms_.size());
}

std::uint64_t ReplaySummary::get_outcome_count(Outcome outcome) const {
  return outcome_counts_.at(static_cast<std::size_t>(outcome));
}

void ReportPrinter::print_record(const SnapshotRecord& record) {
  summary_.add_record(record);
  print_line(format_snapshot_line(record));
}

void ReportPrinter::print_summary(const std::filesystem::path& summary_path) const {
  print_line(summary_.format_text());
  if (!summary_path.empty()) write_file_atomically(summary_path, summary_.format_json() + "\n");
}

}  // namespace gridse::replay
