#include "alarms/deviations.h"

#include <gtest/gtest.h>

namespace gridse::alarms {
namespace {

TEST(DeviationsTest, CopiesOfASensorDeviationEvictNoOther) {
  const std::uint64_t voltmeter_key = get_voltmeter_key(7);
  const std::uint64_t held_key = get_held_value_key(8, 0);
  Deviations first{{1, 0.01F}, {2, 0.02F}, {3, 0.03F}, {voltmeter_key, 0.5F}};
  Deviations second{{4, 0.001F}, {held_key, 0.01F}, {voltmeter_key, 0.5F}};
  const std::array alarms{&first, &second};
  limit_deviations(alarms, 6);
  EXPECT_EQ(first.size(), 4);
  EXPECT_EQ(second, (Deviations{{4, 0.001F}, {held_key, 0.01F}}));
  limit_deviations(alarms, 3);
  EXPECT_EQ(first, (Deviations{{2, 0.02F}, {3, 0.03F}}));
  EXPECT_EQ(second, (Deviations{{4, 0.001F}}));
}

}  // namespace
}  // namespace gridse::alarms
