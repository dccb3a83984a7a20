// What the topology log records of repeated, delayed and differently written requests.

#include "records/topology_record.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;

constexpr Id kLineId = 10'001;

net::HttpRequest make_change(const std::string& request_id, std::string_view update, std::string_view members = "") {
  return {"POST",
          "/v1/topology/changes",
          {},
          net::share_bytes(fmt::format(R"({{"request_id": "{}", {} "update": {}}})", request_id, members, update))};
}

net::HttpRequest make_line_change(const std::string& request_id, int status, std::string_view members = "") {
  return make_change(request_id, fmt::format(R"({{"line": [{{"id": {}, "from_status": {}}}]}})", kLineId, status),
                     members);
}

class ChangeRequestsTest : public ServiceTest {
 public:
  std::int64_t get_version() { return get_json("/v1/topology/changes?after=999999").at("latest_topology_version"); }

  void append_versions(std::int64_t count) {
    for (; count > 0; --count) {
      ASSERT_EQ(send_request(make_line_change(std::to_string(request_count_++), 1)).status, 200);
    }
  }

  // Moves the idempotency window beyond all versions so far.
  void pass_window() {
    append_versions(protocol::kIdempotencyVersionCount + 1);
    simulation.run_for(protocol::kIdempotencyWindow);
    append_versions(1);
  }

  // Its socket keeps only the topology requests.
  void pause_coordinator() {
    simulation.get_node("coordinator-1").pause();
    lose_messages([](const std::string& receiver, const protocol::Envelope& message) {
      return receiver == "coordinator-1" && message.topology_request().request_id() != "open";
    });
  }

  void expect_no_version_after_resuming(const std::string& node_name) {
    const std::int64_t version = get_version();
    lose_messages([](auto&&...) { return false; });
    simulation.get_node(node_name).resume();
    simulation.run_for(10 * cluster.period);
    EXPECT_EQ(get_version(), version);
  }

 private:
  int request_count_ = 0;
};

TEST_F(ChangeRequestsTest, RequestIdIsRememberedAcrossAForwardStepOfTheClocks) {
  ASSERT_EQ(send_request(make_line_change("open", 0)).status, 200);
  append_versions(protocol::kIdempotencyVersionCount + 1);
  for (const std::string& name : cluster.get_node_names(protocol::NodeRole::kStore)) {
    simulation.get_node(name).set_clock_offset(protocol::kIdempotencyWindow);
  }
  simulation.run_for(10 * cluster.period);
  append_versions(1);
  simulation.run_for(10 * cluster.period);
  const std::int64_t version = get_version();
  ASSERT_EQ(send_request(make_line_change("open", 0)).status, 200);
  EXPECT_EQ(get_version(), version);
}

TEST_F(ChangeRequestsTest, ResumedCoordinatorDoesNotAppendAnAcknowledgedChangeAgain) {
  pause_coordinator();
  ASSERT_EQ(send_request(make_line_change("open", 0)).status, 200);
  pass_window();
  expect_no_version_after_resuming("coordinator-1");
}

TEST_F(ChangeRequestsTest, ResumedCoordinatorRecognizesARepetitionFromTheEndOfTheWindow) {
  ASSERT_EQ(send_request(make_line_change("open", 0)).status, 200);
  append_versions(protocol::kIdempotencyVersionCount + 1);
  simulation.run_for(protocol::kIdempotencyWindow - (5 * cluster.period));
  pause_coordinator();
  ASSERT_EQ(send_request(make_line_change("open", 0)).parse_body().at("topology_version"), 2);
  simulation.run_for(10 * cluster.period);
  append_versions(1);
  expect_no_version_after_resuming("coordinator-1");
}

