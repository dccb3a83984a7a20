// Writes a backup of a running cluster of one area, with a year of aggregates and alarms before its first snapshot.
//
// The rows are those of a small simulated preset, repeated for the cluster's elements. To save space, a day before the
// last week has rows only in the bucket of one bus.

#include <CLI/CLI.hpp>
#include <iostream>

#include "aggregates/accumulator.h"
#include "alarms/alarm_log.h"
#include "backup/backup_client.h"
#include "cluster/record_codec.h"
#include "common/file_io.h"
#include "grid/network_json.h"
#include "grid/sensor_catalog.h"
#include "records/aggregate_keys.h"
#include "support/offline_alarms.h"
#include "synthetic/generator/region_generator.h"

namespace gridse::aggregates {
namespace {

using protocol::AggregatePage;
using protocol::BlobReference;
// One per interval.
using Series = std::vector<Statistics>;

constexpr std::int64_t kPeriodMs = 2000;
constexpr std::int64_t kIntervalMs = 600'000;
constexpr std::int64_t kDayMs = kIntervalsPerBlock * kIntervalMs;
constexpr int kDayCount = 365;
constexpr int kCompleteDayCount = 7;

struct Options {
  std::filesystem::path cluster_file;
  std::filesystem::path network_file;
  std::filesystem::path output_directory;
  int interval_count = kIntervalsPerBlock;
  int alarm_count = 0;
};

std::map<Channel, std::vector<Series>> simulate_series(int interval_count) {
  synthetic::GeneratorOptions options{.scale = 0.01, .switching_interval = 500};
  options.conditions.effects = synthetic::list_named_effects().at("field");
  synthetic::RegionGenerator generator(options, synthetic::plan_regions(options).front());
  const grid::Network& network = generator.get_grid().network;
  const grid::ElementIndex index(network);
  const grid::SensorCatalog catalog(network);
  offline::SnapshotEstimator estimator(network, {.thread_count = 1});
  std::map<std::pair<Channel, Id>, Series> by_element;
  for (int interval = 0, snapshot_index = 0; interval < interval_count; ++interval) {
    Accumulator accumulator;
    for (; snapshot_index * kPeriodMs < (interval + 1) * kIntervalMs; ++snapshot_index) {
      const synthetic::GeneratedSnapshot snapshot = generator.generate_snapshot(snapshot_index);
      estimator.set_topology(snapshot.scenario.topology_change, index);
      const offline::SnapshotEstimate estimate = estimator.estimate_snapshot(
          grid::compute_snapshot_readings(catalog, snapshot.scenario.sensors, grid::UnlistedValues::kDrop));
      accumulator.add_estimate(alarms::convert_offline_estimate(estimate, snapshot_index), {});
    }
    for (const Row& row : accumulator.list_rows(0, kIntervalMs))
      by_element[{row.channel, row.element_id}].push_back(row.statistics);
  }
  std::map<Channel, std::vector<Series>> series;
  for (auto& [key, values] : by_element) series[key.first].push_back(std::move(values));
  return series;
}

class FilledSource final : public backup::BackupSource {
 public:
  explicit FilledSource(const Options& options)
      : cluster_(options.cluster_file),
        end_ms_(get_commit_head(cluster_.read_checkpoint({})).record.first_snapshot_id() / kDayMs * kDayMs) {
    const grid::Network network = grid::parse_network(read_file(options.network_file));
    add_aggregates(network, simulate_series(options.interval_count));
    add_alarms(network, options.alarm_count);
    fmt::print("{{\"bus_id\": {}, \"end_ms\": {}, \"bytes_per_day\": {}}}\n", network.nodes.front().id, end_ms_,
               day_byte_count_);
  }

  protocol::Checkpoint read_checkpoint(const std::optional<protocol::CommitEntry>& base) override {
    protocol::Checkpoint checkpoint = cluster_.read_checkpoint(base);
    const std::string state_key = protocol::format_aggregate_key(protocol::kAggregateStatePrefix, 0);
    const auto state_entry =
        std::ranges::find(*checkpoint.mutable_entries(), state_key, &protocol::Checkpoint::Entry::key);
    if (state_entry == checkpoint.entries().end()) throw InputError("the cluster has not saved an aggregate state yet");
    auto state = protocol::decode_record<protocol::AggregateState>(state_entry->value());
    *state.mutable_merged() = aggregate_page_;
    state_entry->set_value(protocol::encode_record(state));
    protocol::Checkpoint::Entry& alarm_entry = *checkpoint.add_entries();
    alarm_entry.set_key(protocol::format_aggregate_key(protocol::kAlarmPagePrefix, 0));
    alarm_entry.set_value(protocol::encode_record(alarm_page_));
    return checkpoint;
  }

  std::vector<protocol::Blob> read_blobs(const std::vector<BlobReference>& references) override {
    std::vector<protocol::Blob> blobs;
    std::vector<BlobReference> remaining;
    for (const BlobReference& reference : references) {
      const auto entry = blobs_.find(reference.SerializeAsString());
      entry == blobs_.end() ? remaining.push_back(reference) : blobs.push_back(entry->second);
    }
    if (!remaining.empty()) std::ranges::move(cluster_.read_blobs(remaining), std::back_inserter(blobs));
    return blobs;
  }

