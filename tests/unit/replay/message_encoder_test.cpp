#include "replay/telemetry/message_encoder.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "unit/telemetry/sample_model.h"

namespace gridse::replay {
namespace {

TEST(MessageEncoder, RowsOfOnePowerAddUpToItsReading) {
  const telemetry::TelemetryModel model =
      telemetry::make_sample_model("address,sensor,unit,sign\nmq/t#in,1022,W\nmq/t#out,1022,W,-1");
  grid::SensorUpdate update{1022, grid::Component::kSymPowerSensor};
  update.phases[0].measured[0] = 500;
  const auto payload =
      nlohmann::json::parse("{" + MessageEncoder(model).encode_measurements({&update, 1}).back().body + "}");
  EXPECT_EQ(payload.at("in").get<double>() - payload.at("out").get<double>(), 500);
}

}  // namespace
}  // namespace gridse::replay
