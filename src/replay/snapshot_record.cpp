#include "replay/snapshot_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace gridse::replay {
namespace {

void add_voltage_errors(const ReceivedBus& bus, Complex true_voltage, SnapshotRecord& record) {
  if (!bus.u_pu || (*bus.u_pu == 0 && true_voltage == 0.0)) return;
  record.magnitude_errors.add_sample(*bus.u_pu - std::abs(true_voltage));
  if (bus.u_angle) record.phasor_errors.add_sample(std::abs(*bus.u_pu * std::polar(1.0, *bus.u_angle) - true_voltage));
}

void add_published_record(const SnapshotRecord& record, SnapshotRecord& total) {
  total.is_hit = total.is_hit && record.is_hit;
  total.wait_ms = std::max(total.wait_ms, record.wait_ms);
  total.zone_count += record.zone_count;
  total.stale_zone_count += record.stale_zone_count;
  total.suspect_zone_count += record.suspect_zone_count;
  total.bus_count += record.bus_count;
  total.withheld_bus_count += record.withheld_bus_count;
  total.magnitude_errors.merge_samples(record.magnitude_errors);
  total.phasor_errors.merge_samples(record.phasor_errors);
  total.published_sigmas.merge_samples(record.published_sigmas);
}

std::set<std::string> collect_labels(std::span<const SnapshotRecord> records) {
  std::set<std::string> labels;
  for (const SnapshotRecord& record : records) {
    if (record.outcome == Outcome::kPublished) labels.insert(fmt::format("topology {}", record.topology_version));
    if (record.outcome == Outcome::kSkipped) labels.insert("skipped");
  }
  return labels;
}

}  // namespace

void ErrorStatistics::add_sample(double error) {
  ++sample_count;
  sum_of_squares += error * error;
  maximum = std::max(maximum, std::abs(error));
}

void ErrorStatistics::merge_samples(const ErrorStatistics& other) {
  sample_count += other.sample_count;
  sum_of_squares += other.sum_of_squares;
  maximum = std::max(maximum, other.maximum);
}

std::optional<double> ErrorStatistics::get_rms() const {
  if (sample_count == 0) return std::nullopt;
  return std::sqrt(sum_of_squares / static_cast<double>(sample_count));
}

std::optional<double> ErrorStatistics::get_maximum() const {
  return sample_count == 0 ? std::nullopt : std::optional(maximum);
}

SnapshotRecord assess_estimate(const ReceivedEstimate& estimate, double wait_ms, const HitCriteria& criteria,
                               const grid::ElementIndex& index, std::span<const Complex> true_voltages) {
  if (estimate.skip_reason) {
    return {.snapshot_id = estimate.snapshot_id, .outcome = Outcome::kSkipped, .reason = *estimate.skip_reason};
  }
  SnapshotRecord record{.snapshot_id = estimate.snapshot_id,
                        .outcome = Outcome::kPublished,
                        .wait_ms = wait_ms,
                        .topology_version = estimate.topology_version,
                        .zone_count = estimate.zone_count,
                        .stale_zone_count = estimate.stale_zone_count,
                        .suspect_zone_count = estimate.suspect_zone_count,
                        .bus_count = static_cast<Index>(estimate.buses.size())};
  for (const ReceivedBus& bus : estimate.buses) {
    if (!bus.u_pu || !bus.u_angle) ++record.withheld_bus_count;
    const std::optional<grid::ElementLocation> node = index.find_element(bus.id);
    if (!node || node->component != grid::Component::kNode) continue;
    if (bus.u_pu > 0.0 && bus.u_sigma_pu) record.published_sigmas.add_sample(*bus.u_sigma_pu);
    if (!true_voltages.empty()) add_voltage_errors(bus, true_voltages[node->index], record);
  }
  record.is_hit = wait_ms <= criteria.deadline_ms && record.stale_zone_count == 0 &&
                  (record.withheld_bus_count == 0 || criteria.allow_unobservable);
  return record;
}

SnapshotRecord combine_records(std::span<const SnapshotRecord> records, std::optional<Index> expected_bus_count) {
  if (const std::set<std::string> labels = collect_labels(records); labels.size() > 1) {
    return {.snapshot_id = records.front().snapshot_id,
            .outcome = Outcome::kInconsistent,
            .reason = fmt::to_string(fmt::join(labels, " and "))};
  }
  SnapshotRecord total = *std::ranges::max_element(records, {}, &SnapshotRecord::outcome);
  if (total.outcome != Outcome::kPublished) return total;
  for (const SnapshotRecord& record : records.subspan(1)) add_published_record(record, total);
  if (expected_bus_count && total.bus_count != *expected_bus_count) {
    total.is_hit = false;
    total.withheld_bus_count += *expected_bus_count - std::min(total.bus_count, *expected_bus_count);
  }
  return total;
}

}  // namespace gridse::replay
