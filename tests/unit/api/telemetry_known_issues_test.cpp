// Open bugs, which test_known_protocol_issues.py runs as expected failures.

#include "unit/api/telemetry_site.h"

namespace gridse::api {
namespace {

using TelemetryKnownIssueTest = TelemetrySiteTest;

TEST_F(TelemetryKnownIssueTest, DISABLED_CorrectedSignOfAStatusIsApplied) {
  start_site("");
  publish_timed("bay", {{"s", "closed"}}, /*is_retained=*/true);
  for (const char* sign : {"-1", "1"}) {
    point_map = fmt::format("address,sensor,unit,sign\nmeters/source#u,20,V\nmeters/bay#s,6,from_status,{}", sign);
    activate_files();
  }
  EXPECT_THAT(list_logged_statuses(), testing::ElementsAre(0, 1));
}

TEST_F(TelemetryKnownIssueTest, DISABLED_ChangeAfterAFrameHasLeftEndsItsHolds) {
  start_site("meters/load#p,22,kW");
  is_voltage_reported = false;
  SnapshotId snapshot_id = 0;
  for (int count = 0; count < 7; ++count) {
    snapshot_id = begin_snapshot();
    publish_timed("load", {{"p", 300 + count}});
  }
  submit_change(
      {{"effective_time_ms", snapshot_id - 100}, {"update", {{"line", {{{"id", kBreaker}, {"from_status", 0}}}}}}});
  const Json estimate = get_json(fmt::format("/v1/estimates/{}?wait_ms=5000", snapshot_id));
  EXPECT_TRUE(estimate.at("topology_version") == 1 || read_input(snapshot_id, kVoltageSensor, "value").is_null());
}

}  // namespace
}  // namespace gridse::api
