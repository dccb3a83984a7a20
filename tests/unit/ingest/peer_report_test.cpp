// What a gateway does with the other gateways' reports.

#include "ingest/peer_report.h"

#include "unit/ingest/collector_fixture.h"

namespace gridse::ingest {
namespace {

using protocol::TelemetryReport;

TelemetryReport make_peer_report() {
  TelemetryReport report;
  (*report.mutable_sources())["mq"].set_is_connected(true);
  return report;
}

class PeerReportTest : public CollectorTest {
 protected:
  void restart_with_invalid_row() {
    model_->map.incomplete_streams = {0};
    const auto on_frame = [this](const StreamFrame&) { release_times_.push_back(time_ms_); };
    collector_.emplace(*model_, timing_, kSnapshotId + time_ms_, Collector::Handlers{on_frame});
    collector_->get_statuses()[kBroker].mark_connected();
  }

  // Publishes `payload` at six snapshots, and returns the delay of the last frame.
  Milliseconds measure_release_delay(std::string_view payload, const TelemetryReport& report = make_peer_report()) {
    collector_->get_assembler().record_peers({parse_peer_report(*model_, report)});
    for (std::int64_t time_ms = 0; time_ms <= 10'000; time_ms += 2000) publish_payload(time_ms + 10, payload);
    advance_time(11'000);
    return Milliseconds(release_times_.at(5) - 10'000);
  }
};

TEST_F(PeerReportTest, SilentMeterAndStoppedPointDoNotDelayTheFrame) {
  start_collector("hold_s", "mq/t#u,20,V\nmq/t#p,1022,W,60\nmq/t#i,23,A");
  EXPECT_LT(measure_release_delay(R"({"u": 1})"), timing_.wait);
}

TEST_F(PeerReportTest, InvalidRowAndStoppedPointDoNotDelayTheFrame) {
  start_collector("", "mq/t#u,20,V\nmq/t#i,23,A");
  restart_with_invalid_row();
  TelemetryReport report = make_peer_report();
  add_incomplete_streams(*model_, report);
  EXPECT_LT(measure_release_delay(R"({"u": 1})", report), timing_.wait);
}

TEST_F(PeerReportTest, SilentMeterDoesNotDelayAFrameWithoutAnExpectedPoint) {
  start_collector("hold_s", "mq/t#u,20,V,60\nmq/t#p,1022,W,60");
  publish_payload(-1000, R"({"u": 1})");
  EXPECT_LE(measure_release_delay("{}"), timing_.get_release_delay(FrameRank::kIncomplete));
}

TEST_F(PeerReportTest, FrameWithAnInvalidRowLeavesTheOtherGatewayItsWholeWait) {
  start_collector("", "mq/t#u,20,V");
  restart_with_invalid_row();
  EXPECT_GE(measure_release_delay(R"({"u": 1})"), timing_.wait);
}

}  // namespace
}  // namespace gridse::ingest
