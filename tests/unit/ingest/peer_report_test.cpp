// What a gateway does with the other gateways' reports.

#include "ingest/peer_report.h"

#include "unit/ingest/collector_fixture.h"

namespace gridse::ingest {
namespace {

using protocol::TelemetryReport;
using testing::ElementsAre;
using testing::Key;

constexpr std::int64_t kStartTimeMs = -1500;

TelemetryReport make_peer_report(std::int64_t complete_from_ms, bool has_invalid_row = false) {
  TelemetryReport report;
  TelemetryReport::Source& source = (*report.mutable_sources())["mq"];
  source.set_is_connected(true);
  source.set_complete_from_ms(kSnapshotId + complete_from_ms);
  if (has_invalid_row) report.add_incomplete_streams("default");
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
  Milliseconds measure_release_delay(std::string_view payload, const std::vector<TelemetryReport>& reports) {
    std::int64_t time_ms = (time_ms_ + 1500) / 2000 * 2000 - 2000;
    for (int count = 0; count < 6; ++count) {
      collector_->handle_progress(kBroker, kSnapshotId + time_ms_);
      compare_with_peers(*model_, reports, *collector_);
      time_ms += 2000;
      publish_payload(time_ms + 10, payload);
    }
    advance_time(time_ms + 1000);
    EXPECT_GE(release_times_.at(release_times_.size() - 1), time_ms);
    return Milliseconds(release_times_.back() - time_ms);
  }
};

TEST_F(PeerReportTest, SilentMeterAndStoppedPointDelayOnlyTheGatewayThatConnectedLater) {
  start_collector("hold_s", "mq/t#u,20,V\nmq/t#p,1022,W,900\nmq/t#i,23,A");
  constexpr std::string_view kPayload = R"({"u": 1})";
  EXPECT_LT(measure_release_delay(kPayload, {}), timing_.wait);
  EXPECT_LT(measure_release_delay(kPayload, {make_peer_report(kStartTimeMs - 100)}), timing_.wait);
  TelemetryReport earlier = make_peer_report(kStartTimeMs - 1000);
  EXPECT_EQ(measure_release_delay(kPayload, {earlier, make_peer_report(0)}), timing_.get_last_release_delay());
  earlier.mutable_sources()->at("mq").set_is_connected(false);
  EXPECT_LT(measure_release_delay(kPayload, {earlier}), timing_.wait);
  EXPECT_LT(measure_release_delay(kPayload, {make_peer_report(-60'000, /*has_invalid_row=*/true)}), timing_.wait);
}

TEST_F(PeerReportTest, InvalidRowAndStoppedPointDoNotDelayTheFrame) {
  start_collector("", "mq/t#u,20,V\nmq/t#i,23,A");
  restart_with_invalid_row();
  EXPECT_LT(measure_release_delay(R"({"u": 1})", {}), timing_.wait);
  TelemetryReport report = make_peer_report(kStartTimeMs);
  add_peer_fields(*model_, *collector_, kSnapshotId, report);
  EXPECT_LT(measure_release_delay(R"({"u": 1})", {report}), timing_.wait);
}

TEST_F(PeerReportTest, SilentMeterDoesNotDelayAFrameWithoutAnExpectedPoint) {
  start_collector("hold_s", "mq/t#u,20,V,60\nmq/t#p,1022,W,60");
  publish_payload(kStartTimeMs, R"({"u": 1})");
  EXPECT_EQ(measure_release_delay("{}", {make_peer_report(kStartTimeMs)}),
            timing_.get_release_delay(FrameRank::kIncomplete));
  collector_->get_statuses()[kBroker].mark_interrupted();
  advance_time(15'000);
  EXPECT_EQ(release_times_.back(), 14'350) << "the comparison is from before the interruption";
}

TEST_F(PeerReportTest, FrameWithAnInvalidRowLeavesTheOtherGatewayItsWholeWait) {
  start_collector("", "mq/t#u,20,V");
  restart_with_invalid_row();
  EXPECT_GE(measure_release_delay(R"({"u": 1})", {make_peer_report(0)}), timing_.wait);
}

TEST_F(PeerReportTest, SnapshotDuringAStallHasNoHeldValueIfAnotherGatewayHadNoStall) {
  start_collector("hold_s", "mq/t,20,V,60");
  publish_payload(kStartTimeMs, "1");
  for (const std::int64_t time_ms : {0, 2000}) {
    for (std::int64_t progress_ms = time_ms - 1500; progress_ms <= time_ms - 900; progress_ms += 50) {
      collector_->handle_progress(kBroker, kSnapshotId + progress_ms);
    }
    advance_time(time_ms + 100);
    collector_->handle_progress(kBroker, kSnapshotId + time_ms_);
    EXPECT_TRUE(collector_->needs_peer_ranges(kSnapshotId + time_ms_));
    // The other gateway shares only the first stall.
    TelemetryReport report = make_range_report(*model_, *collector_);
    EXPECT_EQ(report.sources().at("mq").timely_from_ms(), kSnapshotId + time_ms_);
    report.mutable_sources()->at("mq").set_timely_from_ms(kSnapshotId + 100);
    apply_peer_report(*model_, report, *collector_);
    advance_time(time_ms + 500);
  }
  advance_time(5000);
  EXPECT_THAT(frames_, ElementsAre(Key(0), Key(4000)));
}

}  // namespace
}  // namespace gridse::ingest
