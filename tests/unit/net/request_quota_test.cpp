#include "net/request_quota.h"

#include <gtest/gtest.h>

namespace gridse::net {
namespace {

int count_admitted_requests(RequestQuota& quota, int time_ms) {
  const RequestQuota::TimePoint time{std::chrono::milliseconds(time_ms)};
  int admitted_count = 0;
  while (std::holds_alternative<RequestQuota::Lease>(quota.acquire_lease(time))) {
    ++admitted_count;
  }
  return admitted_count;
}

TEST(RequestQuotaTest, RefillsAtItsRateUpToOneSecondOfRequests) {
  RequestQuota quota(100, 1);
  EXPECT_EQ(count_admitted_requests(quota, 0), 100);
  EXPECT_EQ(count_admitted_requests(quota, 250), 25);
  EXPECT_EQ(count_admitted_requests(quota, 60'000), 100);
}

}  // namespace
}  // namespace gridse::net
