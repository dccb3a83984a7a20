// What the status says about the copies, and whether it is true.

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <random>

#include "grid/binary_frame.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;
using protocol::NodeDescription;
using protocol::NodeRole;
using testing::Contains;
using testing::HasSubstr;
using Machines = std::set<std::string>;

struct SiteLayout {
  // The site of each machine. All have a store, and all but the witness W a worker. The first ones have a coordinator
  // and a gateway.
  std::string sites;
  bool names_sites = true;
  std::size_t tolerated_failures = 1;
};

class SiteCluster : public ServiceCluster {
 public:
  explicit SiteCluster(SiteLayout layout) : layout_(std::move(layout)) {
    do_all_nodes_answer_pings = true;
    cluster.nodes.clear();
    cluster.tolerated_failures = layout_.tolerated_failures;
    for (std::size_t index = 0; index < layout_.sites.size(); ++index) {
      const auto add_node = [&](std::string_view prefix, NodeRole role) {
        const std::string name = fmt::format("{}-{}", prefix, index);
        cluster.nodes.push_back({.name = name, .role = role, .machine = std::to_string(index), .url = name});
      };
      add_node("store", NodeRole::kStore);
      if (layout_.sites[index] != 'W') add_node("worker", NodeRole::kWorker);
      if (index <= layout_.tolerated_failures) {
        add_node("coordinator", NodeRole::kCoordinator);
        add_node("gateway", NodeRole::kGateway);
      }
    }
    if (layout_.names_sites) name_sites();
    start_services(network.get_network());
    wait_until_healthy();
  }

  // Takes effect at each node's next start.
  void name_sites() {
    for (NodeDescription& node : cluster.nodes) node.site = layout_.sites[std::stoi(node.machine)];
  }

  [[nodiscard]] Machines list_machines(char site) const {
    Machines machines;
    for (std::size_t index = 0; index < layout_.sites.size(); ++index) {
      if (layout_.sites[index] == site) machines.insert(std::to_string(index));
    }
    return machines;
  }

  // Every site, and every set of `tolerated_failures` machines.
  [[nodiscard]] std::vector<Machines> list_tolerated_losses() const {
    std::set<Machines> losses;
    for (std::size_t first = 0; first < layout_.sites.size(); ++first) {
      if (layout_.names_sites) losses.insert(list_machines(layout_.sites[first]));
      for (std::size_t second = 0; second < layout_.sites.size(); ++second) {
        losses.insert({std::to_string(first), std::to_string(layout_.tolerated_failures == 1 ? first : second)});
      }
    }
    return {losses.begin(), losses.end()};
  }

  void stop_machines(const Machines& machines, bool destroys_disks = false) {
    for (const NodeDescription& node : cluster.nodes) {
      if (!machines.contains(node.machine)) continue;
      simulation.get_node(node.name).kill();
      if (destroys_disks) disks.erase(node.name);
    }
  }

  void start_machines(const Machines& machines) {
    for (const NodeDescription& node : cluster.nodes) {
      if (!machines.contains(node.machine)) continue;
      node.role == NodeRole::kGateway ? start_gateway(std::stoi(node.machine)) : start_node(node);
    }
  }

  Exchange& send_to_live_gateway(net::HttpRequest request) {
    int gateway = 0;
    while (!simulation.get_node(fmt::format("gateway-{}", gateway)).is_alive()) ++gateway;
    return send_request(std::move(request), gateway);
  }

  Json get_status() { return send_to_live_gateway({.target = "/v1/status"}).parse_body(); }

  Json wait_for_status(const std::function<bool(const Json&)>& condition) {
    const std::int64_t deadline_ms = simulation.get_time_ms() + 120'000;
    Json status = get_status();
    for (; !condition(status) && simulation.get_time_ms() < deadline_ms; status = get_status()) {
      simulation.run_for(20ms);
    }
    EXPECT_TRUE(condition(status)) << status.at("problems");
    return status;
  }

  Json wait_until_healthy() {
    return wait_for_status([](const Json& status) { return status.at("healthy").get<bool>(); });
  }

  // Returns the IDs of those that were published, and keeps their bodies.
  std::vector<SnapshotId> publish_estimates(int count) {
    std::vector<SnapshotId> ids;
    for (int index = 0; index < count; ++index) {
      const SnapshotId id = begin_snapshot();
      for (const auto& [stream, sensor_ids] : network.get_network().streams) {
        send_to_live_gateway({.method = "POST",
                              .target = fmt::format("/v1/snapshots/{}/streams/{}", id, stream),
                              .body = net::share_bytes(grid::encode_binary_frame(network.make_frame(stream, 0)))});
      }
      const Exchange& outcome = send_to_live_gateway({.target = fmt::format("/v1/estimates/{}?wait_ms=5000", id)});
      if (outcome.status == 200 && outcome.parse_body().at("status") == "published") {
        estimates[ids.emplace_back(id)] = outcome.body;
      }
    }
    return ids;
  }

