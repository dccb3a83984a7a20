#include "unit/roles/cluster_fixture.h"

#include <spdlog/spdlog.h>

#include "cluster/log_keys.h"
#include "cluster/tolerance_record.h"
#include "estimation/network_estimator.h"
#include "grid/network_json.h"
#include "grid/planning/planner.h"
#include "records/aggregate_keys.h"
#include "records/aggregates.pb.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

constexpr Duration kTimeout{20'000};

}  // namespace

std::vector<StaleZone> SnapshotOutcome::get_stale_zones() const {
  std::vector<StaleZone> zones;
  for (const FeederManifest& feeder : feeders) {
    zones.insert(zones.end(), feeder.stale_zones().begin(), feeder.stale_zones().end());
  }
  return zones;
}

ClusterTest::ClusterTest() {
  spdlog::set_level(spdlog::level::off);
  set_network(grid::format_network(network.get_network()));
  client_.add_message_handler(
      [this](const auto& sender, const auto& message) { blobs_.handle_message(sender, message); });
}

template <typename Result>
Result ClusterTest::wait_for_result(const auto& start) {
  std::optional<Result> result;
  start([&result](const auto& value) { result = value; });
  simulation.run_until([&result] { return result.has_value(); }, kTimeout);
  if (!result) {
    throw std::runtime_error("the operation returned no result before the timeout");
  }
  return *result;
}

void ClusterTest::start_cluster() {
  start_all_nodes();
  const auto is_ready = [](const auto& entry) { return !entry.second->find_unready_reason(); };
  ASSERT_TRUE(simulation.run_until([&] { return std::ranges::all_of(gateways, is_ready); }, kTimeout));
}

void ClusterTest::mark_aggregates_saved() {
  AggregateCursor cursor;
  cursor.set_saved_time_ms(std::numeric_limits<SnapshotId>::max());
  const PutOperation write{format_aggregate_key(kAggregateCursorPrefix, 0), encode_record(cursor)};
  wait_for_result<std::optional<TransactionResult>>(
      [&](auto callback) { client_.run_transaction({.on_success = {write}}, callback); });
}

void ClusterTest::drop_messages(const MessageFilter& is_dropped) {
  simulation.get_fault_model().get_message_delays = [is_dropped](const auto&... arguments) {
    return std::vector<Duration>(is_dropped(arguments...) ? 0 : 1, Duration(1));
  };
}

SnapshotId ClusterTest::begin_snapshot() {
  const SnapshotId snapshot_id = cluster.round_up_to_snapshot(simulation.get_time_ms() + 1);
  simulation.run_for(Duration(snapshot_id - simulation.get_time_ms()));
  return snapshot_id;
}

FrameResult ClusterTest::send_frame(const std::string& gateway, SnapshotId snapshot_id, const std::string& stream,
                                    const std::string& body) {
  return wait_for_result<FrameResult>(
      [&](auto callback) { gateways.at(gateway)->submit_frame(snapshot_id, stream, body, callback); });
}

void ClusterTest::send_frames(SnapshotId snapshot_id, int stream_count) {
  for (const auto& [name, gateway] : gateways) {
    for (int feeder = 0; feeder < stream_count && simulation.get_node(name).is_alive(); ++feeder) {
      const std::string stream = ThreeFeederNetwork::get_stream_name(feeder);
      gateway->submit_frame(snapshot_id, stream, grid::encode_binary_frame(network.make_frame(stream, snapshot_id)),
                            [](const auto&) {});
    }
  }
}

SnapshotOutcome ClusterTest::wait_for_outcome(SnapshotId snapshot_id) {
  const KeyValue& head = simulation.get_key_value_store().get_entries().at(kCommitLog.get_head_key());
  simulation.run_until([&] { return decode_record<CommitRecord>(head.value).snapshot_id() >= snapshot_id; }, kTimeout);
  SnapshotOutcome outcome{.wait = Duration(simulation.get_time_ms() - snapshot_id)};
  outcome.record = wait_for_result<std::vector<CommitEntry>>(
                       [&](auto callback) { log_reader_.read_commits(snapshot_id, 1, callback); })
                       .at(0)
                       .record;
  if (is_published(outcome.record)) {
    outcome.manifest = decode_record<Manifest>(read_blob(outcome.record.last_publication().manifest()));
    outcome.feeders = read_feeder_manifests(outcome.manifest, get_blob_reader());
  }
  return outcome;
}

SnapshotOutcome ClusterTest::run_snapshot(int stream_count) {
  const SnapshotId snapshot_id = begin_snapshot();
  send_frames(snapshot_id, stream_count);
  return wait_for_outcome(snapshot_id);
}

TopologyChangeResult ClusterTest::change_topology(const TopologyChangeRequest& request) {
  return wait_for_result<TopologyChangeResult>(
      [&](auto callback) { gateways.at("gateway-0")->submit_topology_change(request, callback); });
}

