#include "cluster/readings/coded_readings.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "common/digest.h"
#include "common/input_error.h"

namespace gridse::protocol {
namespace {

auto get_bits(const grid::Reading& reading) {
  using Words = std::array<std::uint64_t, 2>;
  return std::tuple(std::bit_cast<Words>(reading.value), std::bit_cast<Words>(reading.variance), reading.origin);
}

TEST(CodedReadingsTest, PreservesEveryBit) {
  const grid::Reading absent;
  const std::array numbers = {0.0,    -0.0,  1.5,     399.7 / 400,     -1234 / kBasePower, 0.1234567,
                              1e-310, 1e300, 1.0 / 3, absent.value[0], -absent.value[0],   absent.variance[0]};
  const std::array bases = {400.0, 20e3, kBasePower};
  std::mt19937 engine(testing::UnitTest::GetInstance()->random_seed());
  const auto draw_number = [&] { return numbers.at(engine() % numbers.size()); };
  std::vector<grid::Reading> expected(100'000);
  std::vector<ReadingModel> models(expected.size());
  std::vector<IndexedReading> entries;
  for (Index index = 0; index < expected.size(); index += 1 + (engine() % 2)) {
    models[index] = {draw_number(), bases.at(engine() % bases.size()), grid::SensorKind(engine() % 6)};
    expected[index] = {{draw_number(), draw_number()}, {draw_number(), draw_number()}, grid::Origin(engine() % 3)};
    if (index > 0 && engine() % 2 == 0) {
      std::tie(models[index], expected[index]) = std::tie(models[index - 1], expected[index - 1]);
    }
    entries.push_back({index, &expected[index], &models[index]});
  }
  std::vector<grid::Reading> readings(expected.size());
  decode_readings(encode_readings(entries), entries.size(), models, readings);
  EXPECT_TRUE(std::ranges::equal(readings, expected, {}, get_bits, get_bits));
}

TEST(CodedReadingsTest, PreservesTheOriginOfEachValue) {
  std::vector<grid::Reading> expected(27, {{1, 2}, {3, 4}});
  const std::vector<ReadingModel> models(expected.size(), {1, kBasePower, grid::SensorKind::kAppliancePower});
  std::vector<IndexedReading> entries;
  for (Index index = 0; index < expected.size(); ++index) {
    expected[index].origin = grid::Origin(index / 9);
    expected[index].set_origins(grid::Origin(index / 3 % 3), grid::Origin(index % 3));
    entries.push_back({index, &expected[index], &models[index]});
  }
  std::vector<grid::Reading> readings(expected.size());
  decode_readings(encode_readings(entries), entries.size(), models, readings);
  const auto get_origins = [](const grid::Reading& reading) {
    return std::tuple(get_bits(reading), reading.get_origin(0), reading.get_origin(1));
  };
  EXPECT_TRUE(std::ranges::equal(readings, expected, {}, get_origins, get_origins));
}

struct MeterReadingsTest : testing::Test {
  MeterReadingsTest() {
    for (int meter = 0; meter < 10; ++meter) {
      models.insert(models.end(), {{1e-5, 400}, {1e-9, kBasePower, grid::SensorKind::kAppliancePower}});
      readings.push_back({{(3997 + meter) / 10.0 / 400, grid::Reading().value[1]}, {1e-5, 1e-5}});
      readings.push_back({{(800 + meter) / kBasePower, -200 / kBasePower}, {1e-9, 1e-9}});
    }
    std::vector<IndexedReading> entries(readings.size());
    for (Index index = 0; index < readings.size(); ++index) {
      entries[index] = {index, &readings[index], &models[index]};
    }
    bytes = encode_readings(entries);
  }

  std::vector<ReadingModel> models;
  std::vector<grid::Reading> readings;
  std::string bytes;
};

TEST_F(MeterReadingsTest, KeepsTheStoredFormat) {
  EXPECT_EQ(encode_hex(bytes),
            "1b09813ae1001002e16305a0107ca40089e0230534828f1444928f142ac9478a4cf291d2493e5242c9474a29f908");
}

TEST_F(MeterReadingsTest, RefusesMalformedBytes) {
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_readings(bytes.substr(0, size), readings.size(), models, readings), InputError);
  }
  EXPECT_THROW(decode_readings(bytes, 3, std::span(models).first(2), std::span(readings).first(2)), InputError);
  EXPECT_THROW(decode_readings("\xFB\xFF\xFF", 1, models, readings), InputError);
}

}  // namespace
}  // namespace gridse::protocol
