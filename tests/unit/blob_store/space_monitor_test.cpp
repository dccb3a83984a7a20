#include "blob_store/space_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace gridse::protocol {
namespace {

constexpr std::uint64_t kMegabyte = 1'000'000;

StoreStatus add_sample(SpaceMonitor& monitor, int minute, int available_mb) {
  monitor.add_sample(std::chrono::minutes(minute),
                     {.available_bytes = available_mb * kMegabyte, .capacity_bytes = 1'000'000 * kMegabyte});
  StoreStatus status;
  monitor.fill_status(status);
  return status;
}

TEST(SpaceMonitorTest, WarnsThreeDaysBeforeTheDiskIsFull) {
  SpaceMonitor monitor;
  const int full_minute = 100 * 60;
  for (int minute = 0; minute < full_minute; minute += 5) {
    const StoreStatus status = add_sample(monitor, minute, 100 * (full_minute - minute));
    ASSERT_NEAR(status.seconds_until_full(), minute < 20 ? 0 : 60 * (full_minute - minute), 1) << minute;
    if (!status.space_warning().empty()) {
      EXPECT_THAT(status.space_warning(), testing::HasSubstr("full in 71.9 h"));
      return;
    }
  }
  FAIL() << "no warning";
}

TEST(SpaceMonitorTest, IgnoresTheOscillationCausedByExpiry) {
  SpaceMonitor monitor;
  for (int minute = 3; minute < 200; ++minute) {
    ASSERT_EQ(add_sample(monitor, minute, 110'000 - minute % 10 * 1000).space_warning(), "") << minute;
  }
}

TEST(SpaceMonitorTest, WarnsAtOnceBelowTenPercent) {
  SpaceMonitor monitor;
  EXPECT_THAT(add_sample(monitor, 0, 99'000).space_warning(), testing::HasSubstr("99.0 GB available"));
  EXPECT_EQ(add_sample(monitor, 1, 101'000).space_warning(), "");
}

}  // namespace
}  // namespace gridse::protocol
