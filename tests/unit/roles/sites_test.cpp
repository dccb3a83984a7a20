// A cluster with sites, or with two tolerated failures, under the loss of what it promises to survive.

#include "cluster/log_keys.h"
#include "cluster/placement/placement.h"
#include "cluster/role_names.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

class SitesTest : public ClusterTest {
 public:
  // Each name is a machine, and starts with the letter of its site.
  void lay_out_role(NodeRole role, const std::vector<std::string>& machines) {
    std::erase_if(cluster.nodes, [role](const NodeDescription& node) { return node.role == role; });
    for (int index = 0; const std::string& machine : machines) {
      cluster.nodes.push_back(
          {.name = fmt::format("{}-{}", get_role_name(role), index++), .role = role, .machine = machine});
    }
  }

  void lay_out_two_centres() {
    lay_out_role(NodeRole::kStore, {"A1", "A2", "A3", "B1", "B2", "B3", "W1"});
    lay_out_role(NodeRole::kCoordinator, {"A1", "B1"});
    lay_out_role(NodeRole::kGateway, {"A2", "B2"});
    lay_out_role(NodeRole::kWorker, {"A1", "A2", "A3", "B1", "B2", "B3"});
  }

  void name_sites() {
    for (NodeDescription& node : cluster.nodes) {
      node.site = node.machine.substr(0, 1);
    }
  }

  // Applies to the machines whose names start with `prefix`.
  void destroy_machines(std::string_view prefix) {
    for (const NodeDescription& node : cluster.nodes) {
      if (node.machine.starts_with(prefix)) {
        simulation.get_node(node.name).kill();
        disks.erase(node.name);
      }
    }
  }

  void restart_machines(std::string_view prefix) {
    for (const NodeDescription& node : cluster.nodes) {
      if (node.machine.starts_with(prefix)) {
        start_node(node);
        simulation.run_for(3s);
      }
    }
  }

  // Every blob of the estimate must be on a disk that remains.
  void expect_stored(const SnapshotOutcome& outcome) {
    std::vector<BlobReference> references = {outcome.record.last_publication().manifest()};
    std::ranges::transform(outcome.feeders, std::back_inserter(references), &FeederManifest::shard);
    for (const BlobReference& reference : references) {
      EXPECT_TRUE(std::ranges::any_of(disks, [&](const auto& entry) { return entry.second->contains_blob(reference); }))
          << fmt::to_string(fmt::join(reference.stores(), " "));
    }
  }
};

TEST_F(SitesTest, EstimatesOfOneSitesOutageSurviveTheLossOfTheOther) {
  lay_out_two_centres();
  name_sites();
  start_cluster();
  run_snapshot();
  destroy_machines("B");
  std::vector<SnapshotOutcome> outcomes;
  for (int count = 0; count < 5; ++count) {
    expect_complete_estimate(outcomes.emplace_back(run_snapshot()), 100ms);
  }
  destroy_machines("A");
  std::ranges::for_each(outcomes, std::bind_front(&SitesTest::expect_stored, this));
}

TEST_F(SitesTest, TwinsReturnToASiteThatWasDown) {
  lay_out_two_centres();
  name_sites();
  start_cluster();
  destroy_machines("B");
  simulation.run_for(10s);
  restart_machines("B");
  simulation.run_for(10s);
  destroy_machines("A");
  expect_complete_estimate(run_snapshot(), 100ms);
}

TEST_F(SitesTest, RunningClusterMovesItsCopiesAndTwinsToNewSites) {
  lay_out_two_centres();
  start_cluster();
  const SnapshotOutcome earlier = run_snapshot();
  name_sites();
  restart_machines("");
  simulation.run_for(20s);
  destroy_machines("A");
  expect_complete_estimate(run_snapshot(), 100ms);
  destroy_machines("B");
  expect_stored(earlier);
}

TEST_F(SitesTest, CutBetweenTwoSitesMovesNoFeeder) {
  lay_out_two_centres();
  name_sites();
  start_cluster();
  simulation.run_for(10s);
  const auto get_site = [this](const std::string& name) {
    const auto node = std::ranges::find(cluster.nodes, name, &NodeDescription::name);
    return node == cluster.nodes.end() ? "" : node->site;
  };
  drop_messages([=](const std::string& sender, const std::string& receiver, const Envelope&) {
    return std::set{get_site(sender), get_site(receiver)} == std::set<std::string>{"A", "B"};
  });
  const KeyValue& placement = simulation.get_key_value_store().get_entries().at(kPlacementKey);
  const std::int64_t revision = placement.mod_revision;
  for (int count = 0; count < 10; ++count) {
    expect_complete_estimate(run_snapshot(), 100ms);
  }
  EXPECT_EQ(placement.mod_revision, revision);
}

class TwoFailuresTest : public SitesTest, public testing::WithParamInterface<std::tuple<int, int>> {};

// The first machine is down while the estimate is published, and both disks are lost before any catch-up.
TEST_P(TwoFailuresTest, SecondFailureBeforeACatchUpLosesNothing) {
  const auto [first, distance] = GetParam();
  cluster.tolerated_failures = 2;
  lay_out_role(NodeRole::kStore, {"0", "1", "2", "3", "4"});
  lay_out_role(NodeRole::kCoordinator, {"0", "1", "2"});
  lay_out_role(NodeRole::kGateway, {"3", "4", "0"});
  lay_out_role(NodeRole::kWorker, {"0", "1", "2", "3", "4"});
  start_cluster();
  run_snapshot();
  destroy_machines(std::to_string(first));
  const SnapshotOutcome outcome = run_snapshot();
  destroy_machines(std::to_string((first + distance) % 5));
  expect_complete_estimate(outcome, 100ms);
  expect_complete_estimate(run_snapshot(), 100ms);
}

INSTANTIATE_TEST_SUITE_P(AllPairs, TwoFailuresTest, testing::Combine(testing::Range(0, 5), testing::Values(1, 2)));

}  // namespace
}  // namespace gridse::protocol
