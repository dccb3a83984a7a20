#include "common/bit_stream.h"

#include <gtest/gtest.h>

#include <random>

namespace gridse {
namespace {

TEST(BitStreamTest, RestoresIntegersOfEveryWidth) {
  std::mt19937_64 engine(testing::UnitTest::GetInstance()->random_seed());
  const auto limit = static_cast<std::int64_t>(2 * kCodedIntegerLimit);
  std::vector<std::int64_t> integers = {0, limit, -limit};
  integers.resize(50, limit);
  while (integers.size() < 10'000) {
    integers.push_back(static_cast<std::int64_t>(engine()) >> (12 + engine() % 52));
  }
  BitWriter writer(0);
  IntegerContext context;
  for (const std::int64_t integer : integers) {
    writer.write_integer(integer, context);
  }
  const std::string bytes = std::move(writer).take_bytes();
  BitReader reader(bytes);
  context = IntegerContext();
  for (const std::int64_t integer : integers) {
    ASSERT_EQ(reader.read_integer(context), integer);
  }
  EXPECT_LT(reader.count_remaining_bits(), 8);
}

TEST(BitStreamTest, RefusesTruncatedAndOverlongFields) {
  IntegerContext context;
  EXPECT_THROW(BitReader("").read_bits(1), InputError);
  EXPECT_THROW(BitReader("1234567").read_double(), InputError);
  EXPECT_THROW(BitReader("\x80").read_integer(context), InputError);
  EXPECT_THROW(BitReader(std::string(100, '\0')).read_integer(context), InputError);
}

}  // namespace
}  // namespace gridse
