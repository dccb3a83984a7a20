#include "synthetic/replay/snapshot_record.h"

#include <algorithm>
#include <cmath>

namespace gridse::synthetic {
namespace {

void add_voltage_errors(const ReceivedBus& bus, Complex true_voltage, SnapshotRecord& record) {
  if (!bus.u_pu || (*bus.u_pu == 0 && true_voltage == 0.0)) return;
  record.magnitude_errors.add_sample(*bus.u_pu - std::abs(true_voltage));
  if (bus.u_angle) record.phasor_errors.add_sample(std::abs(*bus.u_pu * std::polar(1.0, *bus.u_angle) - true_voltage));
}

}  // namespace

void ErrorStatistics::add_sample(double error) {
  ++sample_count_;
  sum_of_squares_ += error * error;
  maximum_ = std::max(maximum_, std::abs(error));
}

void ErrorStatistics::merge_samples(const ErrorStatistics& other) {
  sample_count_ += other.sample_count_;
  sum_of_squares_ += other.sum_of_squares_;
  maximum_ = std::max(maximum_, other.maximum_);
}

std::optional<double> ErrorStatistics::get_rms() const {
  if (sample_count_ == 0) return std::nullopt;
  return std::sqrt(sum_of_squares_ / static_cast<double>(sample_count_));
}

std::optional<double> ErrorStatistics::get_maximum() const {
  return sample_count_ == 0 ? std::nullopt : std::optional(maximum_);
}

SnapshotRecord assess_estimate(const ReceivedEstimate& estimate, double wait_ms, const HitCriteria& criteria,
                               const grid::Network& network, const grid::ElementIndex& index,
                               std::span<const Complex> true_voltages) {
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
  std::vector<bool> is_withheld(network.nodes.size(), true);
  for (const ReceivedBus& bus : estimate.buses) {
    const std::optional<grid::ElementLocation> node = index.find_element(bus.id);
    if (!node || node->component != grid::Component::kNode) continue;
    is_withheld[node->index] = !bus.u_pu || !bus.u_angle;
    if (bus.u_pu > 0.0 && bus.u_sigma_pu) record.published_sigmas.add_sample(*bus.u_sigma_pu);
    if (!true_voltages.empty()) add_voltage_errors(bus, true_voltages[node->index], record);
  }
  record.withheld_bus_count = static_cast<Index>(std::count(is_withheld.begin(), is_withheld.end(), true));
  record.is_hit = wait_ms <= criteria.deadline_ms && record.stale_zone_count == 0 &&
                  (record.withheld_bus_count == 0 || criteria.allow_unobservable);
  return record;
}

}  // namespace gridse::synthetic
