// Switch reports on their way from a source to the topology log. `simulate --telemetry` covers two gateways and faults.

#include "unit/telemetry/collector_fixture.h"

namespace gridse::telemetry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SwitchTrackerTest : public CollectorTest {
 protected:
  SwitchTrackerTest() { start_collector("", "mq/t,10,from_status"); }

  // The device's time is `clock_error_ms` ahead.
  void report_state(int value, std::optional<std::int64_t> clock_error_ms, bool is_retained = false) {
    publish_payload(time_ms_, std::to_string(value),
                    clock_error_ms ? std::optional(time_ms_ + *clock_error_ms) : std::nullopt, is_retained);
    run_cluster(Milliseconds(300));
  }

  void fetch_state(int value, std::optional<std::int64_t> clock_error_ms) {
    collector_->get_statuses()[kBroker].mark_interrupted();
    report_state(value, clock_error_ms, /*is_retained=*/true);
  }

  void enter_state(bool status) {
    protocol::TopologyRequest request;
    request.set_update_json(grid::format_topology_change({{.id = 10, .statuses = {status}}}));
    append_version(request);
    run_cluster(Milliseconds(300));
  }

  void release_switch() {
    protocol::TopologyRequest request;
    request.mutable_switching()->add_released_element_ids(10);
    append_version(request);
    run_cluster(Milliseconds(300));
  }

  std::vector<int> list_logged_values() {
    std::vector<int> values;
    for (const protocol::LoggedChange& change : changes_) {
      protocol::visit_switch_values(change.elements, [&](protocol::SwitchKey, int value) { values.push_back(value); });
    }
    return values;
  }

  std::optional<std::string> find_doubt(Index source = kBroker) {
    const protocol::TelemetryReport::Source report = describe_source(source);
    if (report.overridden_switch_count() > 0) return report.overridden_switches(0).cause();
    return report.unknown_switch_count() == 0 ? std::nullopt : std::optional(report.unknown_switches(0).cause());
  }
};

TEST_F(SwitchTrackerTest, LogsEachChangeAtItsTimeAndNoRepetition) {
  EXPECT_EQ(find_doubt(), "no_report");
  for (const int value : {1, 0, 0, 1, 1}) report_state(value, -20);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1));
  EXPECT_EQ(changes_.at(0).effective_time_ms, kSnapshotId - 1220);
  EXPECT_EQ(find_doubt(), std::nullopt);
}

TEST_F(SwitchTrackerTest, ReportsOfOneMessageFormOneChange) {
  start_collector("", "mq/t#a,10,status\nmq/t#b,13,status\nmq/t#c,11,tap");
  publish_payload(0, R"({"a": 0, "b": 0, "c": 2})");
  run_cluster(Milliseconds(300));
  ASSERT_EQ(changes_.size(), 1);
  EXPECT_THAT(list_logged_values(), testing::UnorderedElementsAre(0, 0, 0, 2));
}

TEST_F(SwitchTrackerTest, FollowsARecloserWithinOneTickOfItsClock) {
  for (const char* payload : {"0", "1", "0"}) {
    publish_payload(time_ms_, payload, -2000);
    run_cluster(Milliseconds(150));
  }
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1, 0));
}

