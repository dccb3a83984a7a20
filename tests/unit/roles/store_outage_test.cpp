// One store is wiped and one has missed the last switches, while the only store with their plans is down.

#include "blob_store/handoff.h"
#include "cluster/log_keys.h"
#include "cluster/placement/placement.h"
#include "cluster/timeouts.h"
#include "grid/network_json.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

class StoreOutageTest : public ClusterTest {
 protected:
  // Returns the last estimate before the outage.
  SnapshotOutcome start_outage(int switch_count, bool activates_model = false) {
    start_cluster();
    simulation.get_node("store-2").kill();
    for (int index = 0; index < switch_count; ++index) {
      const Id line_id = ThreeFeederNetwork::get_line_id(index % 2, 120 - index);
      change_topology({.request_id = std::to_string(index),
                       .update_json = fmt::format(R"({{"line": [{{"id": {}, "from_status": 0}}]}})", line_id)});
      run_snapshot();
    }
    if (activates_model) {
      activate_padded_model();
    }
    SnapshotOutcome outcome = run_snapshot();
    EXPECT_EQ(outcome.manifest.topology_version(), kInitialTopologyVersion + switch_count + activates_model);
    simulation.get_node("store-0").kill();
    *disks.at("store-1") = {};
    restart_nodes("store-1");
    restart_nodes("store-2");
    return outcome;
  }

  // The padding gives an equal network another digest.
  void activate_padded_model() {
    const std::vector<Blob> blobs = make_model_blobs(
        compile_model(grid::format_network(network.get_network()) + " ", {}), cluster.get_store_pool());
    ASSERT_TRUE(write_blobs(blobs));
    change_topology({.request_id = "activation",
                     .model = blobs.back().reference(),
                     .network_digest = decode_record<Model>(blobs.back().content()).network_digest()});
    run_snapshot();
  }

  void restart_nodes(std::string_view name_prefix) {
    for (const NodeDescription& node : cluster.nodes) {
      if (node.name.starts_with(name_prefix)) {
        start_node(node);
      }
    }
  }

  void restart_stateless_nodes() {
    for (const char* role : {"coordinator", "gateway", "worker"}) {
      restart_nodes(role);
    }
  }

  void expect_recovery(const SnapshotOutcome& earlier) {
    simulation.run_for(3s);
    const SnapshotOutcome outcome = run_snapshot();
    expect_complete_estimate(outcome);
    EXPECT_EQ(outcome.manifest.topology_version(), earlier.manifest.topology_version());
    EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, testing::IsEmpty());
    restart_nodes("store-0");
    EXPECT_THAT(audit_outcome(earlier).mismatched_feeder_ids, testing::IsEmpty());
  }
};

TEST_F(StoreOutageTest, PublishesAfterARestartOfAllNodes) {
  const SnapshotOutcome earlier = start_outage(2);
  restart_stateless_nodes();
  expect_recovery(earlier);
}

TEST_F(StoreOutageTest, PublishesIfOnlyTheWorkersLackThePlans) {
  const SnapshotOutcome earlier = start_outage(2);
  restart_nodes("worker");
  expect_recovery(earlier);
}

TEST_F(StoreOutageTest, ReadThatTimesOutWithdrawsNoLayout) {
  start_cluster();
  change_topology({.request_id = "open",
                   .update_json = fmt::format(R"({{"line": [{{"id": {}, "from_status": 0}}]}})",
                                              ThreeFeederNetwork::get_line_id(0, 120))});
  run_snapshot();
  run_snapshot();
  const auto get_revision = [this] {
    return simulation.get_key_value_store().get_entries().at(kLayoutsKey).mod_revision;
  };
  const std::int64_t expected_revision = get_revision();
  drop_messages([](const std::string& sender, auto&&, const Envelope& message) {
    return sender == "worker-0" && message.store().has_get_request();
  });
  restart_nodes("worker-0");
  simulation.run_for(3 * kModelTransferTimeout);
  EXPECT_EQ(get_revision(), expected_revision);
}

TEST_F(StoreOutageTest, ReplaysTheLogInsteadOfAnUnavailableCheckpoint) {
  coordinator_options.archive_record_count = 4;
  const SnapshotOutcome earlier = start_outage(6);
  simulation.get_key_value_store().apply_transaction(
      {.on_success = {DeleteOperation{kHintKeyPrefix, get_prefix_end(kHintKeyPrefix)}}});
  restart_nodes("coordinator");
  expect_recovery(earlier);
}

TEST_F(StoreOutageTest, ArchivedRecordsSurvive) {
  coordinator_options.archive_record_count = 2;
  const SnapshotOutcome earlier = start_outage(12);
  ASSERT_GT(count_keys("gridse/topology/archive/"), 0);
  ASSERT_GT(count_keys("gridse/commit/archive/"), 0);
  restart_stateless_nodes();
  EXPECT_EQ(read_commit_log().back().record.snapshot_id(), earlier.record.snapshot_id());
  expect_recovery(earlier);
}

TEST_F(StoreOutageTest, LargeUpdatesSurvive) {
  coordinator_options.inline_update_byte_limit = 1;
  const SnapshotOutcome earlier = start_outage(2);
  restart_stateless_nodes();
  expect_recovery(earlier);
}

TEST_F(StoreOutageTest, ModelAndActivationSurvive) {
  const SnapshotOutcome earlier = start_outage(2, /*activates_model=*/true);
  restart_stateless_nodes();
  expect_recovery(earlier);
}

TEST_F(StoreOutageTest, StaleZonesHaveTheirLastFreshSnapshotWithoutThePreviousEstimate) {
  const SnapshotOutcome earlier = start_outage(2);
  restart_stateless_nodes();
  simulation.run_for(3s);
  drop_messages([&](auto&&, const std::string& receiver, const Envelope& message) {
    return message.has_correction_batch() &&
           std::ranges::count(find_placed_workers(read_placement(), earlier.feeders.back().feeder_id()), receiver) > 0;
  });
  const SnapshotOutcome outcome = run_snapshot();
  ASSERT_EQ(outcome.record.skip_reason(), "");
  const std::vector<StaleZone> zones = outcome.get_stale_zones();
  ASSERT_FALSE(zones.empty());
  EXPECT_THAT(zones,
              testing::Each(testing::Property(&StaleZone::last_fresh_snapshot_id, earlier.record.snapshot_id())));
}

}  // namespace
}  // namespace gridse::protocol
