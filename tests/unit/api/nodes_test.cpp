#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using protocol::NodeRole;
using testing::HasSubstr;

class NodesTest : public ServiceTest {
 public:
  Exchange& put_node(const std::string& name, const Json& changed_fields) {
    Json body = {{"role", "store"}, {"machine", name}, {"host", "new.invalid"}, {"port", 7400}};
    body.update(changed_fields);
    return send_request({.method = "PUT", .target = "/v1/nodes/" + name, .body = net::share_bytes(body.dump())});
  }

  void add_node(const std::string& name, NodeRole role) {
    ASSERT_EQ(put_node(name, {{"role", role == NodeRole::kStore ? "store" : "worker"}}).status, 200);
    cluster.nodes.push_back({name, role, name});
    start_node(cluster.nodes.back());
    cluster.nodes.pop_back();
    publish_until([&] { return find_state(name) == "active"; });
  }

  // Stops the nodes as soon as they are removed.
  void drain_nodes(const std::vector<std::string>& names) {
    const auto request_drain = [this](const std::string& name) {
      return post_body(fmt::format("/v1/nodes/{}/drain", name), "").parse_body().at("state") == "removed";
    };
    publish_until([&] { return std::ranges::count_if(names, request_drain) == std::ssize(names); });
    for (const std::string& name : names) {
      simulation.get_node(name).kill();
    }
  }

  std::optional<std::string> find_state(const std::string& name) {
    for (const Json status = get_json("/v1/status"); const Json& node : status.at("nodes")) {
      if (node.at("name") == name) {
        return node.at("state");
      }
    }
    return std::nullopt;
  }

  // Expects every snapshot to be published without a stale zone.
  void publish_until(const std::function<bool()>& condition) {
    for (int count = 0; count < 20; ++count) {
      const bool is_met = condition();
      const std::string target = fmt::format("/v1/estimates/{}", publish_snapshot());
      estimates[target] = get_json(target);
      EXPECT_THAT(estimates[target].at("zones").dump(), testing::Not(HasSubstr("stale")));
      if (is_met) {
        return;
      }
    }
    FAIL() << "the condition does not hold after 20 snapshots";
  }

  void expect_all_estimates_readable() {
    start_gateway(0);
    simulation.run_for(Duration(1000));
    for (const auto& [target, estimate] : estimates) {
      EXPECT_EQ(get_json(target), estimate);
    }
  }

  std::map<std::string, Json> estimates;
};

TEST_F(NodesTest, ReplacingEveryStoreLosesNoSnapshotAndKeepsThreeCopies) {
  open_line(ThreeFeederNetwork::get_line_id(0, 3));
  for (const char* name : {"store-3", "store-4", "store-5"}) {
    add_node(name, NodeRole::kStore);
  }
  drain_nodes({"store-0", "store-1", "store-2"});
  for (const protocol::NodeDescription& node : cluster.nodes) {
    if (node.role == NodeRole::kWorker || node.role == NodeRole::kCoordinator) {
      start_node(node);
    }
  }
  simulation.run_for(Duration(3000));
  open_line(ThreeFeederNetwork::get_line_id(1, 3));
  publish_until([] { return true; });
  simulation.get_node("store-3").kill();
  simulation.get_node("store-4").kill();
  expect_all_estimates_readable();
}

TEST_F(NodesTest, ReplacingEveryWorkerLosesNoSnapshot) {
  add_node("worker-3", NodeRole::kWorker);
  add_node("worker-4", NodeRole::kWorker);
  drain_nodes({"worker-0", "worker-1", "worker-2"});
  publish_until([this] { return !find_state("worker-0"); });
}

TEST_F(NodesTest, StoresThatHaveNotStartedGetNoWrites) {
  for (const char* name : {"store-3", "store-4", "store-5"}) {
    EXPECT_EQ(put_node(name, Json::object()).parse_body().at("state"), "joining");
  }
  publish_until([this] { return estimates.size() == 3; });
  EXPECT_EQ(find_state("store-3"), "joining");
  EXPECT_EQ(post_body("/v1/nodes/store-0/drain", "").status, 400);
}

TEST_F(NodesTest, DrainWaitsUntilTheCopiesAreWritten) {
  publish_until([] { return true; });
  add_node("store-3", NodeRole::kStore);
  disks.at("store-3")->set_full(true);
  post_body("/v1/nodes/store-0/drain", "");
  publish_until([this] { return estimates.size() == 15; });
  EXPECT_EQ(find_state("store-0"), "draining");
  disks.at("store-3")->set_full(false);
  drain_nodes({"store-0"});
}

TEST_F(NodesTest, CopiesOfALostStoreAreRestoredFromTheOthers) {
  publish_until([] { return true; });
  simulation.get_node("store-0").kill();
  add_node("store-3", NodeRole::kStore);
  EXPECT_EQ(send_request({.method = "DELETE", .target = "/v1/nodes/store-0"}).parse_body().at("state"), "removed");
  simulation.run_for(Duration(10'000));
  simulation.get_node("store-1").kill();
  simulation.get_node("store-2").kill();
  expect_all_estimates_readable();
}

TEST_F(NodesTest, DrainsNoNodeIfOneIsRefused) {
  EXPECT_THAT(post_body("/v1/nodes/worker-2/drain?with=store-1", "").body, HasSubstr("without store-1"));
  EXPECT_THAT(post_body("/v1/nodes/worker-2/drain?with=worker-1", "").body, HasSubstr("without worker-1"));
  for (const Json response = get_json("/v1/nodes"); const Json& node : response.at("nodes")) {
    EXPECT_EQ(node.at("state"), "active") << node;
  }
}

TEST_F(NodesTest, RefusesInvalidChanges) {
  EXPECT_THAT(post_body("/v1/nodes/store-0/drain", "").body, HasSubstr("needs at least 3"));
  EXPECT_THAT(post_body("/v1/nodes/gateway-0/drain", "").body, HasSubstr("neither a worker nor a store"));
  EXPECT_EQ(post_body("/v1/nodes/worker-9/drain", "").status, 404);
  EXPECT_THAT(put_node("worker-0", Json::object()).body, HasSubstr("another node"));
  EXPECT_THAT(put_node("a.b", Json::object()).body, HasSubstr("letters, digits and hyphens"));
  for (const Json& field : {Json{{"role", "gateway"}}, Json{{"port", 0}}, Json{{"port", 65536}}, Json{{"host", "a b"}},
                            Json{{"machine", nullptr}}}) {
    const Exchange& exchange = put_node("store-3", field);
    EXPECT_EQ(exchange.status, 400);
    EXPECT_THAT(exchange.body, HasSubstr(field.begin().key()));
  }
  EXPECT_EQ(put_node("store-3", Json::object()).status, 200);
  EXPECT_EQ(put_node("store-3", Json::object()).status, 200);
  EXPECT_EQ(put_node("store-3", {{"port", 1}}).status, 400);
}

}  // namespace
}  // namespace gridse::api