TEST_F(SwitchTrackerTest, OlderReportMakesTheStateUnknownUntilTheNewerOneReturns) {
  report_state(0, 0);
  report_state(1, -60'000);
  EXPECT_EQ(find_doubt(), "unordered");
  report_state(0, -600);
  EXPECT_EQ(find_doubt(), std::nullopt);
  EXPECT_THAT(list_logged_values(), ElementsAre(0));
}

TEST_F(SwitchTrackerTest, ReportThatIsOlderThanAnUnloggedRepetitionIsNotLogged) {
  report_state(1, 0);
  report_state(0, -10'000);
  EXPECT_EQ(find_doubt(), "unordered");
  EXPECT_THAT(changes_, IsEmpty());
}

TEST_F(SwitchTrackerTest, DeviceWhoseClockWasSetBackIsFollowedAfterAnEntryOrARelease) {
  report_state(0, 0);
  report_state(1, -60'000);
  enter_state(true);
  report_state(0, -60'000);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1, 1, 0));
  report_state(1, -120'000);
  EXPECT_EQ(find_doubt(), "unordered");
  release_switch();
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1, 1, 0, 1));
  EXPECT_EQ(find_doubt(), std::nullopt);
}

TEST_F(SwitchTrackerTest, EntryStandsAgainstEveryReportUntilTheDeviceAgrees) {
  enter_state(false);
  report_state(1, 0);
  report_state(1, std::nullopt);
  fetch_state(1, 1500);
  EXPECT_EQ(find_doubt(), "overridden");
  // Another switching has been announced for a later snapshot.
  records_.back().set_effective_snapshot_id(kSnapshotId + 4000);
  report_state(0, 0);
  EXPECT_FALSE(records_.back().has_too_late_for());
  report_state(1, 0);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 0, 1));
}

TEST_F(SwitchTrackerTest, EntryOfTheStateThatTheDeviceHasAlreadyBlocksNoReport) {
  report_state(0, std::nullopt);
  enter_state(false);
  report_state(1, std::nullopt);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 0, 0, 1));
}

TEST_F(SwitchTrackerTest, ReleaseLogsTheDevicesStateFromThenOn) {
  report_state(0, 0);
  enter_state(true);
  release_switch();
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1, 0));
  EXPECT_EQ(changes_.back().effective_time_ms, changes_.at(2).recorded_time_ms);
}

TEST_F(SwitchTrackerTest, RetainedStateWithoutATimeReplacesOnlyThatOfTheModelsFile) {
  fetch_state(0, std::nullopt);
  EXPECT_EQ(find_doubt(), std::nullopt);
  fetch_state(1, std::nullopt);
  EXPECT_EQ(find_doubt(), "unordered");
  EXPECT_THAT(list_logged_values(), ElementsAre(0));
  report_state(1, std::nullopt);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1));
}

TEST_F(SwitchTrackerTest, ReleaseAcceptsOnlyTheRetainedStateThatWasFetchedBeforeIt) {
  enter_state(true);
  fetch_state(0, std::nullopt);
  release_switch();
  EXPECT_THAT(list_logged_values(), ElementsAre(1, 0));
  release_switch();
  fetch_state(1, std::nullopt);
  EXPECT_EQ(find_doubt(), "unordered");
}

TEST_F(SwitchTrackerTest, ReportAfterAStepOfTheGatewaysClockIsLoggedOnce) {
  report_state(1, std::nullopt);
  time_ms_ -= 200;
  report_state(0, std::nullopt);
  EXPECT_THAT(list_logged_values(), ElementsAre(0));
}

TEST_F(SwitchTrackerTest, RetainedStateDoesNotRevertAnEventOfTheSameSecond) {
  publish_payload(time_ms_, "0", -2000);
  run_cluster(Milliseconds(300));
  fetch_state(1, -2000 - time_ms_);
  EXPECT_EQ(find_doubt(), "unordered");
  fetch_state(1, 0);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1));
}

TEST_F(SwitchTrackerTest, EarlyReportIsLoggedOnceItsTimeHasComeUnlessAnotherFollows) {
  report_state(0, 5000);
  EXPECT_EQ(find_doubt(), "time_ahead");
  run_cluster(Milliseconds(6000));
  EXPECT_THAT(list_logged_values(), ElementsAre(0));
  report_state(1, 5000);
  report_state(0, 0);
  run_cluster(Milliseconds(6000));
  EXPECT_THAT(list_logged_values(), ElementsAre(0));
  EXPECT_EQ(find_doubt(), std::nullopt);
}

TEST_F(SwitchTrackerTest, StateExpiresWithoutARepetition) {
  model_->config.sources[kBroker].state_timeout = Milliseconds(1000);
  report_state(1, 0);
  EXPECT_EQ(find_doubt(), std::nullopt);
  run_cluster(Milliseconds(1000));
  EXPECT_EQ(find_doubt(), "expired");
}

