// One client's burst of distinct reads, on a gateway whose compute tasks are slow.

#include "grid/network_json.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

class RouteLimitsTest : public ServiceTest {
 protected:
  void set_task_duration(Duration duration) {
    simulation.get_fault_model().get_compute_duration = [duration](const std::string& name) {
      return name.starts_with("gateway") ? duration : Duration(1);
    };
  }

  // No snapshot uses these versions.
  void add_versions(int count) {
    for (int index = 0; index < count; ++index) {
      open_line(ThreeFeederNetwork::get_line_id(0, 120 - index));
    }
  }

  // `pattern` has one replacement field, for 1 to `count`.
  std::vector<Exchange*> start_reads(const std::string& pattern, int count, int gateway = 0) {
    std::vector<Exchange*> exchanges;
    for (int index = 1; index <= count; ++index) {
      exchanges.push_back(&start_request(
          {.target = fmt::format(fmt::runtime(pattern), index), .headers = {{"Authorization", "Bearer viewer"}}},
          gateway));
    }
    return exchanges;
  }

  Duration measure_read(const std::string& target) {
    const std::int64_t start_time_ms = simulation.get_time_ms();
    get_json(target);
    return Duration(simulation.get_time_ms() - start_time_ms);
  }
};

TEST_F(RouteLimitsTest, NetworkReadsRunOneAtATimeAndTheExcessGets429) {
  add_versions(100);
  set_task_duration(Duration(300));
  for (const std::string route : {"network", "corrected-network"}) {
    const std::vector<Exchange*> exchanges = start_reads("/v1/topology/{}/" + route, 100);
    EXPECT_LT(measure_read("/v1/topology/latest/" + route), Duration(4000));
    simulation.run_for(Duration(25'000));
    std::set<int> statuses;
    std::ranges::transform(exchanges, std::inserter(statuses, statuses.end()), &Exchange::status);
    EXPECT_THAT(statuses, testing::ElementsAre(200, 429));
  }
}

TEST_F(RouteLimitsTest, MalformedStudiesCountTowardTheLimit) {
  publish_snapshot();
  set_task_duration(Duration(100));
  std::vector<Exchange*> exchanges(40);
  std::ranges::generate(exchanges, [this] {
    return &start_request(
        {"POST", "/v1/estimates/latest/studies", {{"Authorization", "Bearer viewer"}}, net::share_bytes("{")}, 0);
  });
  simulation.run_for(Duration(10'000));
  std::set<int> statuses;
  std::ranges::transform(exchanges, std::inserter(statuses, statuses.end()), &Exchange::status);
  EXPECT_THAT(statuses, testing::ElementsAre(400, 429));
}

TEST_F(RouteLimitsTest, ReadsDelayNeitherAlarmsNorOtherClients) {
  const SnapshotId old_id = publish_snapshot();
  add_versions(2);
  for (int count = 0; count < 4; ++count) {
    publish_snapshot();
  }
  const Json settings = {{"voltage_levels", {{{"low_pu", 0.5}, {"high_pu", 0.9}}}}, {"delay_ms", 0}};
  ASSERT_EQ(send_request({"PUT", "/v1/alarms/settings", {}, net::share_bytes(settings.dump())}).status, 200);
  set_task_duration(Duration(100));
  for (const int gateway : {0, 1}) {
    start_reads("/v1/topology/2?bus={}", 300, gateway);
    start_reads("/v1/estimates/latest/flows?allow_absent=true&zone={}", 1000, gateway);
    start_reads(fmt::format("/v1/estimates/{}?bus={{}}", old_id), 300, gateway);
  }
  simulation.run_for(Duration(100));
  EXPECT_LT(measure_read(fmt::format("/v1/estimates/{}?table=zones", old_id)), Duration(3000));
  publish_snapshot();
  simulation.run_for(3 * cluster.period);
  EXPECT_LT(measure_read("/v1/alarms"), Duration(1000));
  EXPECT_FALSE(get_json("/v1/alarms").at("alarms").empty());
}

TEST_F(RouteLimitsTest, EqualReadsShareTheirTransactions) {
  int transaction_count = 0;
  simulation.get_fault_model().get_transaction_delays = [&](const std::string& sender, const auto&) {
    transaction_count += sender == "gateway-0" ? 1 : 0;
    return protocol::FaultModel::TransactionDelays();
  };
  const std::vector<Exchange*> exchanges = start_reads("/v1/alarms/settings", 1000);
  simulation.run_for(Duration(100));
  EXPECT_THAT(exchanges, testing::Each(testing::Field(&Exchange::status, 200)));
  EXPECT_LT(transaction_count, 20);
  simulation.get_fault_model() = {};
}

TEST_F(RouteLimitsTest, WorkOnTheWholeNetworkIsRefusedWithoutTheMemory) {
  publish_snapshot();
  const net::SharedBytes model = net::share_bytes(grid::format_network(network.get_network()));
  const std::vector<net::HttpRequest> requests = {
      {"GET", "/v1/estimates/latest/audit"},          {"GET", "/v1/estimates/latest/weights"},
      {"GET", "/v1/topology/latest/network"},         {"GET", "/v1/topology/latest/corrected-network"},
      {"POST", "/v1/models?dry_run=true", {}, model}, {"POST", "/v1/models/1/activation?dry_run=true"}};
  for (const net::HttpRequest& request : requests) {
    available_memory_bytes = 1'000'000;
    const Exchange& refusal = send_request(request);
    EXPECT_EQ(refusal.status, 503) << request.target;
    EXPECT_THAT(refusal.body, testing::HasSubstr("MB of memory"));
    available_memory_bytes = 1'000'000'000;
    EXPECT_EQ(send_request(request).status, 200) << request.target;
  }
}

TEST_F(RouteLimitsTest, UploadedTablesAreRefusedWithoutTheMemory) {
  available_memory_bytes = 1'000'000;
  for (const char* target : {"/v1/telemetry?dry_run=true", "/v1/load-profiles?dry_run=true"}) {
    EXPECT_THAT(send_request({"POST", target, {}, net::share_bytes("{}")}).body, testing::HasSubstr("MB of memory"));
  }
}

TEST_F(RouteLimitsTest, ConcurrentRequestsDoNotShareTheAvailableMemory) {
  publish_snapshot();
  available_memory_bytes = 1'000'000;
  while (send_request({.target = "/v1/estimates/latest/audit"}).status == 503) {
    available_memory_bytes += available_memory_bytes / 2;
  }
  set_task_duration(Duration(100));
  const Exchange& audit = start_request({.target = "/v1/estimates/latest/audit"}, 0);
  simulation.run_for(Duration(50));
  EXPECT_EQ(send_request({.target = "/v1/estimates/latest/weights"}).status, 503);
  simulation.run_for(Duration(5000));
  EXPECT_EQ(audit.status, 200);
  EXPECT_EQ(send_request({.target = "/v1/estimates/latest/weights"}).status, 200);
}

TEST_F(RouteLimitsTest, UnknownFeederOrAreaGets404) {
  publish_snapshot();
  for (const char* target : {"/v1/topology/latest/findings?feeder=999999", "/v1/estimates/latest/weights?feeder=999999",
                             "/v1/estimates/latest/weights?area=9", "/v1/estimates/latest?area=9&allow_absent=true"}) {
    EXPECT_EQ(send_request({.target = target}).status, 404) << target;
  }
}

}  // namespace
}  // namespace gridse::api
