// Two of several stores are down.

#include "cluster/areas.h"
#include "cluster/log_keys.h"
#include "cluster/placement/placement.h"
#include "cluster/record_codec.h"
#include "cluster/timeouts.h"
#include "records/model/compiled_model.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

class UnwritableStoresTest : public ClusterTest {
 protected:
  UnwritableStoresTest() { cluster = describe_test_cluster(kDefaultPeriod, 3, 2, /*store_count=*/9); }

  [[nodiscard]] std::vector<std::string> select_stores(std::int64_t key) const {
    return protocol::select_stores(cluster.get_store_pool(), key);
  }

  // Kills two stores of a feeder that hold no manifest, and returns the feeder's index in the network.
  int kill_stores_of_one_feeder() {
    const std::vector<std::string> manifest_stores = select_stores(kManifestKey);
    const SnapshotOutcome outcome = run_snapshot();
    for (int index = 0; index < std::ssize(outcome.feeders); ++index) {
      std::vector<std::string> stores = select_stores(outcome.feeders[index].feeder_id());
      std::erase_if(stores, [&](const std::string& store) { return std::ranges::count(manifest_stores, store) > 0; });
      if (stores.size() >= 2) {
        simulation.get_node(stores[0]).kill();
        simulation.get_node(stores[1]).kill();
        return index;
      }
    }
    throw std::logic_error("every feeder shares two stores with the manifests");
  }

  // Returns the initial topology record, without waiting for readiness.
  TopologyRecord start_with_model_of_earlier_release(const std::function<void(Model&)>& edit_model = {}) {
    start_cluster();
    TopologyRecord record = read_topology(kInitialTopologyVersion);
    intact_activation_ = {
        .request_id = "activation", .model = record.model(), .network_digest = record.network_digest()};
    if (edit_model) {
      auto model = decode_record<Model>(read_blob(record.model()));
      edit_model(model);
      const Blob blob = make_blob(encode_record(model), kPermanentSnapshotId, select_stores(kManifestKey));
      EXPECT_TRUE(write_blobs({blob}));
      *record.mutable_model() = blob.reference();
    }
    record.clear_compiler_version();
    for (const NodeDescription& node : cluster.nodes) {
      simulation.get_node(node.name).kill();
    }
    simulation.run_for(2s);
    MemoryKeyValueStore& etcd = simulation.get_key_value_store();
    etcd = {};
    etcd.apply_transaction(
        {.on_success = {PutOperation{kTopologyLog.get_record_key(kInitialTopologyVersion), encode_record(record)},
                        PutOperation{kTopologyLog.get_head_key(), encode_record(record)}}});
    start_all_nodes();
    return record;
  }

  std::vector<std::string> read_problems() {
    NodeReport report;
    SimulatedNode& node = simulation.start_node("probe");
    node.add_message_handler(
        [&report](const std::string&, const Envelope& message) { report = message.pong().report(); });
    Envelope ping;
    ping.set_ping(1);
    node.send_message("coordinator-0", ping);
    simulation.run_for(100ms);
    node.kill();
    return {report.problems().begin(), report.problems().end()};
  }

  void expect_problem_until_activation(const std::string& text) {
    simulation.run_for(2 * kModelTransferTimeout);
    EXPECT_THAT(read_problems(), testing::ElementsAre(testing::HasSubstr(text)));
    change_topology(intact_activation_);
    simulation.run_for(3s);
    EXPECT_THAT(read_problems(), testing::IsEmpty());
    EXPECT_EQ(run_snapshot().record.skip_reason(), "");
  }

  TopologyChangeRequest intact_activation_;
};

TEST_F(UnwritableStoresTest, ModelThatIsTooLargeForTheUpgradeIsAProblem) {
  start_with_model_of_earlier_release([](Model& model) {
    while (!is_too_large_to_load(model)) {
      *model.add_network_chunks() = model.network_chunks(0);
    }
  });
  expect_problem_until_activation("may be wrong");
}

TEST_F(UnwritableStoresTest, LostChunkThatBlocksTheUpgradeIsAProblem) {
  start_with_model_of_earlier_release(
      [](Model& model) { model.mutable_network_chunks(0)->set_digest(compute_digest("")); });
  expect_problem_until_activation("snapshots are skipped until `gridse model activate`");
}