  // Reads through a restarted gateway, whose caches are empty.
  std::vector<SnapshotId> list_lost_estimates() {
    start_gateway(0);
    simulation.run_for(2s);
    std::vector<SnapshotId> ids;
    for (const auto& [id, body] : estimates) {
      if (send_request({.target = fmt::format("/v1/estimates/{}", id)}).body != body) ids.push_back(id);
    }
    return ids;
  }

  std::map<SnapshotId, std::string> estimates;

 private:
  SiteLayout layout_;
};

// Each destruction follows the first healthy status after an outage, with no time to spare.
TEST(RedundancyTest, HealthyClusterSurvivesEveryToleratedLoss) {
  for (const SiteLayout& layout :
       {SiteLayout{"ABW"}, SiteLayout{"ABABW"}, SiteLayout{"ABABABW"}, SiteLayout{"ABAAW"},
        SiteLayout{"ABABW", true, 2}, SiteLayout{"AAAAA", false}, SiteLayout{"AAAAAA", false, 2}}) {
    SiteCluster service(layout);
    const std::vector<Machines> losses = service.list_tolerated_losses();
    std::mt19937 random(layout.sites.size());
    for (const Machines& destroyed : losses) {
      const Machines& stopped = losses[random() % losses.size()];
      SCOPED_TRACE(fmt::format("{} with tolerated_failures = {}: {} stopped, then {} destroyed", layout.sites,
                               layout.tolerated_failures, stopped, destroyed));
      service.stop_machines(stopped, /*destroys_disks=*/random() % 2 == 0);
      service.publish_estimates(3);
      service.start_machines(stopped);
      ASSERT_THAT(service.wait_until_healthy().at("redundancy").at("risks"), testing::IsEmpty());
      service.stop_machines(destroyed, /*destroys_disks=*/true);
      ASSERT_THAT(service.publish_estimates(2), testing::SizeIs(2));
      service.start_machines(destroyed);
      service.wait_until_healthy();
    }
    EXPECT_THAT(service.list_lost_estimates(), testing::IsEmpty()) << layout.sites;
  }
}

TEST(RedundancyTest, CopiesReturnFromSubstitutesWithoutNamedSites) {
  for (const char* sites : {"ABABAB", "ABABABABABAB"}) {
    SiteCluster service({sites, /*names_sites=*/false});
    Machines machines_of_b = service.list_machines('B');
    service.stop_machines(machines_of_b);
    service.simulation.run_for(4s);
    ASSERT_THAT(service.publish_estimates(4), testing::Not(testing::IsEmpty()));
    service.start_machines(machines_of_b);
    service.wait_until_healthy();
    service.stop_machines(service.list_machines('A'), /*destroys_disks=*/true);
    service.start_machines(service.list_machines('A'));
    EXPECT_THAT(service.list_lost_estimates(), testing::IsEmpty()) << sites;
  }
}

TEST(RedundancyTest, CopiesMoveWhenARunningClusterIsGivenSites) {
  SiteCluster service({"ABBBAAAW", /*names_sites=*/false});
  service.publish_estimates(4);
  service.name_sites();
  for (int machine = 0; machine < 8; ++machine) {
    EXPECT_TRUE(machine == 0 || service.get_status().at("healthy") == false);
    service.start_machines({std::to_string(machine)});
    service.publish_estimates(2);
  }
  service.wait_until_healthy();
  for (const char site : {'B', 'A'}) {
    service.stop_machines(service.list_machines(site), /*destroys_disks=*/true);
    service.start_machines(service.list_machines(site));
    service.wait_until_healthy();
  }
  EXPECT_THAT(service.list_lost_estimates(), testing::IsEmpty());
}

TEST(RedundancyTest, NothingIsAcknowledgedOnTheDisksOfOneSite) {
  SiteCluster service({"ABW"});
  service.cluster.nodes.back().site = "A";
  service.start_machines({"0", "1", "2"});
  service.simulation.run_for(5s);
  ASSERT_THAT(service.publish_estimates(1), testing::SizeIs(1));
  EXPECT_THAT(service.get_status().at("problems").dump(), HasSubstr("the loss of site B would stop publication"));
  service.simulation.get_node("store-1").kill();
  EXPECT_THAT(service.publish_estimates(3), testing::IsEmpty());
  EXPECT_EQ(service.send_request({.target = "/readyz"}).status, 503);
}