TEST_F(ChangeRequestsTest, ResumedGatewayDoesNotForwardTheRequestsInItsSockets) {
  const std::vector<net::HttpRequest> requests = {make_line_change("open", 0),
                                                  {"POST", "/v1/calibration/freeze?request_id=freeze"},
                                                  {"POST", "/v1/models/1/activation?request_id=rollback"}};
  simulation.get_node("gateway-1").pause();
  lose_messages([](const std::string& receiver, const auto&) { return receiver == "gateway-1"; });
  for (const net::HttpRequest& request : requests) {
    ASSERT_EQ(send_request(request).status, 200);
  }
  pass_window();
  const std::int64_t version = get_version();
  lose_messages([](auto&&...) { return false; });
  simulation.get_node("gateway-1").resume();
  // The gateway learns the new head before it reads the requests.
  simulation.run_for(Duration(500));
  for (const net::HttpRequest& request : requests) {
    EXPECT_EQ(send_request(request, 1).status, 503) << request.target;
  }
  simulation.run_for(5 * cluster.period);
  EXPECT_EQ(send_request(make_line_change("new", 0), 1).parse_body().at("topology_version"), version + 1);
}

TEST_F(ChangeRequestsTest, RequestIdWithAnotherEffectiveTimeIsAConflict) {
  const auto post_change = [this](std::string_view members) { return send_request(make_line_change("a", 0, members)); };
  const Exchange first = post_change(R"("effective_time_ms": 1000,)");
  ASSERT_EQ(first.status, 200);
  EXPECT_EQ(post_change(R"("effective_time_ms": 1000,)").body, first.body);
  for (const char* members : {R"("effective_time_ms": 1001,)", ""}) {
    const Exchange other = post_change(members);
    EXPECT_EQ(other.status, 409);
    EXPECT_THAT(other.body, HasSubstr("a different effective_time_ms"));
  }
}

TEST_F(ChangeRequestsTest, RequestIdThatIsNotUtf8IsInvalid) {
  for (const std::string path : {"/v1/calibration/freeze", "/v1/models/1/activation"}) {
    const Exchange& exchange = post_body(path + "?request_id=%E9", "");
    EXPECT_EQ(exchange.status, 400);
    EXPECT_THAT(exchange.body, HasSubstr("UTF-8"));
  }
  EXPECT_EQ(post_body("/v1/calibration/freeze?request_id=%C3%A9", "").parse_body().at("topology_version"), 2);
}

TEST_F(ChangeRequestsTest, UpdateIsLoggedInNormalForm) {
  const std::string normal = R"({"line":[{"from_status":0,"id":10001},{"id":3,"to_status":1}]})";
  const Exchange& response = send_request(make_change("a", R"({"transformer": null, "link": [], "line": [
      {"id": 10001, "from_status": false, "to_status": -128}, {"id": 3.0, "from_status": null, "to_status": true}]})"));
  EXPECT_EQ(response.parse_body().at("update").dump(), normal);
  EXPECT_EQ(get_json("/v1/topology/changes").at("changes").at(0).at("update").dump(), normal);
  EXPECT_EQ(send_request(make_change("a", normal)).body, response.body);
  for (const char* invalid : {R"({"line": [{"id": 3, "from_status": -128}]})", R"({"line": null})", "null", "[]",
                              R"({"line": [{"id": 3, "to_status": 1, "r1": null}]})",
                              R"({"line": [{"id": 3, "to_status": 1}], "lines": null})"}) {
    EXPECT_EQ(send_request(make_change("b", invalid)).status, 400) << invalid;
  }
}

TEST_F(ChangeRequestsTest, ChangeThatWasLoggedAsSentKeepsItsResponse) {
  const std::string sent = R"({"line":[{"from_status":false,"id":10001}],"link":null})";
  protocol::SimulatedNode& node = simulation.start_node("gateway-1");
  protocol::Ingest& ingest = node.add_role(protocol::make_ingest(node, cluster));
  simulation.run_for(cluster.period);
  ingest.submit_topology_change({"a", std::nullopt, sent}, [](const auto&) {});
  simulation.run_for(cluster.period);
  const Json logged = get_json("/v1/topology/changes").at("changes").at(0);
  EXPECT_EQ(logged.at("update").dump(), sent);
  EXPECT_EQ(send_request(make_change("a", sent)).parse_body(), logged);
}

}  // namespace
}  // namespace gridse::api
