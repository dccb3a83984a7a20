#include "cluster/idle_phase.h"

#include <gtest/gtest.h>

namespace gridse::protocol {
namespace {

constexpr std::int64_t kSnapshotTimeMs = 1'800'000'000'000;

std::int64_t compute_delay_ms(int offset_ms, int period_ms, WorkLength length) {
  return compute_idle_phase_delay(kSnapshotTimeMs + offset_ms, Duration(period_ms), length).count();
}

TEST(IdlePhaseTest, DelaysWorkThatWouldOverlapSnapshot) {
  EXPECT_EQ(compute_delay_ms(100, 2000, WorkLength::kShort), 400);
  EXPECT_EQ(compute_delay_ms(500, 2000, WorkLength::kLong), 0);
  EXPECT_EQ(compute_delay_ms(1200, 2000, WorkLength::kShort), 0);
  EXPECT_EQ(compute_delay_ms(1200, 2000, WorkLength::kLong), 1300);
  EXPECT_EQ(compute_delay_ms(1900, 2000, WorkLength::kShort), 600);
}

TEST(IdlePhaseTest, ScalesOnlyToShorterPeriods) {
  EXPECT_EQ(compute_delay_ms(0, 200, WorkLength::kLong), 50);
  EXPECT_EQ(compute_delay_ms(0, 60'000, WorkLength::kLong), 500);
  EXPECT_EQ(compute_delay_ms(58'000, 60'000, WorkLength::kLong), 0);
}

}  // namespace
}  // namespace gridse::protocol
