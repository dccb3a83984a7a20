// All gateways are slow, or those of one area among two.

#include <ranges>

#include "api/http/response.h"
#include "unit/api/case_comparison.h"
#include "wire/binary_report.h"

namespace gridse::api {
namespace {

class AreaOverloadTest : public testing::Test, public SubstationCluster {
 protected:
  // Follows the events of `filter` on both gateways of area 1.
  void read_through_slow_gateways(const std::string& filter) {
    cluster = protocol::describe_test_cluster(protocol::kDefaultPeriod, 3, /*gateway_count=*/4);
    start_substations(make_network({0, 1, 2, 3}), 2 * kSubstationBusCount);
    for (const int gateway : {2, 3}) {
      start_request({.target = "/v1/events?values=true" + filter}, gateway);
    }
    publish_snapshots(2);
    simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
      return Duration(name == "gateway-2" || name == "gateway-3" ? 800 : 1);
    };
    publish_snapshots(12);
  }

  bool has_stale_zone(int area) {
    return send_request({.target = fmt::format("/v1/estimates/latest?table=zones&area={}", area)})
               .body.find("\"stale\"") != std::string::npos;
  }
};

TEST_F(AreaOverloadTest, ReaderOfSlowGatewaysCausesNoShedding) {
  read_through_slow_gateways("&area=1");
  EXPECT_FALSE(has_stale_zone(0));
  EXPECT_FALSE(has_stale_zone(1));
}

TEST_F(AreaOverloadTest, ExportedCaseListsTheStaleFeeders) {
  start_substations(make_network({0, 1, 2, 3}), 2 * kSubstationBusCount);
  lose_messages([lost_id = std::optional<Id>()](const std::string&, const protocol::Envelope& message) mutable {
    return std::ranges::any_of(message.factor_batch().reports(), [&](const protocol::FactorReport& report) {
      return report.feeder_id() == (lost_id = lost_id.value_or(report.feeder_id()));
    });
  });
  publish_snapshots(1);
  const Json estimate = get_json("/v1/estimates/latest?table=zones");
  std::set<Id> expected_ids;
  for (const Json& zone : estimate.at("zones")) {
    if (zone.at("status") == "stale") {
      expected_ids.insert(zone.at("feeder_id").get<Id>());
    }
  }
  ASSERT_FALSE(expected_ids.empty());
  const TemporaryDirectory directory;
  export_case(*this, estimate.at("snapshot_id"), directory.get_path());
  const Json output = Json::parse(read_file(directory.get_path() / "sym_output.json"));
  EXPECT_EQ(output.at("gridse").value("stale_feeder_ids", Json()), Json(expected_ids));
}

TEST_F(AreaOverloadTest, OnlyASmallReadPassesALargeOne) {
  std::set<int> substations;
  for (int index = 0; index < 200; ++index) substations.insert(2 * index);
  start_substations(make_network(substations), /*area_size=*/10'000);
  const std::string target = fmt::format("/v1/estimates/{}", publish_snapshots(1));
  // Later reads find the decoded blobs in the caches, so each is one task.
  ASSERT_EQ(send_request({.target = target + "/flows"}).status, 200);
  simulation.get_fault_model().get_compute_duration = [is_first = true](const std::string& name) mutable {
    return Duration(name == "gateway-0" && std::exchange(is_first, false) ? 1000 : 1);
  };
  const auto start_read = [&](const std::string& suffix) -> const Exchange& {
    const Exchange& exchange = start_request({.target = target + suffix}, 0);
    simulation.run_for(Duration(50));
    return exchange;
  };
  ASSERT_FALSE(start_read("/flows?table=branches").is_finished);
  EXPECT_FALSE(start_read("?table=buses").is_finished);
  EXPECT_EQ(start_read(fmt::format("?bus={}", get_node_id(0, 0, 3))).status, 200);
}

TEST_F(AreaOverloadTest, ReaderOfOtherAreasCausesNoShedding) {
  read_through_slow_gateways("");
  EXPECT_FALSE(has_stale_zone(0));
  EXPECT_FALSE(has_stale_zone(1));
}

// A gateway with this task duration encodes one response just before the commit cutoff.
constexpr Duration kTaskDurationAtCapacity{300};

class GatewayOverloadTest : public ServiceTest {
 protected:
  // Only the tasks that follow a proposal take `duration`, so the frames are decoded in time.
  void set_read_task_duration(Duration duration) {
    lose_messages([this](const std::string&, const protocol::Envelope& message) {
      proposed_id_ = std::max(proposed_id_, message.proposed_publication().publication().snapshot_id());
      return false;
    });
    simulation.get_fault_model().get_compute_duration = [=, this](const std::string& name) {
      const bool is_proposed = cluster.round_down_to_snapshot(simulation.get_time_ms()) == proposed_id_;
      return name.starts_with("gateway") && is_proposed ? duration : Duration(1);
    };
  }

  // Runs `snapshot_count` snapshots, and counts the publications among that many last events of `subscription`.
  std::ptrdiff_t count_published(const Exchange& subscription, int snapshot_count) {
    for (int count = 0; count < snapshot_count; ++count) {
      const SnapshotId snapshot_id = begin_snapshot();
      send_queries(snapshot_id - cluster.period.count());
      for (const auto& [stream, sensor_ids] : network.get_network().streams) {
        post_body(fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream),
                  grid::encode_binary_frame(network.make_frame(stream, snapshot_id)));
      }
    }
    const std::vector<Json> events = subscription.parse_events();
    return std::ranges::count_if(events | std::views::reverse | std::views::take(snapshot_count),
                                 [](const Json& event) { return event.at("status") == "published"; });
  }

  // Both gateways get each query in each media type, after each snapshot.
  std::vector<std::string> queries_;
  std::vector<std::string_view> media_types_{kJsonMediaType};

 private:
  void send_queries(SnapshotId snapshot_id) {
    for (const std::string& query : queries_) {
      for (const std::string_view media_type : media_types_) {
        const net::HttpRequest request{.target = fmt::format("/v1/estimates/{}?{}", snapshot_id, query),
                                       .headers = {{"Accept", std::string(media_type)}}};
        start_request(request, 0);
        start_request(request, 1);
      }
    }
  }

  SnapshotId proposed_id_ = 0;
};

// One encoding then takes longer than a period.
constexpr Duration kOverloadedTaskDuration{800};

TEST_F(GatewayOverloadTest, SubscribersGetTheNewestValuesAndEveryOutcome) {
  const Exchange& outcomes = start_request({.target = "/v1/events"}, 0);
  const Exchange& subscription = start_request({.target = "/v1/events?values=true"}, 0);
  start_request({.target = "/v1/events?values=true"}, 1);
  ASSERT_GT(count_published(outcomes, 2), 0);
  set_read_task_duration(kOverloadedTaskDuration);
  for (int count = 0; count < 30; ++count) {
    ASSERT_EQ(count_published(outcomes, 1), 1);
    ASSERT_LE(outcomes.parse_events().size(), subscription.parse_events().size() + 5);
  }
  const std::vector<Json> events = subscription.parse_events();
  const auto is_superseded = [](const Json& event) { return event.at("status") == "superseded"; };
  EXPECT_GE(std::ranges::count_if(events, is_superseded), 5);
  EXPECT_GE(std::ranges::count_if(events, [](const Json& event) { return event.contains("buses"); }), 5);
  for (std::size_t index = 0; index < events.size(); ++index) {
    EXPECT_EQ(events[index].at("snapshot_id"), outcomes.parse_events().at(index).at("snapshot_id"));
  }
  simulation.get_fault_model() = {};
  count_published(subscription, 5);
  EXPECT_EQ(count_published(subscription, 3), 3);
  const Json& omitted_id = std::ranges::find_if(events, is_superseded)->at("snapshot_id");
  EXPECT_TRUE(get_json("/v1/estimates/" + omitted_id.dump()).contains("buses"));
}

TEST_F(GatewayOverloadTest, ReadersOfEverySnapshotNeitherCauseSkipsNorDelayTheNewest) {
  const Exchange& outcomes = start_request({.target = "/v1/events"}, 0);
  queries_ = {""};
  ASSERT_GT(count_published(outcomes, 2), 0);
  set_read_task_duration(kOverloadedTaskDuration);
  EXPECT_EQ(count_published(outcomes, 30), 30);
  const SnapshotId newest_id = outcomes.parse_events().back().at("snapshot_id");
  const Exchange& latest = start_request({.target = "/v1/estimates/latest"}, 0);
  EXPECT_EQ(count_published(outcomes, 10), 10);
  ASSERT_EQ(latest.status, 200);
  EXPECT_GE(latest.parse_body().at("snapshot_id"), newest_id);
}

TEST_F(GatewayOverloadTest, EquivalentQueriesCauseNoSkip) {
  const Exchange& outcomes = start_request({.target = "/v1/events"}, 0);
  queries_ = {"",       "allow_absent=true",        "allow_absent=all",
              "area=0", "area=0&allow_absent=true", "area=0&allow_absent=all"};
  ASSERT_GT(count_published(outcomes, 2), 0);
  set_read_task_duration(kTaskDurationAtCapacity);
  EXPECT_EQ(count_published(outcomes, 12), 12);
}

TEST_F(GatewayOverloadTest, FurtherMediaTypesCauseNoSkip) {
  const Exchange& outcomes = start_request({.target = "/v1/events"}, 0);
  queries_ = {""};
  ASSERT_GT(count_published(outcomes, 2), 0);
  set_read_task_duration(kTaskDurationAtCapacity);
  ASSERT_EQ(count_published(outcomes, 12), 12);
  media_types_ = {kJsonMediaType, "text/csv", kBinaryMediaType};
  EXPECT_EQ(count_published(outcomes, 12), 12);
}

TEST_F(GatewayOverloadTest, JsonBesideABinaryReaderIsNotLate) {
  const Exchange& subscription = start_request({.target = "/v1/events?values=true"}, 0);
  const auto has_outcome_at_deadline = [&] {
    count_published(subscription, 12);
    const SnapshotId snapshot_id = cluster.round_down_to_snapshot(simulation.get_time_ms());
    simulation.run_for(Duration(snapshot_id - simulation.get_time_ms()) + cluster.cutoffs.get_deadline());
    return subscription.parse_events().back().at("snapshot_id") == snapshot_id;
  };
  queries_ = {""};
  ASSERT_GT(count_published(subscription, 2), 0);
  set_read_task_duration(kTaskDurationAtCapacity);
  ASSERT_TRUE(has_outcome_at_deadline());
  media_types_ = {kBinaryMediaType};
  EXPECT_TRUE(has_outcome_at_deadline());
}

// Both gateways get ten requests per second, each with another filter.
class SaturatingViewerTest : public GatewayOverloadTest {
 protected:
  SaturatingViewerTest() {
    queries_ = {""};
    EXPECT_GT(count_published(outcomes_, 2), 0);
  }

