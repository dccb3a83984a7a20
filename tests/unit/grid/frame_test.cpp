#include "grid/frame.h"

#include <bit>
#include <random>

#include "common/digest.h"
#include "grid/network_json.h"
#include "unit/grid/sample_network.h"

namespace gridse::grid {
namespace {

using enum Component;
using testing::DoubleEq;
using testing::ElementsAre;

class FrameTest : public testing::Test {
 protected:
  std::vector<SensorReading> decode_body(std::string_view body) { return decode_frame(catalog_, "default", body); }
  std::vector<SensorReading> decode_data(std::string_view data, std::string_view attributes = "{}") {
    return decode_body(make_update_dataset(data, attributes));
  }

  const SensorCatalog catalog_{parse_network(kSampleNetwork)};
  const std::vector<SensorUpdate> updates_ = {
      {36, kAsymCurrentSensor, {{{10, 0}, std::nullopt, {2, 0.1}}, {{11, -2}}, {{12, 2}}}},
      {31, kSymVoltageSensor, {{{9900.1, std::nullopt}, 50}}},
      {33, kSymPowerSensor, {{{1e5, -3e4}, std::numeric_limits<double>::infinity()}}},
      {30, kSymVoltageSensor, {{{10050, -0.3}}}},
      {34, kAsymPowerSensor, {{{1, 2}}, {{3, 4}, std::nullopt, {9, 9}}, {{5, 6}}}},
  };
};

TEST_F(FrameTest, CatalogResolvesStreamsAndTerminalVoltages) {
  EXPECT_THAT(catalog_.get_stream_names(), ElementsAre("default", "pmu"));
  EXPECT_THAT(catalog_.get_stream_sensors(1), ElementsAre(5));
  EXPECT_EQ(catalog_.get_entries()[5].u_rated, 10e3);
  EXPECT_EQ(catalog_.get_entries()[6].u_rated, 400);
}

TEST_F(FrameTest, BothFormsDecodeToTheSameBits) {
  const std::vector<Reading> expected = compute_snapshot_readings(catalog_, updates_, UnlistedValues::kDrop);
  for (const std::string& body : {encode_json_frame(updates_), encode_binary_frame(updates_)}) {
    std::vector<Index> sensors;
    for (const auto& [sensor, reading] : decode_body(body)) {
      using Bits = std::array<std::uint64_t, 2>;
      EXPECT_EQ(std::bit_cast<Bits>(reading.value), std::bit_cast<Bits>(expected[sensor].value)) << sensor;
      EXPECT_EQ(std::bit_cast<Bits>(reading.variance), std::bit_cast<Bits>(expected[sensor].variance)) << sensor;
      sensors.push_back(sensor);
    }
    EXPECT_THAT(sensors, ElementsAre(0, 1, 3, 4, 6));
  }
  EXPECT_TRUE(decode_body(encode_json_frame({})).empty());
  EXPECT_TRUE(decode_body(encode_binary_frame({})).empty());
}

TEST_F(FrameTest, RowsWithoutSigmasDecodeLikeUpdatesUnderAnyDefaultSigmas) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const std::vector<std::optional<double>> sigmas = {std::nullopt, 1e-30, 3.7, 1e200, kInfinity};
  const std::vector<std::optional<double>> values = {std::nullopt, 0.0, -0.0, -1e-320, 230.1, -4e5, 1e308};
  std::mt19937 random;
  const auto draw_entry = [&random](const auto& list) { return list[random() % list.size()]; };
  int valid_count = 0;
  for (int round = 0; round < 5000; ++round) {
    const Component component = round % 2 == 0 ? kSymVoltageSensor : kSymPowerSensor;
    SensorValues defaults{.measured = {1, 2}, .sigma = draw_entry(sigmas)};
    if (component == kSymPowerSensor) defaults.component_sigma = {draw_entry(sigmas), draw_entry(sigmas)};
    const SensorCatalog catalog({{{.id = 7, .component = component, .phases = {defaults}}, round % 3 == 0 ? 0.5 : 400}},
                                {"default"}, /*is_three_phase=*/round % 5 == 0);
    const std::vector<SensorUpdate> updates = {
        {7, component, {{{draw_entry(values), draw_entry(values)}}}, static_cast<Origin>(random() % 3)}};
    const std::string body = encode_binary_frame(updates);
    Reading expected;
    try {
      expected = compute_snapshot_readings(catalog, updates, UnlistedValues::kDrop).front();
    } catch (const InputError& error) {
      EXPECT_THAT([&] { decode_frame(catalog, "default", body); }, throws_input_error(error.what()));
      continue;
    }
    const std::vector<SensorReading> decoded = decode_frame(catalog, "default", body);
    const Reading reading = decoded.empty() ? Reading{.origin = expected.origin} : decoded.front().reading;
    using Bits = std::array<std::uint64_t, 2>;
    ASSERT_EQ(std::bit_cast<Bits>(reading.value), std::bit_cast<Bits>(expected.value)) << round;
    ASSERT_EQ(std::bit_cast<Bits>(reading.variance), std::bit_cast<Bits>(expected.variance)) << round;
    ASSERT_EQ(reading.origin, expected.origin) << round;
    ++valid_count;
  }
  EXPECT_GT(valid_count, 2500);
}

TEST_F(FrameTest, StopsReadingAFrameThatRepeatsASensor) {
  std::vector<SensorUpdate> updates(2000, updates_[1]);
  updates.push_back({999, kSymVoltageSensor, {{{1, 0}}}});
  EXPECT_THAT([&] { decode_body(encode_json_frame(updates)); },
              testing::ThrowsMessage<InputError>(
                  testing::AllOf(testing::HasSubstr("31"), testing::Not(testing::HasSubstr("999")))));
}

TEST_F(FrameTest, RefusesADocumentThatIsFarLargerThanItsStream) {
  const std::string frame = encode_json_frame(updates_);
  EXPECT_EQ(decode_body(frame + std::string(1'000'000, ' ')).size(), updates_.size());
  EXPECT_THAT([&] { decode_body(frame + std::string(2'000'000, ' ')); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("the limit for JSON or MessagePack")));
}

TEST_F(FrameTest, BinaryLayoutIsAsDocumented) {
  const std::vector<SensorUpdate> updates = {{33, kSymPowerSensor, {{{1, -2}}}}};
  EXPECT_EQ(encode_hex(encode_binary_frame(updates)),
            "475345460100000001000000"  // header
            "020000000100000003000000"  // block header
            "21000000000000000000f03f00000000000000c0");
}

TEST_F(FrameTest, BothFormsCarryOrigins) {
  using enum Origin;
  std::vector<SensorUpdate> updates = updates_;
  updates[1].origin = kHeld;
  updates[2].origin = kPseudo;
  for (const std::string& body : {encode_json_frame(updates), encode_binary_frame(updates)}) {
    std::vector<Origin> origins;
    for (const SensorReading& entry : decode_body(body)) {
      origins.push_back(entry.reading.origin);
    }
    EXPECT_THAT(origins, ElementsAre(kMeasured, kHeld, kPseudo, kMeasured, kMeasured));
  }
}

TEST_F(FrameTest, SumOfPhasesHasTheLeastTrustedOriginOfEachPart) {
  using enum Origin;
  SensorUpdate update = updates_.back();
  update.origin = kPseudo;
  update.labels = {{{{kMeasured, kMeasured}, {kHeld, kPseudo}, {kMeasured, kHeld}}}, /*has_deadband=*/true};
  update.phases[1].component_sigma = {};
  const Reading reading = decode_body(encode_binary_frame({&update, 1})).at(0).reading;
  EXPECT_THAT((std::array{reading.origin, reading.get_origin(0), reading.get_origin(1)}),
              ElementsAre(kPseudo, kHeld, kPseudo));
  EXPECT_TRUE(reading.has_deadband);
}

TEST_F(FrameTest, RejectsInvalidOrigins) {
  const auto decode_extension = [this](const std::string& extension) {
    decode_body(encode_json_frame(updates_).insert(1, R"("gridse":)" + extension + ","));
  };
  EXPECT_THAT([&] { decode_extension(R"({"held": 30})"); }, throws_input_error("gridse.held: expected an array"));
  EXPECT_THAT([&] { decode_extension(R"({"held": [30], "pseudo": [30]})"); }, throws_input_error("listed once"));
  EXPECT_THAT([&] { decode_extension(R"({"pseudo": [32]})"); }, throws_input_error("sensor 32 is not in the frame"));
  EXPECT_NO_THROW(decode_extension(R"({"held": [30.0]})"));
  EXPECT_THAT([&] { decode_extension(R"({"held": [30.5]})"); }, throws_input_error("a sensor ID"));
  EXPECT_THAT([&] { decode_body(encode_binary_frame(updates_).replace(14, 1, "\3")); },
              throws_input_error("origin: expected 0 to 2, got 3"));
}

TEST_F(FrameTest, RejectsLabelsThatItWouldNotRead) {
  const auto decode_extension = [this](const std::string& extension) {
    decode_body(R"({"data": {"sym_voltage_sensor": [{"id": 30, "u_measured": 9000}]}, "gridse":)" + extension + "}");
  };
  EXPECT_THAT([&] { decode_extension(R"({"Pseudo": [30]})"); }, throws_input_error("unknown key \"Pseudo\""));
  EXPECT_THAT([&] { decode_extension(R"([{"pseudo": [30]}])"); }, throws_input_error("gridse: expected an object"));
  EXPECT_THAT([&] { decode_extension(R"({"held": [], "held": [31]})"); }, throws_input_error("not in the frame"));
  EXPECT_NO_THROW(decode_extension("null"));
  EXPECT_NO_THROW(decode_extension(R"({"held": null, "pseudo": [30]})"));
}

TEST_F(FrameTest, SigmasCarryOverAndValuesDoNot) {
  const Reading reading = decode_data(R"({"sym_voltage_sensor": [{"id": 30, "u_measured": 9000}]})").at(0).reading;
  EXPECT_EQ(reading.value[0], 0.9);
  EXPECT_THAT(reading.variance[0], DoubleEq(1e-4));
  EXPECT_FALSE(reading.is_usable(1));
}

TEST_F(FrameTest, UnlistedValuesAreKeptOnlyOnRequest) {
  const std::vector<SensorUpdate> updates = {{30, kSymVoltageSensor, {{{9000, std::nullopt}}}}};
  const std::vector<Reading> kept = compute_snapshot_readings(catalog_, updates, UnlistedValues::kKeep);
  EXPECT_THAT(kept[0].value, ElementsAre(0.9, 0.1));
  EXPECT_THAT(kept[3].value, ElementsAre(0.1, 0.02));
  EXPECT_FALSE(compute_snapshot_readings(catalog_, updates, UnlistedValues::kDrop)[3].is_usable(0));
}

TEST_F(FrameTest, OmittedIdsAreThoseOfTheStream) {
  const auto readings = decode_data(R"({"sym_voltage_sensor": [[9000, 1], [8000, 1]]})",
                                    R"({"sym_voltage_sensor": ["u_measured", "u_sigma"]})");
  EXPECT_EQ(readings.at(1).sensor, 1);
  EXPECT_EQ(readings.at(1).reading.value[0], 0.8);
}

TEST_F(FrameTest, RejectsInvalidJsonFrames) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"sym_voltage_sensor": [{"id": 99}]})", "sym_voltage_sensor 99: id: unknown"},
      {R"({"sym_voltage_sensor": [{"id": 33}]})",
       "33: id: the element with this ID is of the component sym_power_sensor"},
      {R"({"sym_current_sensor": [{"id": 35}]})", R"(35: id: belongs to stream "pmu", not "default")"},
      {R"({"sym_voltage_sensor": [{"id": 30}, {"id": 31}, {"id": 30}]})", "sym_voltage_sensor 30: id: duplicate"},
      {R"({"sym_voltage_sensor": [{"id": 30, "u_measured": "inf"}]})", "30: u_measured: expected a finite number"},
      {R"({"sym_voltage_sensor": [{"id": 30, "u_measured": 1, "u_measured": 2}]})", "30: u_measured: duplicate key"},
      {R"({"sym_voltage_sensor": [{"id": 30, "u_sigma": 0}]})", "30: u_sigma: expected a positive number"},
      {R"({"sym_voltage_sensor": [{"id": 31, "u_measured": 1}]})", "31: u_sigma: missing"},
      {R"({"sym_voltage_sensor": [{"u_measured": 1}]})", "a list without IDs must have all 2 elements, got 1"},
      {R"({"sym_voltage_sensor": [{"u_measured": 1}, {"id": 30}]})", "sym_voltage_sensor[0]: id: missing"},
      {R"({"line": [{"id": 10, "to_status": 1}]})", "line: a frame holds only sensors"},
      {R"({"sym_voltage_sensor": [{"id": 30}], "sym_voltage_sensor": [{"id": 31}]})", "sensor: duplicate key"},
      {"[{}]", "is_batch: expected false"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { decode_data(test_case.first); }, throws_input_error(test_case.second));
  }
  EXPECT_THAT([&] { decode_frame(catalog_, "ami", encode_binary_frame({})); },
              throws_input_error(R"(unknown stream "ami")"));
}

