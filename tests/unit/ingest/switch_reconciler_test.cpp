#include "ingest/switch_reconciler.h"

#include <gtest/gtest.h>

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
  reconciler_.record_version(2, 200, kOpenLine);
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
  reconciler_.record_version(2, 200, kOpenLine);
  reconciler_.add_report({kLinePoint, 1, 300});
  EXPECT_EQ(get_request().update_json, R"({"line":[{"id":10,"to_status":1}],"transformer":[{"id":11,"tap_pos":2}]})");
}

TEST_F(SwitchReconcilerTest, FollowsARecloseWithinOneTickOfTheDevicesClock) {
  reconciler_.add_report({kLinePoint, 0, 1000});
  reconciler_.record_version(2, 1000, kOpenLine);
  reconciler_.add_report({kLinePoint, 1, 1000});
  EXPECT_EQ(get_request().update_json, kCloseLine);
  EXPECT_EQ(get_request().effective_time_ms, 1001);
}

TEST_F(SwitchReconcilerTest, OperatorsChangeStandsUntilALaterReport) {
  reconciler_.record_version(2, 500, kOpenLine);
  reconciler_.add_report({kLinePoint, 1, 100});
  EXPECT_FALSE(reconciler_.has_differences());
  reconciler_.add_report({kLinePoint, 1, 600});
  EXPECT_EQ(get_request().effective_time_ms, 600);
}

TEST_F(SwitchReconcilerTest, ListsAnOlderReportWhileItContradictsTheLog) {
  reconciler_.add_report({kLinePoint, 1, 100});
  reconciler_.record_version(2, 500, kOpenLine);
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  reconciler_.record_version(3, 600, kCloseLine);
  EXPECT_TRUE(reconciler_.list_unapplied_points().empty());
  reconciler_.add_report({kLinePoint, 0, 200});
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kLinePoint});
  reconciler_.add_report({kLinePoint, 0, 700});
  EXPECT_TRUE(reconciler_.list_unapplied_points().empty());
}

TEST_F(SwitchReconcilerTest, CorrectsAStaleChangeFromAPausedGatewayWithANewRequestId) {
  reconciler_.record_version(2, 100, kOpenLine);
  reconciler_.add_report({kLinePoint, 1, 200});
  const SwitchRequest first_request = get_request();
  reconciler_.record_version(3, 200, kCloseLine);
  reconciler_.record_version(4, 100, kOpenLine);
  EXPECT_EQ(get_request().update_json, kCloseLine);
  EXPECT_NE(get_request().request_id, first_request.request_id);
}

TEST_F(SwitchReconcilerTest, RequestsOnlyWhatTheActiveModelAccepts) {
  reconciler_.add_report({kLinePoint, 0, 100});
  reconciler_.add_report({kTapPoint, 2, 200});
  grid::Network revision = model_.network.network;
  revision.lines.clear();
  revision.sensors.clear();
  revision.transformers.front().tap_max = 1;
  reconciler_.record_network(IndexedNetwork(revision));
  reconciler_.record_version(3, 300, R"({"link":[{"id":99,"to_status":0}]})");
  EXPECT_FALSE(reconciler_.has_differences());
  EXPECT_EQ(reconciler_.list_unapplied_points(), std::set{kTapPoint});
  reconciler_.record_network(model_.network);
  EXPECT_EQ(get_request().update_json, kOpenLine);
}

}  // namespace
}  // namespace gridse::ingest
