#include "api/telemetry_health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace gridse::api {
namespace {

void add_unknown_switch(protocol::ClusterStatus& status, const std::string& gateway, const std::string& cause) {
  protocol::TelemetryReport::Source& source = (*status.reports[gateway].mutable_telemetry()->mutable_sources())["rtu"];
  source.set_is_connected(true);
  source.set_unknown_switch_count(1);
  protocol::TelemetryReport::Switch& entry = *source.add_unknown_switches();
  entry.set_address("rtu/breaker");
  entry.set_cause(cause);
  entry.set_reported_value(0);
}

TEST(TelemetryHealthTest, UnloggedReportOfOneGatewayHidesNoContradictionOfAnother) {
  for (const auto& [lagging, current] : {std::pair("gateway-0", "gateway-1"), {"gateway-1", "gateway-0"}}) {
    protocol::ClusterStatus status;
    add_unknown_switch(status, lagging, "not_yet_logged");
    add_unknown_switch(status, current, "unordered");
    EXPECT_THAT(list_telemetry_warnings(status), testing::ElementsAre(testing::HasSubstr("unordered"))) << lagging;
  }
}

}  // namespace
}  // namespace gridse::api
