#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

class MetricsTest : public ServiceTest {
 public:
  // Scrapes gateway-1, which receives no frame and has no reader, and returns the value of each series.
  std::map<std::string, double> scrape_metrics() {
    simulation.run_for(Duration(10));
    std::map<std::string, double> values;
    std::istringstream lines(send_request({.target = "/metrics"}, 1).body);
    for (std::string line; std::getline(lines, line);) {
      if (!line.starts_with('#')) {
        values[line.substr(0, line.rfind(' '))] = std::stod(line.substr(line.rfind(' ')));
      }
    }
    return values;
  }
};

TEST_F(MetricsTest, DelayedMessageExtendsOnlyItsStage) {
  using protocol::Envelope;
  constexpr int kDelayMs = 200;
  const std::map<std::string, Envelope::BodyCase> messages = {{"factors", Envelope::kFactorBatch},
                                                              {"shards", Envelope::kShardBatch}};
  for (const auto& [delayed_stage, body_case] : messages) {
    simulation.get_fault_model().get_message_delays = [body_case](const auto&, const auto&, const Envelope& message) {
      return std::vector{Duration(message.body_case() == body_case ? kDelayMs : 1)};
    };
    const SnapshotId snapshot_id = publish_snapshot();
    const auto expected_wait_ms = static_cast<double>(simulation.get_time_ms() - snapshot_id);

    const Json timing = get_json("/v1/timings")["timings"].back();
    EXPECT_EQ(timing["snapshot_id"], snapshot_id);
    EXPECT_NEAR(timing["wait_ms"].get<double>(), expected_wait_ms, 5);
    EXPECT_EQ(timing["stages_ms"].size(), 7);
    for (const auto& [stage, duration_ms] : timing["stages_ms"].items()) {
      EXPECT_NEAR(duration_ms.get<double>(), stage == delayed_stage ? kDelayMs : 0, 30) << stage;
    }
  }
}

TEST_F(MetricsTest, CountsOutcomesByReason) {
  publish_snapshot();
  simulation.run_for(2 * cluster.period);
  lose_messages([](const auto&, const protocol::Envelope& message) { return message.has_factor_batch(); });
  const double earlier_count = scrape_metrics().at(R"(gridse_snapshots_total{outcome="skipped",reason="no_frames"})");
  publish_snapshot();

  const auto metrics = scrape_metrics();
  EXPECT_EQ(metrics.at(R"(gridse_snapshots_total{outcome="published"})"), 1);
  EXPECT_EQ(metrics.at(R"(gridse_snapshots_total{outcome="skipped",reason="no_frames"})"), earlier_count + 1);
  EXPECT_EQ(metrics.at(R"(gridse_snapshots_total{outcome="skipped",reason="no_factors"})"), 1);
  EXPECT_EQ(metrics.at(R"(gridse_snapshots_total{outcome="skipped",reason="border_mismatch"})"), 0);
  EXPECT_EQ(metrics.at("gridse_wait_seconds_count"), 1);
  EXPECT_EQ(metrics.at("gridse_stale_zones_total"), 0);
}

TEST_F(MetricsTest, ScrapeContactsOnlyTheCoordinators) {
  simulation.run_for(cluster.period);
  std::set<std::string> receivers;
  simulation.get_fault_model().get_message_delays = [&receivers](const auto& sender, const auto& receiver,
                                                                 const auto&) {
    if (sender == "gateway-1") {
      receivers.insert(receiver);
    }
    return std::vector{Duration(1)};
  };
  EXPECT_EQ(scrape_metrics().at("gridse_etcd_quorum"), 1);
  EXPECT_THAT(receivers, testing::ElementsAre("coordinator-0", "coordinator-1"));
}

TEST_F(MetricsTest, CountsStaleZones) {
  const Id feeder_id = get_json(fmt::format("/v1/estimates/{}", publish_snapshot()))["zones"].back()["feeder_id"];
  lose_messages([feeder_id](const auto&, const protocol::Envelope& message) {
    return std::ranges::count(message.factor_batch().reports(), feeder_id, &protocol::FactorReport::feeder_id) > 0;
  });
  const Json zones = get_json(fmt::format("/v1/estimates/{}", publish_snapshot()))["zones"];
  const auto stale_count = std::ranges::count_if(zones, [](const Json& zone) { return zone["status"] == "stale"; });
  EXPECT_GT(stale_count, 0) << zones;
  EXPECT_EQ(scrape_metrics().at("gridse_stale_zones_total"), stale_count);
}

}  // namespace
}  // namespace gridse::api
