#include "telemetry/mqtt/link_monitor.h"

#include <gtest/gtest.h>

namespace gridse::telemetry::mqtt {
namespace {

// The link has a round trip time of 20 ms, and the subscriptions are complete at 1000 ms.
class LinkMonitorTest : public testing::Test {
 protected:
  LinkMonitorTest() {
    monitor_.end_fetch(get_time(1000));
    exchange_probe(950, 970);
    exchange_probe(1000, 1020);
  }

  static LinkMonitor::Time get_time(int time_ms) { return LinkMonitor::Time(Milliseconds(time_ms)); }

  bool exchange_probe(int send_time_ms, int answer_time_ms) {
    monitor_.record_probe(send_time_ms, get_time(send_time_ms));
    monitor_.record_poll(/*has_input=*/true, get_time(answer_time_ms));
    return monitor_.record_acknowledgement(send_time_ms, get_time(answer_time_ms)).has_value();
  }

  LinkMonitor monitor_{get_time(0)};
};

TEST_F(LinkMonitorTest, MessageAfterAStallMayBeAsOldAsTheLastAcknowledgedProbe) {
  EXPECT_EQ(monitor_.get_max_delay(get_time(1080)), Milliseconds(0));
  monitor_.record_poll(/*has_input=*/false, get_time(1600));
  EXPECT_TRUE(monitor_.is_stalled());
  EXPECT_EQ(monitor_.get_max_delay(get_time(4020)), Milliseconds(3000));
  monitor_.record_message(100);
  EXPECT_FALSE(exchange_probe(1050, 4020));
  EXPECT_TRUE(exchange_probe(4020, 4040));
  EXPECT_FALSE(monitor_.is_stalled());
  EXPECT_FALSE(monitor_.has_gap());
}

TEST_F(LinkMonitorTest, StallAtTheStartOfAConnectionIsNotTakenForItsLatency) {
  monitor_ = LinkMonitor(get_time(0));
  exchange_probe(0, 480);
  EXPECT_EQ(monitor_.get_max_delay(get_time(480)), Milliseconds(480));
  exchange_probe(500, 980);
  EXPECT_EQ(monitor_.get_max_delay(get_time(980)), Milliseconds(0));
}

TEST_F(LinkMonitorTest, SilenceAtTheStartOfAConnectionIsAStallUntilASecondRoundTrip) {
  monitor_ = LinkMonitor(get_time(0));
  EXPECT_FALSE(exchange_probe(0, 3000));
  EXPECT_TRUE(monitor_.is_stalled());
  monitor_.record_message(20'000);
  EXPECT_TRUE(monitor_.has_gap());
  EXPECT_TRUE(exchange_probe(3000, 3020));
}

TEST_F(LinkMonitorTest, SlowHandshakeIsNoStall) {
  monitor_ = LinkMonitor(get_time(0));
  EXPECT_TRUE(exchange_probe(3000, 3020));
}

TEST_F(LinkMonitorTest, LargeBacklogIsAGapOnlyAfterASilence) {
  monitor_.record_message(1'000'000);
  EXPECT_FALSE(monitor_.has_gap());
  monitor_.record_poll(/*has_input=*/true, get_time(4000));
  monitor_.record_message(20'000);
  EXPECT_TRUE(monitor_.has_gap());
}

TEST_F(LinkMonitorTest, BacklogBehindTheLastProbeOfASilenceIsAGap) {
  EXPECT_TRUE(exchange_probe(1950, 2000));
  monitor_.record_poll(/*has_input=*/true, get_time(2000));
  EXPECT_FALSE(monitor_.is_stalled());
  monitor_.record_message(20'000);
  EXPECT_TRUE(monitor_.has_gap());
}

TEST_F(LinkMonitorTest, BurstThatArrivesSteadilyIsLateButNoGap) {
  monitor_.record_probe(1, get_time(1050));
  for (int time_ms = 1100; time_ms <= 3000; time_ms += 100) {
    monitor_.record_poll(/*has_input=*/true, get_time(time_ms));
    monitor_.record_message(100'000);
  }
  EXPECT_TRUE(monitor_.is_stalled());
  monitor_.record_acknowledgement(1, get_time(3000));
  EXPECT_TRUE(exchange_probe(3000, 3020));
  EXPECT_FALSE(monitor_.has_gap());
}

TEST_F(LinkMonitorTest, BurstThatFollowsTheBacklogOfASilenceIsNoGap) {
  monitor_.record_poll(/*has_input=*/true, get_time(2000));
  EXPECT_FALSE(exchange_probe(2000, 2400));
  monitor_.record_message(100'000);
  EXPECT_FALSE(monitor_.has_gap());
}

TEST_F(LinkMonitorTest, LostAcknowledgementIsAGap) {
  monitor_.record_probe(1, get_time(1050));
  exchange_probe(1100, 1120);
  EXPECT_TRUE(monitor_.has_gap());
}

TEST_F(LinkMonitorTest, OnlySilenceIsAStallWhileRetainedMessagesArrive) {
  monitor_.begin_fetch();
  for (int time_ms = 1100; time_ms <= 5000; time_ms += 100) monitor_.record_poll(/*has_input=*/true, get_time(time_ms));
  EXPECT_FALSE(monitor_.is_stalled());
  monitor_.record_poll(/*has_input=*/true, get_time(6000));
  EXPECT_TRUE(monitor_.is_stalled());
}

}  // namespace
}  // namespace gridse::telemetry::mqtt
