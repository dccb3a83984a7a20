#include "reduction/hedge_delay.h"

#include <gtest/gtest.h>

namespace gridse::protocol {
namespace {

TEST(HedgeDelayTest, DoublesOncePerSnapshotUpToTheResendIntervalAndDecays) {
  HedgeDelay delay(ClusterDescription(), Duration(20));
  delay.record_needless_hedge(2000);
  delay.record_needless_hedge(2000);
  EXPECT_EQ(delay.get_delay(2000), Duration(40));
  for (const SnapshotId snapshot_id : {4000, 6000, 8000}) delay.record_needless_hedge(snapshot_id);
  EXPECT_EQ(delay.get_delay(8000), Cutoffs().get_resend_interval());
  EXPECT_EQ(delay.get_delay(68'000), Cutoffs().get_resend_interval() / 2);
  EXPECT_EQ(delay.get_delay(1'000'000), Duration(20));
}

}  // namespace
}  // namespace gridse::protocol
