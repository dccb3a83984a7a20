#include "cluster/readings/packed_readings.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

#include "common/input_error.h"

namespace gridse::protocol {
namespace {

auto get_packed_bits(const grid::Reading& reading) {
  using Words = std::array<std::uint64_t, 2>;
  return std::tuple(std::bit_cast<Words>(reading.value), std::bit_cast<Words>(reading.variance), reading.origin);
}

std::string pack_reading(Index index, const grid::Reading& reading, double default_variance = 0) {
  ReadingPacker packer(1);
  packer.append_reading(index, reading, default_variance);
  return std::string(packer.get_bytes());
}

TEST(PackedReadingsTest, PreservesEveryBit) {
  const grid::Reading absent;
  const std::array numbers = {0.0, -0.0, 1.5, absent.value[0], absent.variance[0]};
  std::mt19937 engine(testing::UnitTest::GetInstance()->random_seed());
  const auto draw_number = [&] { return numbers.at(engine() % numbers.size()); };
  std::vector<grid::Reading> expected(10'000);
  std::vector<double> default_variances(expected.size());
  std::ranges::generate(default_variances, draw_number);
  ReadingPacker packer(expected.size());
  for (Index index = 0; index < expected.size(); index += 1 + (engine() % 2)) {
    expected[index] = {{draw_number(), draw_number()}, {draw_number(), draw_number()}, grid::Origin(engine() % 3)};
    packer.append_reading(index, expected[index], default_variances[index]);
  }
  std::vector<grid::Reading> readings(expected.size());
  unpack_readings(packer.get_bytes(), default_variances, readings);
  EXPECT_TRUE(std::ranges::equal(readings, expected, {}, get_packed_bits, get_packed_bits));
}

TEST(PackedReadingsTest, OmitsAbsentAndEqualNumbers) {
  grid::Reading magnitude;
  magnitude.value[0] = magnitude.variance[0] = 1;
  EXPECT_EQ(pack_reading(1, magnitude).size(), 17);
  EXPECT_EQ(pack_reading(1, {{1, 2}, {3, 3}}).size(), 25);
  EXPECT_EQ(pack_reading(1, {{1, 2}, {3, 3}}, 3).size(), 17);
}

TEST(PackedReadingsTest, RefusesMalformedBytes) {
  const std::string bytes = pack_reading(2, {{1, 2}, {3, 4}});
  std::vector<grid::Reading> readings(3);
  const std::vector<double> variances(3);
  for (std::size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_THROW(unpack_readings(bytes.substr(0, size), variances, readings), InputError);
  }
  EXPECT_THROW(unpack_readings(bytes, std::span(variances).first(2), std::span(readings).first(2)), InputError);
  EXPECT_THROW(unpack_readings("\xC0", variances, readings), InputError);
}

}  // namespace
}  // namespace gridse::protocol