TEST_F(FrameTest, RejectsInvalidBinaryFrames) {
  const std::string body = encode_binary_frame(updates_);
  const auto decode_with_byte = [&](std::size_t offset, char byte) {
    decode_body(std::string(body).replace(offset, 1, 1, byte));
  };
  EXPECT_THAT([&] { decode_with_byte(4, 2); }, throws_input_error("version: expected 1, got 2"));
  EXPECT_THAT([&] { decode_with_byte(12, 6); }, throws_input_error("sensor_type: expected 0 to 5, got 6"));
  EXPECT_THAT([&] { decode_with_byte(19, -1); }, throws_input_error("truncated"));
  EXPECT_THAT([&] { decode_with_byte(20, 9); }, throws_input_error("sym_voltage_sensor has no column at bit 3"));
  EXPECT_THAT([&] { decode_body(body + "xy"); }, throws_input_error("2 bytes after its last block"));
  for (std::size_t length = 0; length < body.size(); ++length) {
    EXPECT_THROW(decode_body(body.substr(0, length)), InputError) << length;
  }
  const std::vector<SensorUpdate> infinite = {{33, kSymPowerSensor, {{{1, -std::numeric_limits<double>::infinity()}}}}};
  EXPECT_THAT([&] { decode_body(encode_binary_frame(infinite)); },
              throws_input_error("33: q_measured: expected a finite number, got -inf"));
}

TEST_F(FrameTest, CorruptFramesAreRejectedOrYieldValidReadings) {
  std::mt19937 random(1);
  for (const std::string& original : {encode_json_frame(updates_), encode_binary_frame(updates_)}) {
    for (int trial = 0; trial < 5000; ++trial) {
      std::string body = original;
      body[random() % body.size()] = static_cast<char>(random());
      try {
        for (const auto& [sensor, reading] : decode_body(body)) {
          ASSERT_THAT(reading.variance, testing::Each(testing::Gt(0)));
          ASSERT_TRUE(!reading.is_usable(0) || std::isfinite(reading.value[0]));
          ASSERT_TRUE(!reading.is_usable(1) || std::isfinite(reading.value[1]));
        }
      } catch (const InputError& error) {
        ASSERT_STRNE(error.what(), "");
      }
    }
  }
}

}  // namespace
}  // namespace gridse::grid
