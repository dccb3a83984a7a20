#include "replay/snapshot_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/combine.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <set>

namespace gridse::replay {
namespace {

constexpr double kIntervalHalfWidthInSigmas = 1.96;

std::optional<Index> find_node(const grid::ElementIndex& index, Id id) {
  const std::optional<grid::ElementLocation> element = index.find_element(id);
  return element && element->component == grid::Component::kNode ? std::optional(element->index) : std::nullopt;
}

// In a loop of their own, the cache misses of the lookups overlap.
std::vector<std::optional<Index>> find_nodes(std::span<const ReceivedBus> buses, const grid::ElementIndex& index) {
  std::vector<std::optional<Index>> nodes(buses.size());
  std::ranges::transform(buses, nodes.begin(), [&](const ReceivedBus& bus) { return find_node(index, bus.id); });
  return nodes;
}

// A cluster that loses a reading still publishes magnitudes from its priors, so a magnitude alone does not prove a hit.
bool is_withheld(const ReceivedBus& bus, const SnapshotTruth& truth) {
  return !bus.u_pu || (truth.has_all_readings && (bus.is_inferred || !bus.u_angle));
}

// `nodes` has the index of each bus.
Index count_unmeasured_buses(const ReceivedEstimate& estimate, std::span<const std::optional<Index>> nodes,
                             const SnapshotTruth& truth) {
  // A part's feeder can have buses of another region, beyond a closed tie. Only another part knows their readings.
  const bool lacks_unknown_stream = std::ranges::any_of(estimate.missing_streams, [&](const std::string& stream) {
    return !std::ranges::binary_search(truth.known_streams, stream);
  });
  const auto lacks_reading = [&](std::optional<Index> node) {
    return node ? !truth.lacks_reading.empty() && truth.lacks_reading[*node] : lacks_unknown_stream;
  };
  const auto is_undetermined = [&](std::optional<Index> node) {
    if (!node) return lacks_unknown_stream;
    return !truth.has_all_readings && truth.undetermined_nodes.valid() && truth.undetermined_nodes.get()[*node];
  };
  boost::unordered_flat_set<Id> measured_zone_ids;
  for (const auto& [bus, node] : boost::combine(estimate.buses, nodes)) {
    if (!lacks_reading(node)) measured_zone_ids.insert(bus.zone_id);
  }
  Index count = 0;
  for (const auto& [bus, node] : boost::combine(estimate.buses, nodes)) {
    if (is_withheld(bus, truth) && (!measured_zone_ids.contains(bus.zone_id) || is_undetermined(node))) ++count;
  }
  return count;
}

void add_voltage_errors(const ReceivedBus& bus, Complex true_voltage, SnapshotRecord& record) {
  if (!bus.u_pu || (*bus.u_pu == 0 && true_voltage == 0.0)) return;
  const double error = *bus.u_pu - std::sqrt(std::norm(true_voltage));
  record.magnitude_errors.add_sample(error);
  record.coverage.add_sample(std::abs(error) <= kIntervalHalfWidthInSigmas * bus.u_sigma_pu.value_or(0));
  if (bus.u_angle)
    record.phasor_errors.add_sample(std::sqrt(std::norm(*bus.u_pu * std::polar(1.0, *bus.u_angle) - true_voltage)));
}

void add_published_record(const SnapshotRecord& record, SnapshotRecord& total) {
  total.is_hit = total.is_hit && record.is_hit;
  total.has_lost_frame = total.has_lost_frame || record.has_lost_frame;
  total.wait_ms = std::max(total.wait_ms, record.wait_ms);
  total.zone_count += record.zone_count;
  total.stale_zone_count += record.stale_zone_count;
  total.suspect_zone_count += record.suspect_zone_count;
  total.bus_count += record.bus_count;
  total.withheld_bus_count += record.withheld_bus_count;
  total.unmeasured_bus_count += record.unmeasured_bus_count;
  total.magnitude_errors.merge_samples(record.magnitude_errors);
  total.phasor_errors.merge_samples(record.phasor_errors);
  total.published_sigmas.merge_samples(record.published_sigmas);
  total.coverage.merge_samples(record.coverage);
  total.suspect_share.merge_samples(record.suspect_share);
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

void Proportion::add_sample(bool is_match) { merge_samples({is_match ? 1U : 0U, 1}); }

void Proportion::merge_samples(const Proportion& other) {
  match_count += other.match_count;
  sample_count += other.sample_count;
}

std::optional<double> Proportion::get_fraction() const {
  if (sample_count == 0) return std::nullopt;
  return static_cast<double>(match_count) / static_cast<double>(sample_count);
}

SnapshotRecord assess_estimate(const ReceivedEstimate& estimate, double wait_ms, const HitCriteria& criteria,
                               const grid::ElementIndex& index, const SnapshotTruth& truth) {
  if (estimate.skip_reason) {
    return {.snapshot_id = estimate.snapshot_id, .outcome = Outcome::kSkipped, .reason = *estimate.skip_reason};
  }
  SnapshotRecord record{.snapshot_id = estimate.snapshot_id,
                        .outcome = Outcome::kPublished,
                        .wait_ms = wait_ms,
                        .topology_version = estimate.topology_version,
                        .zone_count = estimate.zone_count,
                        .stale_zone_count = estimate.stale_zone_count,
                        .suspect_zone_count = static_cast<Index>(estimate.suspect_zone_ids.size()),
                        .bus_count = static_cast<Index>(estimate.buses.size())};
  const std::vector<std::optional<Index>> nodes = find_nodes(estimate.buses, index);
  const std::vector<std::optional<Index>> phase_nodes = find_nodes(estimate.phases, index);
  record.withheld_bus_count = static_cast<Index>(
      std::ranges::count_if(estimate.buses, [&](const ReceivedBus& bus) { return is_withheld(bus, truth); }));
  for (const auto& [bus, node] :
       estimate.phases.empty() ? boost::combine(estimate.buses, nodes) : boost::combine(estimate.phases, phase_nodes)) {
    if (bus.u_pu > 0.0) record.suspect_share.add_sample(estimate.suspect_zone_ids.contains(bus.zone_id));
    if (!node) continue;
    if (bus.u_pu > 0.0 && bus.u_sigma_pu) record.published_sigmas.add_sample(*bus.u_sigma_pu);
    const Index conductor = bus.phase ? (grid::kPhaseCount * *node) + *bus.phase : *node;
    if (!truth.voltages.empty() && truth.is_three_phase == bus.phase.has_value())
      add_voltage_errors(bus, truth.voltages.at(conductor), record);
  }
  if (record.withheld_bus_count > 0) {
    record.unmeasured_bus_count = count_unmeasured_buses(estimate, nodes, truth);
  }
  record.has_lost_frame = std::ranges::any_of(
      estimate.missing_streams, [&](const std::string& stream) { return truth.timely_streams.contains(stream); });
  record.is_hit = wait_ms <= criteria.deadline_ms && record.stale_zone_count == 0 && !record.has_lost_frame &&
                  (record.withheld_bus_count == record.unmeasured_bus_count || criteria.allow_unobservable);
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