 private:
  // Each day has its own segment, as on a cluster.
  BlobReference add_blob(std::string content, std::int64_t time_ms) {
    const std::int64_t expiry_id = (time_ms - (time_ms % kDayMs)) + (365'000 * kDayMs);
    const protocol::Blob blob = protocol::make_blob(std::move(content), expiry_id, {"store-0", "store-1", "store-2"});
    blobs_[blob.reference().SerializeAsString()] = blob;
    return blob.reference();
  }

  void add_block(const protocol::AggregateIndex& index, std::int64_t first_ms, std::int64_t last_ms,
                 AggregatePage& page) {
    AggregateBlock& block = *page.add_blocks();
    block.set_first_start_ms(first_ms);
    block.set_last_start_ms(last_ms);
    *block.mutable_index() = add_blob(protocol::encode_record(index), last_ms);
    if (page.blocks_size() == kBlocksPerPage) {
      const BlobReference full_page = add_blob(protocol::encode_record(std::exchange(page, {})), last_ms);
      *page.mutable_earlier_page() = full_page;
    }
  }

  void add_aggregates(const grid::Network& network, const std::map<Channel, std::vector<Series>>& series) {
    std::vector<std::vector<std::pair<Id, Channel>>> buckets(kMergedBucketCount);
    const auto add_elements = [&buckets](const auto& elements, Channel channel) {
      for (const auto& element : elements) {
        buckets[get_bucket(element.id, kMergedBucketCount)].emplace_back(element.id, channel);
      }
    };
    add_elements(network.nodes, Channel::kVoltage);
    add_elements(network.lines, Channel::kLoading);
    add_elements(network.transformers, Channel::kLoading);
    const auto encode_rows = [&](Index bucket, std::int64_t start_ms) {
      std::vector<Row> rows;
      for (const auto& [id, channel] : buckets[bucket]) {
        const Series& values = series.at(channel)[static_cast<std::size_t>(id) % series.at(channel).size()];
        for (int interval = 0; interval < kIntervalsPerBlock; ++interval) {
          rows.push_back(
              {id, channel, start_ms + (interval * kIntervalMs), values[interval % values.size()], kIntervalMs});
        }
      }
      normalize_rows(rows);
      return encode_bucket(rows);
    };
    const Index measured_bucket = get_bucket(network.nodes.front().id, kMergedBucketCount);
    for (int age = kDayCount; age > 0; --age) {
      const std::int64_t start_ms = end_ms_ - (age * kDayMs);
      protocol::AggregateIndex index;
      day_byte_count_ = 0;
      for (Index bucket = 0; bucket < kMergedBucketCount; ++bucket) {
        const bool has_rows = age <= kCompleteDayCount || bucket == measured_bucket;
        std::string content = has_rows ? encode_rows(bucket, start_ms) : encode_bucket({});
        day_byte_count_ += content.size();
        *index.add_buckets()->mutable_rows() = add_blob(std::move(content), start_ms);
      }
      day_byte_count_ += index.ByteSizeLong();
      add_block(index, start_ms, start_ms + kDayMs - kIntervalMs, aggregate_page_);
    }
  }

  // They are spread evenly over the year, and last ten minutes each.
  void add_alarms(const grid::Network& network, int alarm_count) {
    alarms::AlarmState block;
    for (int index = 0; index < alarm_count; ++index) {
      const std::int64_t cleared_id = end_ms_ - (kDayCount * kDayMs / alarm_count * (alarm_count - index));
      alarms::Alarm& alarm = *block.add_evicted_alarms();
      alarm.set_id(alarms::kAlarmIdsPerArea + index);
      alarm.set_element_id(network.nodes[index % network.nodes.size()].id);
      alarm.set_feeder_id(index % 200);
      alarm.set_first_snapshot_id(cleared_id - kIntervalMs);
      alarm.set_raised_snapshot_id(cleared_id - kIntervalMs);
      alarm.set_reference_snapshot_id(cleared_id - kIntervalMs);
      alarm.set_violation_snapshot_id(cleared_id);
      alarm.set_observed_snapshot_id(cleared_id);
      alarm.set_cleared_snapshot_id(cleared_id);
      alarm.set_value(std::sqrt(0.9));
      alarm.set_peak_value(std::sqrt(0.88));
      alarm.set_sigma(std::sqrt(1e-5));
      alarm.set_limit(0.95);
      alarm.set_acknowledged_by("dispatcher");
      alarm.set_acknowledged_time_ms(cleared_id);
      if (block.evicted_alarms_size() == alarms::kAlarmsPerBlock || index + 1 == alarm_count) {
        const std::int64_t first_ms = block.evicted_alarms(0).raised_snapshot_id();
        protocol::AggregateIndex block_index;
        *block_index.add_buckets()->mutable_rows() =
            add_blob(protocol::encode_record(std::exchange(block, {})), cleared_id);
        add_block(block_index, first_ms, cleared_id, alarm_page_);
      }
    }
  }

  backup::BackupClient cluster_;
  std::int64_t end_ms_;
  // By serialized reference.
  std::map<std::string, protocol::Blob> blobs_;
  AggregatePage aggregate_page_;
  AggregatePage alarm_page_;
  // Of the newest day.
  std::size_t day_byte_count_ = 0;
};

}  // namespace
}  // namespace gridse::aggregates

int main(int argc, char** argv) try {
  gridse::aggregates::Options options;
  CLI::App app("Writes a backup of a running cluster, with a year of aggregates and alarms");
  app.add_option("--cluster", options.cluster_file, "Its cluster.json")->required();
  app.add_option("--network", options.network_file, "Its network file")->required();
  app.add_option("--output", options.output_directory, "An empty directory for the backup")->required();
  app.add_option("--intervals", options.interval_count, "To simulate, which then repeat")->check(CLI::Range(1, 144));
  app.add_option("--alarms", options.alarm_count, "In the year")->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);
  gridse::aggregates::FilledSource source(options);
  gridse::backup::BackupDirectory(options.output_directory).update_backup(source, /*should_verify=*/false);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
