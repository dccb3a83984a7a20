#include "ingest/mqtt/retained_audit.h"

#include <gtest/gtest.h>

#include <random>

namespace gridse::ingest::mqtt {
namespace {

RetainedAudit::Time get_time(int time_ms) { return RetainedAudit::Time(Milliseconds(time_ms)); }

// The fetch has delivered `closed`, and is complete at 1000 ms.
class RetainedAuditTest : public testing::Test {
 protected:
  RetainedAuditTest() {
    EXPECT_TRUE(receive_retained("closed"));
    complete_fetch();
  }

  void complete_fetch() {
    audit_.end_fetch(get_time(999));
    EXPECT_FALSE(audit_.detect_gap(get_time(1000)));
  }
  bool receive_retained(std::string_view payload) {
    return audit_.record_message("bay", payload, /*is_retained=*/true, get_time(2000));
  }
  bool receive_live(std::string_view payload) {
    return audit_.record_message("bay", payload, /*is_retained=*/false, get_time(2000));
  }
  std::vector<std::string> take_due_topics(int time_ms) {
    return audit_.take_due_topics(get_time(time_ms), get_time(time_ms));
  }

  std::vector<std::string> topics_{"bay", "tap"};
  RetainedAudit audit_{topics_};
};

TEST_F(RetainedAuditTest, ReturnToAnEarlierPayloadIsAGap) {
  EXPECT_TRUE(receive_live("open"));
  EXPECT_FALSE(receive_retained("open"));
  EXPECT_FALSE(audit_.detect_gap(get_time(2050)));
  EXPECT_FALSE(receive_retained("closed"));
  EXPECT_TRUE(audit_.detect_gap(get_time(2050)));
}

TEST_F(RetainedAuditTest, ReturnToTheLastLivePayloadAfterAFetchIsAGap) {
  for (const bool is_opening_audited : {true, false}) {
    receive_live("open");
    if (is_opening_audited) receive_retained("open");
    audit_.begin_fetch();
    EXPECT_TRUE(receive_retained("closed"));
    complete_fetch();
    receive_retained("open");
    EXPECT_TRUE(audit_.detect_gap(get_time(2050))) << is_opening_audited;
  }
}

TEST_F(RetainedAuditTest, LargeMessageThatDelaysTheLinkPostponesOnlyLargeTopics) {
  const std::string payload(2000, ' ');
  audit_.record_delay("bay", Milliseconds(1000), get_time(1000));
  receive_live(payload);
  EXPECT_EQ(take_due_topics(2000), std::vector<std::string>{"bay"}) << "a small message was not the cause";
  audit_.record_delay("bay", Milliseconds(1000), get_time(3000));
  for (const int time_ms : {3000, 5000, 200'000}) EXPECT_EQ(take_due_topics(time_ms), std::vector<std::string>{"tap"});
  EXPECT_EQ(take_due_topics(203'000), std::vector<std::string>{"bay"});
}

TEST_F(RetainedAuditTest, DelayPostponesLargeTopicsOnlyIfItRecurs) {
  for (const std::string& topic : topics_) {
    audit_.record_message(topic, std::string(2000, ' '), /*is_retained=*/false, get_time(1000));
    audit_.record_delay(topic, {}, get_time(1000));
  }
  for (const int start_time_ms : {1000, 10'000}) {
    std::vector<std::string> topics;
    for (int time_ms = start_time_ms; topics.empty() && time_ms < start_time_ms + 2000; time_ms += 50) {
      topics = take_due_topics(time_ms);
    }
    EXPECT_EQ(topics, std::vector<std::string>{"bay"}) << start_time_ms;
    audit_.record_delay("bay", Milliseconds(3000), get_time(start_time_ms + 5000));
  }
  for (const int time_ms : {20'000, 30'000, 600'000}) EXPECT_TRUE(take_due_topics(time_ms).empty());
}

TEST_F(RetainedAuditTest, LargeTopicsShareASlowLinkEqually) {
  for (const std::string& topic : topics_) {
    audit_.record_message(topic, std::string(2000, ' '), /*is_retained=*/false, get_time(1000));
  }
  std::map<std::string, int> request_counts;
  for (int time_ms = 1000; time_ms < 2'000'000; time_ms += 50) {
    for (const std::string& topic : take_due_topics(time_ms)) {
      ++request_counts[topic];
      time_ms += 1000;
      audit_.record_delay(topic, Milliseconds(1000), get_time(time_ms));
    }
  }
  EXPECT_EQ(request_counts, (std::map<std::string, int>{{"bay", 5}, {"tap", 5}}));
}

TEST_F(RetainedAuditTest, DISABLED_LostReclosingWithoutATimeIsAGap) {
  receive_live("open");
  receive_retained("closed");
  EXPECT_TRUE(audit_.detect_gap(get_time(2050)));
}

TEST_F(RetainedAuditTest, RetainedMessageThatOvertakesItsLiveCopyIsNoGap) {
  EXPECT_FALSE(receive_retained("open"));
  EXPECT_FALSE(audit_.detect_gap(get_time(1990)));
  EXPECT_TRUE(receive_live("open"));
  EXPECT_FALSE(audit_.detect_gap(get_time(2050)));
}

TEST_F(RetainedAuditTest, ReplacesTheLostAnswerToARequestOrAFetchOnce) {
  audit_.record_request("bay");
  EXPECT_TRUE(receive_retained("closed"));
  EXPECT_FALSE(receive_retained("closed"));
  audit_.begin_fetch();
  EXPECT_TRUE(take_due_topics(1000).empty());
  complete_fetch();
  EXPECT_TRUE(receive_retained("closed"));
  EXPECT_FALSE(receive_retained("closed"));
}

TEST_F(RetainedAuditTest, LimitsTheRateOfRoundsAndOfBytes) {
  EXPECT_EQ(take_due_topics(1000), topics_);
  EXPECT_TRUE(take_due_topics(1950).empty());
  receive_live(std::string(100'000, ' '));
  EXPECT_EQ(take_due_topics(2000), std::vector<std::string>{"bay"});
  EXPECT_TRUE(take_due_topics(6950).empty());
  EXPECT_EQ(take_due_topics(7050), std::vector<std::string>{"tap"});
}

// The oracle is whether the live copy of the simulated broker's retained message was dropped.
TEST(RetainedAuditSimulationTest, ReportsAGapExactlyIfTheRetainedMessageWasDropped) {
  const std::vector<std::string> topics{"bay"};
  int gap_count = 0;
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    RetainedAudit audit(topics);
    audit.end_fetch(get_time(0));
    std::string retained_payload;
    bool is_retained_dropped = false;
    bool expects_gap = false;
    for (int time_ms = 50; time_ms < 30'000; time_ms += 50) {
      const RetainedAudit::Time time = get_time(time_ms);
      ASSERT_EQ(audit.detect_gap(time), expects_gap) << "seed " << seed;
      if (expects_gap) break;
      const bool is_requested = !audit.take_due_topics(time, time).empty();
      while (random() % (2 + seed % 30) == 0) {
        const std::string payload = std::to_string(random());
        const bool is_dropped = random() % 20 == 0;
        if (!is_dropped) audit.record_message("bay", payload, /*is_retained=*/false, time);
        if (random() % 2 == 0) continue;
        retained_payload = payload;
        is_retained_dropped = is_dropped;
      }
      if (!is_requested || retained_payload.empty()) continue;
      audit.record_message("bay", retained_payload, /*is_retained=*/true, time);
      expects_gap = is_retained_dropped;
    }
    gap_count += static_cast<int>(expects_gap);
  }
  EXPECT_GT(gap_count, 50);
  EXPECT_LT(gap_count, 450);
}

}  // namespace
}  // namespace gridse::ingest::mqtt
