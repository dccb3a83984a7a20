#include "ingest/switch_reconciler.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/ingest/sample_model.h"

namespace gridse::ingest {
namespace {

constexpr Index kLinePoint = 0;
constexpr Index kTapPoint = 1;
constexpr std::string_view kOpenLine = R"({"line":[{"id":10,"to_status":0}]})";
constexpr std::string_view kCloseLine = R"({"line":[{"id":10,"to_status":1}]})";

class SwitchReconcilerTest : public testing::Test {
 protected:
  SwitchRequest get_request() { return reconciler_.list_requests(1).at(0); }
  void record_version(std::int64_t version, std::int64_t time_ms, std::string_view update_json,
                      bool is_reported = false) {
    reconciler_.record_change({version, time_ms, parse_logged_update(update_json), time_ms, is_reported});
    version_ = version;
  }
  SwitchRequest log_request() {
    SwitchRequest request = get_request();
    reconciler_.record_change({++version_, request.effective_time_ms, parse_logged_update(request.update_json),
                               request.effective_time_ms, /*is_reported=*/true, parse_report_kind(request.request_id),
                               parse_obsolete_report(request.request_id)});
    return request;
  }

  std::int64_t version_ = 1;
  const TelemetryModel model_ = make_sample_model("address,sensor,unit\nmq/a,10,to_status\nmq/b,11,tap");
  SwitchReconciler reconciler_{model_};
};

TEST_F(SwitchReconcilerTest, RequestsADifferenceFromItsFirstReportUntilItIsLogged) {
  reconciler_.add_report({kLinePoint, 1, 100});
  EXPECT_FALSE(reconciler_.has_differences());
  reconciler_.add_report({kLinePoint, 0, 200});
  const SwitchRequest request = get_request();
  reconciler_.add_report({kLinePoint, 0, 300});
  reconciler_.add_report({kLinePoint, 1, 150});
  EXPECT_EQ(get_request().request_id, request.request_id);
  EXPECT_EQ(request.effective_time_ms, 200);
  EXPECT_EQ(request.update_json, kOpenLine);
  EXPECT_EQ(request.author, "mq");
  record_version(2, 200, kOpenLine);
  EXPECT_FALSE(reconciler_.has_differences());
}

TEST_F(SwitchReconcilerTest, CombinesOnlyReportsOfTheSameTime) {
  reconciler_.add_report({kTapPoint, 2, 300});
  reconciler_.add_report({kLinePoint, 0, 200});
  const std::vector<SwitchRequest> requests = reconciler_.list_requests(3);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[0].update_json, kOpenLine);
  EXPECT_EQ(requests[1].effective_time_ms, 300);
  EXPECT_EQ(reconciler_.list_requests(1).size(), 1);
  record_version(2, 200, kOpenLine);
  reconciler_.add_report({kLinePoint, 1, 300});
  EXPECT_EQ(get_request().update_json, R"({"line":[{"id":10,"to_status":1}],"transformer":[{"id":11,"tap_pos":2}]})");
}

TEST_F(SwitchReconcilerTest, FollowsARecloseWithinOneTickOfTheDevicesClock) {
  reconciler_.add_report({kLinePoint, 0, 1000});
  record_version(2, 1000, kOpenLine, /*is_reported=*/true);
  reconciler_.add_report({kLinePoint, 1, 1000});
  EXPECT_EQ(get_request().update_json, kCloseLine);
  EXPECT_EQ(get_request().effective_time_ms, 1001);
}

TEST_F(SwitchReconcilerTest, ReversedStateIsLoggedOnceUnlessTheLogHasIt) {
  reconciler_.add_report({kLinePoint, 0, 1100});
  reconciler_.add_report({kLinePoint, 1, 1200});
  SwitchReconciler delayed = reconciler_;
  const SwitchRequest request = log_request();
  EXPECT_EQ(request.update_json, kCloseLine);
  EXPECT_EQ(request.effective_time_ms, 1200);
  EXPECT_TRUE(request.is_conditional);
  reconciler_.add_report({kLinePoint, 1, 1300});
  EXPECT_FALSE(reconciler_.has_differences());
  delayed.record_change({2, 1100, parse_logged_update(kOpenLine), 1100, true});
  delayed.record_change({3, 1200, parse_logged_update(kCloseLine), 1200, true});
  EXPECT_FALSE(delayed.has_differences());
}

TEST_F(SwitchReconcilerTest, OperatorsChangeStandsUntilALaterReport) {
  record_version(2, 500, kOpenLine);
  reconciler_.add_report({kLinePoint, 1, 100});
  EXPECT_FALSE(reconciler_.has_differences());
  reconciler_.add_report({kLinePoint, 1, 600});
  EXPECT_EQ(get_request().effective_time_ms, 600);
}

TEST_F(SwitchReconcilerTest, ListsAnOlderReportWhileItContradictsTheLog) {
  reconciler_.add_report({kLinePoint, 1, 100});
  record_version(2, 500, kOpenLine);
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  record_version(3, 600, kCloseLine);
  EXPECT_TRUE(reconciler_.list_unapplied_points().empty());
  reconciler_.add_report({kLinePoint, 0, 200});
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  reconciler_.add_report({kLinePoint, 0, 700});
  EXPECT_TRUE(reconciler_.list_unapplied_points().empty());
}

SwitchReport make_untimed_report(int value, TimeRange arrival, bool is_retained = false) {
  return {kLinePoint, value, arrival.latest_ms, /*has_device_time=*/false, is_retained, arrival};
}

SwitchReport make_undated_report(int value, std::int64_t time_ms, std::uint32_t interruption_count = 0) {
  SwitchReport report = make_untimed_report(value, {time_ms, time_ms}, /*is_retained=*/true);
  report.interruption_count = interruption_count;
  return report;
}

SwitchReport make_settled_report(int value, std::int64_t time_ms, std::int64_t arrival_time_ms) {
  return {.point = kLinePoint,
          .value = value,
          .time_ms = time_ms,
          .arrival = {arrival_time_ms, arrival_time_ms},
          .is_settled = true};
}

TEST_F(SwitchReconcilerTest, CorrectsAStaleChangeFromAPausedGatewayWithANewRequestId) {
  for (const SwitchReport& report : {SwitchReport{kLinePoint, 1, 200}, make_untimed_report(1, {200, 200})}) {
    for (const bool is_reported : {true, false}) {
      SwitchReconciler reconciler(model_);
      reconciler.record_change({2, 100, parse_logged_update(kOpenLine), 110, is_reported});
      reconciler.add_report(report);
      reconciler.record_progress({1, 210, 0});
      const SwitchRequest first_request = reconciler.list_requests(1).at(0);
      reconciler.record_change({3, 200, parse_logged_update(kCloseLine), 220, is_reported});
      reconciler.record_change({4, 100, parse_logged_update(kOpenLine), 5000, is_reported});
      if (!report.has_device_time) reconciler.record_progress({1, 5050, 0});
      EXPECT_EQ(reconciler.list_requests(1).at(0).update_json, kCloseLine);
      EXPECT_NE(reconciler.list_requests(1).at(0).request_id, first_request.request_id);
    }
  }
}

TEST_F(SwitchReconcilerTest, ReportThatMayHaveWaitedDoesNotRevertAnOperatorsEntry) {
  record_version(2, 500, kOpenLine);
  reconciler_.add_report(make_untimed_report(1, {100, 900}));
  reconciler_.add_report(make_untimed_report(1, {950, 950}, /*is_retained=*/true));
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  reconciler_.add_report(make_untimed_report(1, {1000, 1000}));
  EXPECT_EQ(get_request().effective_time_ms, 1000);
}

TEST_F(SwitchReconcilerTest, ReportThatMayHaveWaitedRevertsAnotherOnlyIfNoNewerOneFollows) {
  record_version(2, 500, kOpenLine, /*is_reported=*/true);
  reconciler_.add_report(make_untimed_report(1, {100, 900}));
  reconciler_.record_progress({1, 400, 0});
  EXPECT_FALSE(reconciler_.has_differences());
  SwitchReconciler interrupted = reconciler_;
  interrupted.record_progress({1, 950, 1});
  EXPECT_FALSE(interrupted.has_differences());
  reconciler_.record_progress({1, 950, 0});
  EXPECT_EQ(get_request().update_json, kCloseLine);
}

TEST_F(SwitchReconcilerTest, StateIsUnknownIfAnOlderReportIsLoggedAfterAnEntry) {
  reconciler_.add_report({kLinePoint, 0, 100});
  record_version(2, 500, kCloseLine);
  record_version(3, 100, kOpenLine, /*is_reported=*/true);
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  reconciler_.add_report({kLinePoint, 0, 600});
  EXPECT_TRUE(reconciler_.list_unapplied_points().empty());
}

TEST_F(SwitchReconcilerTest, GatewaysThatDisagreeOnTheTimeMakeOneRequest) {
  SwitchReconciler other = reconciler_;
  reconciler_.add_report(make_untimed_report(0, {100, 100}));
  other.add_report(make_untimed_report(0, {101, 101}));
  EXPECT_EQ(get_request().request_id, other.list_requests(1).at(0).request_id);
}

TEST_F(SwitchReconcilerTest, FollowsADeviceWhoseClockIsSetBackButNotAnOlderRetainedState) {
  reconciler_.add_report({kLinePoint, 0, 90'000});
  record_version(2, 90'000, kOpenLine, /*is_reported=*/true);
  reconciler_.record_progress({1, 91'000, 0});
  reconciler_.add_report({kLinePoint, 1, 31'000, true, /*is_retained=*/true, {91'000, 91'000}});
  reconciler_.add_report({kLinePoint, 1, 31'000, true, /*is_retained=*/false, {91'000, 91'000}});
  EXPECT_FALSE(reconciler_.has_differences());
  reconciler_.add_report(make_settled_report(1, 31'000, 91'000));
  EXPECT_EQ(get_request().effective_time_ms, 91'000);
}

TEST_F(SwitchReconcilerTest, ReplayOfALoggedReportOnlyUndoesAnOlderReport) {
  record_version(2, 100, kOpenLine, /*is_reported=*/true);
  record_version(3, 200, kCloseLine, /*is_reported=*/true);
  reconciler_.record_progress({1, 50'000, 0});
  reconciler_.add_report(make_settled_report(0, 100, 10'000));
  EXPECT_FALSE(reconciler_.has_differences());
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  reconciler_.add_report(make_settled_report(0, 150, 20'000));
  EXPECT_EQ(log_request().update_json, kOpenLine);
  reconciler_.add_report(make_settled_report(1, 200, 30'000));
  EXPECT_EQ(log_request().update_json, kCloseLine);
}

TEST_F(SwitchReconcilerTest, SettledReportDoesNotRevertAChangeAfterItsArrival) {
  reconciler_.add_report({kLinePoint, 1, 100});
  record_version(2, 200, kOpenLine, /*is_reported=*/true);
  reconciler_.record_progress({1, 6100, 0});
  reconciler_.add_report(make_settled_report(1, 100, 100));
  EXPECT_FALSE(reconciler_.has_differences());
}

TEST_F(SwitchReconcilerTest, OutOfOrderReportIsLoggedAfterTheReportThatItReplaces) {
  reconciler_.add_report({kLinePoint, 1, 90'000});
  SwitchReconciler other = reconciler_;
  SwitchReport report = make_settled_report(0, 31'000, 91'000);
  report.is_out_of_order = true;
  reconciler_.add_report(report);
  const SwitchRequest request = get_request();
  EXPECT_EQ(request.effective_time_ms, 91'000);
  EXPECT_EQ(parse_report_kind(request.request_id), ReportKind::kOlder);
  other.record_change({2, request.effective_time_ms, parse_logged_update(kOpenLine), 97'000, true});
  other.record_progress({1, 98'000, 0});
  EXPECT_FALSE(other.has_differences());
}

TEST_F(SwitchReconcilerTest, ContradictedReportDoesNotRevertAnotherGatewaysChange) {
  reconciler_.add_report({kLinePoint, 1, 90'000});
  reconciler_.add_report({.point = kLinePoint, .value = 0, .time_ms = 31'000, .is_out_of_order = true});
  reconciler_.record_change({2, 31'000, parse_logged_update(kOpenLine), 91'010, true});
  EXPECT_FALSE(reconciler_.has_differences());
  reconciler_.add_report({kLinePoint, 1, 90'000});
  EXPECT_EQ(get_request().update_json, kCloseLine) << "the end of a replay";
}

TEST_F(SwitchReconcilerTest, SettledReportRestoresItsChangeThatADelayedGatewayHasReverted) {
  reconciler_.record_change({2, 31'000, parse_logged_update(kOpenLine), 91'010, true});
  reconciler_.record_change({3, 90'000, parse_logged_update(kCloseLine), 91'100, true});
  reconciler_.record_progress({1, 97'000, 0});
  reconciler_.add_report(make_settled_report(0, 31'000, 91'000));
  EXPECT_EQ(get_request().update_json, kOpenLine);
  EXPECT_EQ(get_request().effective_time_ms, 91'000);
}

TEST_F(SwitchReconcilerTest, RetainedStateThatReplacesAReportedOneIsUnknownUntilItIsConfirmed) {
  record_version(2, 200, kOpenLine, /*is_reported=*/true);
  reconciler_.record_progress({1, 1000, 0});
  reconciler_.add_report(make_undated_report(1, 1000));
  EXPECT_EQ(log_request().update_json, kCloseLine);
  reconciler_.add_report(make_undated_report(1, 2000));
  EXPECT_FALSE(reconciler_.has_differences());
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  SwitchReconciler entered = reconciler_;
  entered.record_change({4, 3000, parse_logged_update(kCloseLine)});
  EXPECT_TRUE(entered.list_unapplied_points().empty());
  reconciler_.add_report(make_untimed_report(1, {3000, 3000}));
  EXPECT_EQ(log_request().update_json, kCloseLine);
  reconciler_.add_report(make_undated_report(1, 4000, 1));
  EXPECT_TRUE(reconciler_.list_unapplied_points().empty());
}

TEST_F(SwitchReconcilerTest, RetainedStateThatMayBeOlderThanALiveOneIsUnknown) {
  reconciler_.add_report(make_undated_report(1, 100));
  reconciler_.add_report(make_untimed_report(0, {200, 200}));
  log_request();
  SwitchReconciler verified = reconciler_;
  verified.add_report(make_undated_report(0, 210));
  for (SwitchReconciler* reconciler : {&reconciler_, &verified}) {
    reconciler->record_progress({1, 1000, 1});
    reconciler->add_report(make_undated_report(1, 1010, 1));
  }
  EXPECT_EQ(verified.list_requests(1).at(0).update_json, kCloseLine);
  EXPECT_FALSE(reconciler_.has_differences());
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  record_version(3, 2000, kCloseLine);
  EXPECT_TRUE(reconciler_.list_unapplied_points().empty());
}

TEST_F(SwitchReconcilerTest, LogTellsARestartedGatewayThatTheRetainedStateIsOlder) {
  SwitchReconciler restarted = reconciler_;
  reconciler_.add_report(make_untimed_report(0, {200, 200}));
  log_request();
  reconciler_.add_report(make_undated_report(1, 210));
  reconciler_.record_progress({1, 210, 0});
  EXPECT_TRUE(reconciler_.list_unapplied_points().empty());
  const SwitchRequest request = log_request();
  EXPECT_EQ(request.update_json, kOpenLine);
  EXPECT_FALSE(reconciler_.has_differences());
  restarted.record_change({3, 200, parse_logged_update(kOpenLine), 220, true, parse_report_kind(request.request_id)});
  restarted.add_report(make_undated_report(1, 5000));
  restarted.record_progress({1, 5050, 0});
  EXPECT_FALSE(restarted.has_differences());
  EXPECT_EQ(restarted.list_unapplied_points(), std::set{kLinePoint});
}

TEST_F(SwitchReconcilerTest, LogsOnceThatTheBrokerNoLongerRetainsAnOlderState) {
  reconciler_.add_report(make_untimed_report(0, {200, 200}));
  reconciler_.add_report(make_undated_report(1, 200));
  reconciler_.record_progress({1, 250, 0});
  SwitchReconciler delayed = reconciler_;
  EXPECT_EQ(parse_report_kind(log_request().request_id), ReportKind::kUnretained);
  reconciler_.add_report(make_untimed_report(0, {700, 700}));
  EXPECT_FALSE(reconciler_.has_differences());
  reconciler_.add_report(make_undated_report(0, 710));
  EXPECT_EQ(parse_report_kind(log_request().request_id), ReportKind::kOrdinary);
  reconciler_.record_progress({1, 800, 0});
  EXPECT_FALSE(reconciler_.has_differences());
  delayed.record_change({3, 700, parse_logged_update(kOpenLine), 720, true});
  EXPECT_FALSE(delayed.has_differences());
  delayed.add_report(make_untimed_report(0, {700, 900}));
  delayed.record_progress({1, 800, 0});
  EXPECT_FALSE(delayed.has_differences());
}

TEST_F(SwitchReconcilerTest, RetainedStateWithTheTimeOfAnUntimedEventReplacesTheOlderOne) {
  reconciler_.add_report(make_untimed_report(0, {200, 200}));
  reconciler_.add_report(make_undated_report(1, 200));
  reconciler_.record_progress({1, 250, 0});
  EXPECT_EQ(parse_report_kind(log_request().request_id), ReportKind::kUnretained);
  reconciler_.add_report({kLinePoint, 0, 180, true, /*is_retained=*/true, {700, 700}});
  EXPECT_EQ(parse_report_kind(log_request().request_id), ReportKind::kOrdinary);
}

TEST_F(SwitchReconcilerTest, GatewaysWithAnyReportsStopLoggingAfterTheLastOne) {
  for (unsigned seed = 0; seed < 5000; ++seed) {
    std::mt19937 generator(seed);
    const auto draw_number = [&](unsigned limit) { return static_cast<int>(generator() % limit); };
    std::vector<SwitchReconciler> gateways(3, reconciler_);
    std::int64_t version = 1;
    for (std::int64_t time_ms = 1000; time_ms < 4000; time_ms += 20) {
      SwitchReconciler& gateway = gateways[draw_number(3)];
      if (time_ms < 1300) {
        SwitchReport report = make_untimed_report(draw_number(2), {time_ms, time_ms}, draw_number(2) == 0);
        report.has_device_time = draw_number(3) == 0;
        if (report.has_device_time) {
          report.time_ms += 200 - draw_number(1000);
          report.is_settled = draw_number(3) == 0;
          report.is_out_of_order = draw_number(3) == 0;
        }
        gateway.add_report(report);
      }
      gateway.record_progress({1, time_ms, 0});
      for (const SwitchRequest& request : gateway.list_requests(1)) {
        const LoggedChange change{++version,   request.effective_time_ms, parse_logged_update(request.update_json),
                                  time_ms + 5, /*is_reported=*/true,      parse_report_kind(request.request_id)};
        for (SwitchReconciler& reader : gateways) reader.record_change(change);
        ASSERT_LT(time_ms, 3000) << "seed " << seed;
      }
    }
  }
}

TEST_F(SwitchReconcilerTest, DuplicateThatArrivesBeforeTheNextChangeIsRecordedIsAReplay) {
  record_version(2, 100, kOpenLine, /*is_reported=*/true);
  reconciler_.record_change({3, 5000, parse_logged_update(kCloseLine), 5060, true});
  reconciler_.record_progress({1, 12'000, 0});
  reconciler_.add_report(make_settled_report(0, 100, 5050));
  EXPECT_FALSE(reconciler_.has_differences());
}

TEST_F(SwitchReconcilerTest, LateReportDoesNotDelayTheChangeBeforeIt) {
  record_version(2, 100, kCloseLine, /*is_reported=*/true);
  reconciler_.add_report({kLinePoint, 0, 5000});
  reconciler_.add_report({.point = kLinePoint, .value = 1, .time_ms = 4970, .is_out_of_order = true});
  EXPECT_EQ(get_request().effective_time_ms, 5000);
}

TEST_F(SwitchReconcilerTest, RetainedStateThatReplacesAnEntryIsUnknown) {
  reconciler_.add_report(make_undated_report(0, 100));
  record_version(2, 500, kOpenLine);
  reconciler_.record_progress({1, 1000, 0});
  reconciler_.add_report(make_undated_report(1, 2000, 1));
  EXPECT_EQ(log_request().update_json, kCloseLine);
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
}

TEST_F(SwitchReconcilerTest, LogsOnceThatADeviceWithoutTimesConfirmsAnEntry) {
  record_version(2, 500, kOpenLine);
  reconciler_.add_report({kLinePoint, 0, 600});
  reconciler_.add_report(make_untimed_report(0, {400, 700}));
  EXPECT_FALSE(reconciler_.has_differences());
  reconciler_.add_report(make_untimed_report(0, {800, 800}));
  EXPECT_EQ(log_request().update_json, kOpenLine);
  reconciler_.add_report(make_untimed_report(0, {900, 900}));
  EXPECT_FALSE(reconciler_.has_differences());
}

TEST_F(SwitchReconcilerTest, FastClockDoesNotRevertALaterEntry) {
  reconciler_.add_report({kLinePoint, 0, 2800, true, false, {1000, 1000}});
  record_version(2, 1500, kCloseLine);
  record_version(3, 1600, kOpenLine);
  record_version(4, 1700, kCloseLine);
  reconciler_.add_report({kLinePoint, 0, 2800, true, /*is_retained=*/true, {5000, 5000}});
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
}

TEST_F(SwitchReconcilerTest, RequestsAStateAgainAfterAnActivationResetsIt) {
  reconciler_.add_report({kLinePoint, 0, 100});
  const SwitchRequest first_request = get_request();
  record_version(2, 100, kOpenLine, /*is_reported=*/true);
  reconciler_.record_network(model_.network, 4, 900);
  EXPECT_EQ(get_request().effective_time_ms, 901);
  EXPECT_NE(get_request().request_id, first_request.request_id);
}

TEST_F(SwitchReconcilerTest, StateOfAnElementWithAnotherComponentIsUnknown) {
  grid::Network revision = model_.network.network;
  revision.lines.clear();
  revision.links.push_back({10, 1, 2});
  reconciler_.record_network(IndexedNetwork(revision), 2, 100);
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
}

TEST_F(SwitchReconcilerTest, RequestsOnlyWhatTheActiveModelAccepts) {
  reconciler_.add_report({kLinePoint, 0, 100});
  reconciler_.add_report({kTapPoint, 2, 200});
  grid::Network revision = model_.network.network;
  revision.lines.clear();
  revision.sensors.clear();
  revision.transformers.front().tap_max = 1;
  reconciler_.record_network(IndexedNetwork(revision), 2, 250);
  record_version(3, 300, R"({"link":[{"id":99,"to_status":0}]})");
  EXPECT_FALSE(reconciler_.has_differences());
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kTapPoint});
  reconciler_.record_network(model_.network, 4, 400);
  EXPECT_EQ(get_request().update_json, kOpenLine);
}

}  // namespace
}  // namespace gridse::ingest