  // A task takes one further CPU duration for each one that is running at its start.
  void share_one_core() {
    auto& get_duration = simulation.get_fault_model().get_compute_duration;
    get_duration = [this, get_cpu_duration = get_duration,
                    end_times = std::map<std::string, std::multiset<Duration>>()](const std::string& name) mutable {
      const Duration time(simulation.get_time_ms());
      std::multiset<Duration>& running = end_times[name];
      running.erase(running.begin(), running.upper_bound(time));
      return *running.insert(time + (get_cpu_duration(name) * (std::ssize(running) + 1))) - time;
    };
  }

  bool publishes_all_with_viewer() {
    EXPECT_EQ(count_published(outcomes_, 12), 12);
    for (int index = 0; index < 240; ++index) {
      simulation.schedule_event(Duration(100 * index), [this, bus_id = network.get_network().nodes.at(index).id] {
        for (const int gateway : {0, 1}) {
          start_request({.target = fmt::format("/v1/estimates/latest?bus={}", bus_id)}, gateway);
        }
      });
    }
    return count_published(outcomes_, 12) == 12;
  }

 private:
  const Exchange& outcomes_ = start_request({.target = "/v1/events"}, 0);
};

TEST_F(SaturatingViewerTest, CausesNoSkipOnTwoCoresAtCapacity) {
  set_read_task_duration(kTaskDurationAtCapacity);
  EXPECT_TRUE(publishes_all_with_viewer());
}

TEST_F(SaturatingViewerTest, CausesNoSkipOnOneCoreAtHalfCapacity) {
  set_read_task_duration(kTaskDurationAtCapacity / 2);
  share_one_core();
  EXPECT_TRUE(publishes_all_with_viewer());
}

TEST_F(SaturatingViewerTest, CausesNoSkipOnOneCoreAtCapacity) {
  set_read_task_duration(kTaskDurationAtCapacity);
  share_one_core();
  EXPECT_TRUE(publishes_all_with_viewer());
}

}  // namespace
}  // namespace gridse::api