TEST_F(SwitchTrackerTest, DeclaredTimeDecidesWhatDatesAReport) {
  model_->config.sources[kBroker].time_source = TimeSource::kDevice;
  report_state(0, std::nullopt);
  EXPECT_EQ(find_doubt(), "invalid");
  model_->config.sources[kBroker].time_source = TimeSource::kArrival;
  report_state(0, 0);
  report_state(1, -60'000);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1));
}

TEST_F(SwitchTrackerTest, TapOutsideItsRangeIsLoggedOnceAModelAcceptsIt) {
  start_collector("", "mq/t,11,tap");
  report_state(4, std::nullopt);
  EXPECT_EQ(find_doubt(), "out_of_range");
  grid::Network network = model_->network.network;
  network.transformers[0].tap_max = 5;
  collector_->handle_log_update(LoggedModel{.network = std::make_shared<IndexedNetwork>(network), .model_version = 1},
                                kSnapshotId + time_ms_);
  run_cluster(Milliseconds(300));
  EXPECT_THAT(list_logged_values(), ElementsAre(4));
}

// The unit's clock is an hour slow, and this gateway's stream is 12 s later than that of the other.
TEST_F(SwitchTrackerTest, DelayedStreamWithASlowClockRepeatsNoOperation) {
  for (const std::int64_t delay_ms : {0, 12'000}) {
    start_collector("", "pdc/1#D,10,to_status");
    for (const auto& [time_ms, value] : {std::pair(0, 1), std::pair(2000, 0), std::pair(8000, 1)}) {
      advance_time(time_ms + delay_ms);
      const Message message{.group = "1",
                            .time_ms = kSnapshotId + time_ms - 3'600'000,
                            .samples = {{.key = "D", .value = value, .kind = SampleKind::kBoolean}},
                            .is_unsynchronized = true};
      collector_->handle_stream_message(kPhasorSource, message, kSnapshotId + time_ms_);
      run_cluster(Milliseconds(300));
    }
    EXPECT_THAT(list_logged_values(), ElementsAre(0, 1));
    EXPECT_EQ(changes_.at(0).effective_time_ms, kSnapshotId + 2000);
  }
  EXPECT_EQ(find_doubt(kPhasorSource), std::nullopt);
}

// Such a record has no `switching`, or that of an earlier version.
TEST_F(SwitchTrackerTest, EntryOfAnOlderReleaseYieldsOnlyToALaterReport) {
  protocol::TopologyRecord record;
  record.set_version(5);
  record.set_recorded_time_ms(kSnapshotId + time_ms_);
  record.set_update_json(R"({"line":[{"id":10,"from_status":0}]})");
  record.mutable_switching()->set_version(4);
  apply_record(record);
  fetch_state(1, -1);
  EXPECT_EQ(find_doubt(), "unordered");
  report_state(1, 0);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1));
}

TEST_F(SwitchTrackerTest, CheckpointOfAnOlderReleaseYieldsOnlyToALaterReport) {
  table_ = protocol::SwitchTable({}, /*version=*/300, kSnapshotId + time_ms_);
  collector_->handle_log_update(LoggedModel{.table = table_, .model_version = 1}, kSnapshotId + time_ms_);
  fetch_state(0, -1);
  EXPECT_EQ(find_doubt(), "unordered");
  report_state(0, 0);
  EXPECT_THAT(list_logged_values(), ElementsAre(0));
}

TEST_F(SwitchTrackerTest, TimesFromBeforeAStepOfTheClustersClockBlockNoReport) {
  report_state(0, 0);
  enter_state(true);
  time_ms_ -= 3'600'000;
  report_state(1, 0);
  report_state(0, 0);
  EXPECT_THAT(list_logged_values(), ElementsAre(0, 1, 1, 0));
}

}  // namespace
}  // namespace gridse::telemetry