TEST_F(UnwritableStoresTest, SwitchInTheirFeederStopsNoPublication) {
  start_cluster();
  const int feeder_index = kill_stores_of_one_feeder();
  change_topology({.request_id = "open",
                   .update_json = fmt::format(R"({{"line": [{{"id": {}, "from_status": 0}}]}})",
                                              ThreeFeederNetwork::get_line_id(feeder_index, 120))});
  simulation.run_for(3s);
  const SnapshotOutcome outcome = run_snapshot();
  ASSERT_TRUE(is_published(outcome.record)) << outcome.record.skip_reason();
  EXPECT_EQ(outcome.manifest.topology_version(), kInitialTopologyVersion + 1);
}

TEST_F(UnwritableStoresTest, ModelOfAnEarlierReleaseIsCompiledAgain) {
  const TopologyRecord record = start_with_model_of_earlier_release();
  simulation.get_node(record.model().stores(0)).kill();
  simulation.get_node(record.model().stores(1)).kill();
  simulation.run_for(20s);
  ASSERT_EQ(gateways.at("gateway-0")->find_unready_reason(), std::nullopt);
  EXPECT_EQ(read_topology(kInitialTopologyVersion + 1).compiler_version(), kCompilerVersion);
}

TEST_F(UnwritableStoresTest, NoEstimateUsesThePlansOfAnEarlierRelease) {
  const TopologyRecord record = start_with_model_of_earlier_release();
  simulation.get_node(record.model().stores(0)).kill();
  const BlobReference chunk = decode_record<Model>(read_blob(record.model())).network_chunks(0);
  drop_messages([&](const std::string&, const std::string&, const Envelope& message) {
    return message.has_store() && message.store().SerializeAsString().find(chunk.digest()) != std::string::npos;
  });
  simulation.run_for(3s);
  EXPECT_THAT(run_snapshot().record.skip_reason(), testing::HasSubstr("earlier release"));

  drop_messages([](const std::string&, const std::string&, const Envelope&) { return false; });
  simulation.run_for(2 * kModelTransferTimeout);
  const SnapshotOutcome outcome = run_snapshot();
  ASSERT_TRUE(is_published(outcome.record)) << outcome.record.skip_reason();
  EXPECT_EQ(outcome.manifest.topology_version(), kInitialTopologyVersion + 1);
}

TEST_F(UnwritableStoresTest, LateFramesCostOnlyTheirFeeder) {
  start_cluster();
  // The workers would otherwise use other stores.
  drop_messages([](auto&&, auto&&, const Envelope& message) { return message.store().has_unwritable_stores(); });
  kill_stores_of_one_feeder();
  simulation.run_for(3s);
  simulation.get_fault_model().get_message_delays = [](auto&&, auto&&, const Envelope& message) {
    return std::vector(message.store().has_unwritable_stores() ? 0 : 1, message.store().has_put_request() ? 70ms : 1ms);
  };
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.run_for(900ms);
  send_frames(snapshot_id);
  const SnapshotOutcome outcome = wait_for_outcome(snapshot_id);
  ASSERT_TRUE(is_published(outcome.record)) << outcome.record.skip_reason();
  EXPECT_EQ(std::ranges::count(outcome.feeders, false, &FeederManifest::has_shard), 1);
}

TEST_F(UnwritableStoresTest, OthersReplaceTheStoresOfTheManifestsAndOfAFeeder) {
  start_cluster();
  const std::vector<std::string> stores = select_stores(kManifestKey);
  simulation.get_node(stores[0]).kill();
  simulation.get_node(stores[1]).kill();
  simulation.run_for(4s);
  EXPECT_EQ(gateways.at("gateway-0")->find_unready_reason(), std::nullopt);
  expect_complete_estimate(run_snapshot());
}

TEST_F(UnwritableStoresTest, ClusterIsNotReadyWithoutTheStoresOfTheManifests) {
  cluster = describe_test_cluster();
  start_cluster();
  const std::vector<std::string> stores = select_stores(kManifestKey);
  disks.at(stores[0])->set_full(true);
  disks.at(stores[1])->set_full(true);
  run_snapshot();
  simulation.run_for(4s);
  EXPECT_THAT(gateways.at("gateway-0")->find_unready_reason().value_or(""), testing::HasSubstr(stores[0]));
  EXPECT_THAT(run_snapshot().record.skip_reason(), testing::HasSubstr(stores[0]));
  disks.at(stores[0])->set_full(false);
  simulation.run_for(3s);
  EXPECT_EQ(gateways.at("gateway-0")->find_unready_reason(), std::nullopt);
}

}  // namespace
}  // namespace gridse::protocol