Digest ClusterTest::keep_unrelated_cause() {
  KeptCauses causes;
  causes.add_groups()->add_causes()->set_id(std::numeric_limits<Id>::max());
  const Blob blob = make_blob(encode_record(causes), kPermanentSnapshotId, cluster.get_node_names(NodeRole::kStore));
  EXPECT_TRUE(write_blobs({blob}));
  CalibrationChange change;
  change.set_action(CalibrationChange::REPLACE_CAUSES);
  change.set_source_version(read_topology(kInitialTopologyVersion).tolerances().version());
  *change.mutable_calibration() = blob.reference();
  EXPECT_EQ(change_topology({.request_id = "causes", .calibration_change = change}).status, IngestStatus::kAccepted);
  return blob.reference().digest();
}

bool ClusterTest::has_blob_reply(const Envelope& message, const Digest& digest) {
  return std::ranges::any_of(message.store().get_reply().blobs(),
                             [&digest](const Blob& blob) { return blob.reference().digest() == digest; });
}

TopologyRecord ClusterTest::read_topology(TopologyVersion version) {
  const auto entries = wait_for_result<std::vector<TopologyEntry>>(
      [&](auto callback) { log_reader_.read_topologies(version, 1, callback); });
  return entries.at(0).record;
}

grid::Network ClusterTest::read_network(TopologyVersion version) {
  grid::Network current = network.get_network();
  const grid::ElementIndex index(current);
  for (TopologyVersion next = kInitialTopologyVersion + 1; next <= version; ++next) {
    const TopologyRecord record = read_topology(next);
    const std::string update_json = record.has_update_blob() ? read_blob(record.update_blob()) : record.update_json();
    if (!update_json.empty()) {
      grid::apply_topology_change(grid::parse_topology_change(update_json, current, index), index, current);
    }
  }
  return current;
}

void ClusterTest::expect_complete_estimate(const SnapshotOutcome& outcome, Duration maximum_wait) {
  ASSERT_EQ(outcome.record.skip_reason(), "");
  ASSERT_EQ(outcome.get_stale_zones().size(), 0);
  EXPECT_LE(outcome.wait.count(), maximum_wait.count());

  const grid::SensorCatalog catalog(network.get_network());
  std::vector<grid::Reading> readings(catalog.get_entries().size());
  for (const std::string& stream : catalog.get_stream_names()) {
    const std::string body = grid::encode_json_frame(network.make_frame(stream, outcome.record.snapshot_id()));
    for (const auto& [sensor, reading] : grid::decode_frame(catalog, stream, body)) {
      readings[sensor] = reading;
    }
  }
  const grid::NetworkPlan plan =
      grid::Planner(network.get_network()).replan_network(read_network(outcome.manifest.topology_version()));
  std::vector<estimation::FeederResult> published_results;
  published_results.reserve(outcome.feeders.size());
  for (const FeederManifest& feeder : outcome.feeders) {
    published_results.push_back(
        results::decode_feeder_result(decode_record<Shard>(read_blob(feeder.shard())).result()));
  }
  const grid::Tolerances tolerances =
      decode_tolerances(read_topology(outcome.manifest.topology_version()).tolerances());
  std::vector<estimation::FeederResult> expected_results =
      estimation::NetworkEstimator(plan.get_feeder_plans(), {}, 1).estimate(plan.split_readings(readings), tolerances);
  for (estimation::FeederResult& result : expected_results) {
    result.evidence = {};
  }
  EXPECT_TRUE(published_results == expected_results);
}

AuditReport ClusterTest::audit_outcome(const SnapshotOutcome& outcome) {
  return wait_for_result<AuditReport>(
      [&](auto callback) { audit_estimate(client_, blobs_, outcome.record.last_publication(), callback); });
}

std::vector<CommitEntry> ClusterTest::read_commit_log() {
  std::vector<CommitEntry> log;
  while (true) {
    const SnapshotId next_id = log.empty() ? 0 : log.back().record.snapshot_id() + cluster.period.count();
    const auto entries = wait_for_result<std::vector<CommitEntry>>(
        [&](auto callback) { log_reader_.read_commits(next_id, 1, callback); });
    if (entries.empty()) {
      return log;
    }
    if (!log.empty()) {
      EXPECT_EQ(entries.front().record.first_snapshot_id(), next_id);
      EXPECT_EQ(entries.front().record.previous_digest(), log.back().digest);
    }
    log.push_back(entries.front());
  }
}

std::string ClusterTest::read_blob(const BlobReference& reference) {
  return wait_for_result<std::string>([&](auto callback) {
    blobs_.get_blobs({reference}, kTimeout, [callback](const auto& contents) { callback(contents.front()); });
  });
}

bool ClusterTest::write_blobs(const std::vector<Blob>& blobs, HintUse hints) {
  return wait_for_result<bool>([&](auto callback) { blobs_.put_blobs(blobs, kTimeout / 2, callback, hints); });
}

Placement ClusterTest::read_placement() {
  return decode_record<Placement>(simulation.get_key_value_store().get_entries().at(kPlacementKey).value);
}

}  // namespace gridse::protocol
