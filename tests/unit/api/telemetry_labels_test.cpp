// A sensor whose rows have different origins.

#include "unit/api/telemetry_site.h"

namespace gridse::api {
namespace {

using TelemetryLabelTest = TelemetrySiteTest;

TEST_F(TelemetryLabelTest, MeasuredPowerBesideAPseudoValueKeepsItsOriginAndCanBeFrozen) {
  start_site("");
  point_map = "address,sensor,unit,pseudo\nmeters/source#u,20,V\nmeters/load#p,22,kW\n,22,kvar,100";
  activate_files();
  const auto publish_power = [this](int power_kw) {
    const SnapshotId snapshot_id = begin_snapshot();
    publish_timed("load", {{"p", power_kw}});
    return snapshot_id;
  };
  for (const int power_kw : {300, 303, 298, 305}) publish_power(power_kw);
  const Json readings =
      get_json(fmt::format("/v1/estimates/{}/inputs?wait_ms=5000", publish_power(301))).at("readings");
  EXPECT_EQ(readings.at("quantity"), Json({"u_pu", "p_pu", "q_pu"}));
  EXPECT_EQ(readings.at("origin"), Json({"measured", "measured", "pseudo"}));
  for (int count = 0; count < 3; ++count) publish_power(301);
  const Json frozen = get_json(fmt::format("/v1/estimates/{}/frozen?wait_ms=5000", publish_power(301)));
  EXPECT_EQ(frozen.at("frozen").at("id"), Json({kLoadMeter}));
}

}  // namespace
}  // namespace gridse::api