TEST(RedundancyTest, StatusSaysWhatOneMoreLossWouldCost) {
  SiteCluster service({"ABW"});
  EXPECT_EQ(service.get_status().at("redundancy").at("summary"),
            Json::array({"new estimates get 3 of 3 copies",
                         "the loss of any one machine or site would neither stop publication nor lose data"}));
  service.stop_machines({"2"});
  service.simulation.run_for(10s);
  const Json status = service.get_status();
  EXPECT_EQ(status.at("problems"), Json::array({"store-2 is unreachable"}));
  EXPECT_EQ(status.at("redundancy").at("synchronized_store_count"), 2);
  EXPECT_EQ(status.at("redundancy").at("summary"),
            Json::array({"new estimates get 2 of 3 copies",
                         "the loss of site A or of site B or of machine 0 or of machine 1 would stop publication"}));

  // Until store-1 has caught up, store-0 has the only copies that can be read.
  service.lose_messages([](const std::string& receiver, const protocol::Envelope& message) {
    return receiver == "store-1" && message.store().has_inventory_reply();
  });
  service.stop_machines({"1"}, /*destroys_disks=*/true);
  service.start_machines({"1"});
  service.simulation.run_for(5s);
  EXPECT_THAT(service.get_status().at("redundancy").at("summary"),
              Contains("the loss of site A or of machine 0 could lose acknowledged estimates"));
}

// Publishes some estimates, and returns the last ones, which only the stores 0 and 1 get.
std::vector<SnapshotId> publish_without_third_store(SiteCluster& service) {
  service.publish_estimates(5);
  service.simulation.get_node("store-2").kill();
  std::vector<SnapshotId> ids = service.publish_estimates(3);
  service.simulation.run_for(15s);
  return ids;
}

bool has_unreadable_range(const std::vector<SnapshotId>& ids, const Json& status) {
  return status.at("unreadable_estimates") ==
         Json::array({{{"first_snapshot_id", ids.front()}, {"last_snapshot_id", ids.back()}, {"accepted", false}}});
}

TEST(RedundancyTest, LostEstimatesAreAProblemUntilAnOperatorAcceptsIt) {
  SiteCluster service({"ABW"});
  const std::vector<SnapshotId> lost_ids = publish_without_third_store(service);
  service.stop_machines({"0", "1"}, /*destroys_disks=*/true);
  service.start_machines({"0", "1", "2"});
  service.wait_for_status(std::bind_front(has_unreadable_range, lost_ids));
  ASSERT_THAT(service.publish_estimates(4), testing::Not(testing::IsEmpty()));
  const Json status = service.get_status();
  EXPECT_THAT(status.at("problems"),
              testing::ElementsAre(fmt::format(
                  "acknowledged estimates from {:%F %T} to {:%F %T} UTC cannot be read (snapshots {} to {})",
                  fmt::gmtime(lost_ids.front() / 1000), fmt::gmtime(lost_ids.back() / 1000), lost_ids.front(),
                  lost_ids.back())));
  EXPECT_EQ(service.list_lost_estimates(), lost_ids);

  const auto accept_loss = [&service](SnapshotId first_id, SnapshotId last_id) {
    return service.post_body(fmt::format("/v1/status/accepted-losses?from={}&to={}", first_id, last_id), "").status;
  };
  EXPECT_EQ(accept_loss(lost_ids.back(), lost_ids.front()), 400);
  EXPECT_EQ(accept_loss(0, 2 * lost_ids.back()), 400);
  EXPECT_EQ(accept_loss(lost_ids.front(), lost_ids.front()), 200);
  EXPECT_EQ(service.get_status().at("healthy"), false);
  EXPECT_EQ(accept_loss(lost_ids.front(), lost_ids.back()), 200);
  EXPECT_THAT(service.wait_until_healthy().at("warnings").dump(), HasSubstr("has accepted their loss"));
}

TEST(RedundancyTest, AcceptedLossIsNamedAlthoughNothingIsUnreadable) {
  SiteCluster service({"ABW"});
  const std::vector<SnapshotId> ids = publish_without_third_store(service);
  service.start_machines({"2"});
  const std::string path = fmt::format("/v1/status/accepted-losses?from={}&to={}", ids.front(), ids.back());
  ASSERT_EQ(service.post_body(path, "").status, 200);
  const auto status = service.wait_until_healthy();
  EXPECT_THAT(status.at("unreadable_estimates"), testing::IsEmpty());
  EXPECT_THAT(status.at("warnings").dump(), HasSubstr(fmt::format("(snapshots {} to {})", ids.front(), ids.back())));
}

TEST(RedundancyTest, EstimatesOfOneStoppedStoreAreAProblemUntilItReturns) {
  SiteCluster service({"ABW"});
  const std::vector<SnapshotId> ids = publish_without_third_store(service);
  service.stop_machines({"0"});
  service.stop_machines({"1"}, /*destroys_disks=*/true);
  service.start_machines({"1", "2"});
  service.wait_for_status(std::bind_front(has_unreadable_range, ids));
  service.start_machines({"0"});
  EXPECT_THAT(service.wait_until_healthy().at("unreadable_estimates"), testing::IsEmpty());
  EXPECT_THAT(service.list_lost_estimates(), testing::IsEmpty());
}

}  // namespace
}  // namespace gridse::api
