// A configuration that may have changed is read again, and a poorer one is not used.

#include "unit/telemetry/sample_model.h"
#include "unit/telemetry/session_fixture.h"

namespace gridse::telemetry::c37118 {
namespace {

using enum Command;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

Frame make_configuration_3() {
  return make_frame(FrameType::kConfiguration3, decode_hex("0000") + make_configuration_3_body());
}

// The same device as make_configuration_3, whose analog has no scale here.
Configuration make_unscaled_configuration(std::uint16_t change_count = 3) {
  return {.pmus = {{"S1", 7, 0, {{"IA", true, 0.5}}, {{"P"}}, {}, 60, change_count}}, .data_rate = 30};
}

std::string make_integer_body() { return decode_hex("0000 0006 0008 0000 0000 0005"); }

TEST_F(SessionTest, LateConfiguration2DoesNotReplaceConfiguration3) {
  options_.configuration_type = 3;
  start_session();
  run_ticks(6);
  session_->handle_frame(make_configuration_3());
  send_configuration(make_unscaled_configuration());
  ASSERT_THAT(send_data(make_integer_body()), ElementsAre("7"));
  EXPECT_EQ(messages_[0].samples.at(1).value, 11);
  send_configuration(make_unscaled_configuration(4));
  EXPECT_THAT(send_data(make_integer_body()), IsEmpty());
}

class UnsolicitedStreamTest : public SessionTest {
 protected:
  // In `schedule`, 2 and 3 are configuration frames, c is a CFG-2 with another change count, and a space is 10 s.
  // Returns the type whose scale the analog has before each space and at the end, or ? if it is not delivered.
  std::string run_schedule(const std::string& schedule) {
    options_.address.reset();
    options_.timeout = std::chrono::minutes(1);
    start_session();
    std::string types;
    for (const char step : schedule + " ") {
      if (step == ' ') {
        send_data(make_integer_body());
        const std::map<double, char> types_by_value = {{5, '2'}, {11, '3'}};
        types += messages_.empty() ? '?' : types_by_value.at(messages_[0].samples.at(1).value.value());
        elapsed_seconds_ += 10;
        continue;
      }
      const std::string body = encode_configuration(make_unscaled_configuration(step == 'c' ? 4 : 3));
      Frame frame = step == '3' ? make_configuration_3() : make_frame(FrameType::kConfiguration2, body);
      frame.second += elapsed_seconds_;
      session_->handle_frame(frame);
    }
    return types;
  }
};

TEST_F(UnsolicitedStreamTest, Configuration2NeverUsesTheScalesOfConfiguration3) {
  options_.configuration_type = 2;
  EXPECT_EQ(run_schedule("23 23 23"), "222");
  EXPECT_EQ(run_schedule("3 2 3 23 32"), "?2222");
  EXPECT_EQ(run_schedule("3 3 2 3"), "??22") << "with a lost CFG-2";
}

TEST(UnsolicitedSourceTest, NeedsConfigurationUnlessOnlyItsDigitalBitsAreMapped) {
  const auto count_undeclared_sources = [](const std::string& row, const ClientOptions& options) {
    const TelemetryConfig config{.sources = {{"pdc", options}}};
    return list_undeclared_sources({config, make_sample_network(), "address,sensor,unit\n" + row}).size();
  };
  for (const char* row : {"pdc/7#P,1022,kW", "pdc/7#V,20,V", "pdc/7#TAP,11,tap"}) {
    EXPECT_EQ(count_undeclared_sources(row, {}), 1) << row;
    EXPECT_EQ(count_undeclared_sources(row, {.configuration_type = 2}), 0) << row;
    EXPECT_EQ(count_undeclared_sources(row, {.address = net::Address()}), 0) << row;
  }
  EXPECT_EQ(count_undeclared_sources("pdc/7#CB,10,status", {}), 0);
}

TEST_F(UnsolicitedStreamTest, ExplicitConfiguration3NeverUsesTheScalesOfConfiguration2) {
  options_.address.reset();
  options_.configuration_type = 3;
  send_configuration(make_unscaled_configuration());
  send_configuration(make_unscaled_configuration());
  EXPECT_THAT(send_data(make_integer_body()), IsEmpty());
  EXPECT_THAT(run_ticks(21),
              testing::Optional(testing::HasSubstr("set configuration to the type that the device sends")));
  EXPECT_EQ(run_schedule("3 "), "33");
  EXPECT_EQ(run_schedule("223 2 3"), "333");
}

TEST_F(UnsolicitedStreamTest, Configuration3WithOtherContentsEndsAConfiguration2) {
  options_.configuration_type = 2;
  EXPECT_EQ(run_schedule("2 3 c 3 2"), "222?2");
}

TEST_F(UnsolicitedStreamTest, UndeclaredStreamUsesEitherTypeForItsDigitalBits) { EXPECT_EQ(run_schedule("3 2"), "32"); }

TEST_F(SessionTest, DeclaredConfiguration3NeverFallsBackToConfiguration2) {
  options_.configuration_type = 3;
  start_session();
  run_ticks(6);
  send_configuration(make_unscaled_configuration());
  send_configuration(make_unscaled_configuration());
  EXPECT_THAT(run_ticks(20), testing::Optional(testing::HasSubstr("no valid CFG-3")));
  EXPECT_THAT(commands_, testing::Each(testing::AnyOf(kSendConfiguration3, kStop)));
  EXPECT_THAT(send_data(make_integer_body()), IsEmpty());
}

TEST_F(SessionTest, ChangeBitAfterFillerBlocksIsAnEdge) {
  send_configuration();
  send_data(make_data_body(0x8000));
  EXPECT_THAT(send_data(make_data_body(0x0400)), ElementsAre("2"));
}

TEST_F(SessionTest, ChangeInTestModeIsReadAfterwards) {
  send_configuration();
  for (const std::uint16_t status : {0, 0x8400, 0x8000}) send_data(make_data_body(status));
  EXPECT_THAT(send_data(make_data_body()), ElementsAre("2"));
  send_configuration();
  EXPECT_THAT(send_data(make_data_body()), ElementsAre("1", "2"));
}

TEST_F(SessionTest, ConfigurationIsReadAgainAfterLongDataErrors) {
  send_configuration();
  send_data(make_data_body());
  while (++elapsed_seconds_ < 60) send_data(make_data_body(0x4000));
  EXPECT_THAT(send_data(make_data_body()), ElementsAre("2"));
}

TEST_F(SessionTest, UnsolicitedStreamIsWithheldAfterAGapInItsFrames) {
  options_.address.reset();
  send_configuration();
  send_data(make_data_body());
  elapsed_seconds_ = 4;
  EXPECT_THAT(send_data(make_data_body()), ElementsAre("1", "2"));
  elapsed_seconds_ = 64;
  EXPECT_THAT(send_data(make_data_body()), IsEmpty());
  EXPECT_EQ(withheld_messages_.size(), 2);
  send_configuration();
  EXPECT_THAT(send_data(make_data_body()), ElementsAre("1", "2"));
}

class SlowPmuTest : public SessionTest {
 protected:
  // Sends a frame per second, of which only the last has a valid block of PMU 1. Returns whether that is delivered.
  bool send_block_after(int interval_s, std::uint16_t status = 0) {
    for (int second = 1; second <= interval_s; ++second) {
      ++elapsed_seconds_;
      run_ticks(4);
      send_data(make_data_body(second < interval_s ? 0x8000 : status));
    }
    return messages_.at(0).group == "1";
  }

  std::vector<Message> answer_request(const Configuration& configuration = make_configuration()) {
    messages_.clear();
    send_configuration(configuration);
    return messages_;
  }
};

TEST_F(SlowPmuTest, WithheldBlockIsDeliveredOnceIfTheConfigurationIsUnchanged) {
  send_configuration();
  for (const int interval_s : {6, 6, 120}) {
    EXPECT_FALSE(send_block_after(interval_s));
    const std::vector<Message> messages = answer_request();
    ASSERT_EQ(messages.size(), 1);
    EXPECT_EQ(messages[0].time_ms, std::int64_t{kSecond + elapsed_seconds_} * 1000);
    EXPECT_EQ(messages[0].samples.at(0).value, 100);
    EXPECT_THAT(answer_request(), IsEmpty());
  }
}

TEST_F(SlowPmuTest, WithheldBlockIsDroppedAfterAChangeOrTheNextSnapshot) {
  send_configuration();
  EXPECT_FALSE(send_block_after(6));
  send_block_after(2, 0x8000);
  EXPECT_THAT(answer_request(), IsEmpty());
  EXPECT_FALSE(send_block_after(6));
  Configuration configuration = make_configuration();
  configuration.pmus[0].phasors[0].name = "V2";
  EXPECT_THAT(answer_request(configuration), IsEmpty());
}

TEST_F(SlowPmuTest, DeviceThatAnswersOnlyWhileStoppedIsStoppedOnce) {
  send_configuration();
  EXPECT_FALSE(send_block_after(8));
  commands_.clear();
  for (int tick = 0; tick < 40 && std::ranges::count(commands_, kStop) == 0; ++tick) {
    send_data(make_data_body(0x8000));
    run_ticks(1);
  }
  ASSERT_THAT(commands_, Contains(kStop));
  answer_request();
  commands_.clear();
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(send_block_after(8));
  EXPECT_THAT(commands_, IsEmpty());
}

TEST_F(SlowPmuTest, UnsolicitedStreamDeliversUnlessAnEdgeMayHaveBeenMissed) {
  options_.address.reset();
  send_configuration();
  for (const int interval_s : {6, 6, 30, 58}) EXPECT_TRUE(send_block_after(interval_s)) << interval_s;
  EXPECT_FALSE(send_block_after(60));
  send_configuration();
  EXPECT_TRUE(send_block_after(6));
  EXPECT_TRUE(send_block_after(2));
  EXPECT_FALSE(send_block_after(6)) << "an outage of a PMU that is not slow";
  send_configuration();
  EXPECT_FALSE(send_block_after(6, kConfigurationChange));
}

TEST_F(SessionTest, StopsADeviceThatIgnoresRequestsWhileItStreams) {
  send_configuration();
  send_data(make_data_body());
  for (int tick = 0; tick < 30; ++tick) {
    send_data(make_data_body(0x0400));
    run_ticks(1);
  }
  EXPECT_THAT(commands_, Contains(kStop));
}

TEST_F(SessionTest, StopsASharedStreamOnlyIfItsDeviceStreamsInsteadOfAnswering) {
  options_.listen_addresses = {net::Address()};
  for (const bool has_data : {false, true}) {
    start_session();
    if (has_data) send_data(make_data_body());
    run_ticks(8);
    EXPECT_THAT(commands_, testing::Not(Contains(kStop)));
    run_ticks(8);
    EXPECT_EQ(std::ranges::count(commands_, kStop) > 0, has_data);
  }
}

TEST_F(SessionTest, RestartsASharedStreamIfStoppingItBringsNoAnswer) {
  options_.listen_addresses = {net::Address()};
  start_session();
  send_data(make_data_body());
  ASSERT_TRUE(run_ticks(40));
  EXPECT_THAT(commands_, Contains(kStart));
  EXPECT_EQ(std::ranges::count(commands_, kStart), std::ranges::count(commands_, kStop));
}

TEST_F(SessionTest, StopsOfASharedStreamBackOffAcrossSessions) {
  options_.listen_addresses = {net::Address()};
  start_session();
  for (Milliseconds time{0}; time < std::chrono::minutes(7); time += Session::kTickInterval) {
    send_data(make_data_body());
    if (!run_ticks(1)) continue;
    ASSERT_EQ(std::ranges::count(commands_, kStart), std::ranges::count(commands_, kStop));
    session_.emplace(
        options_, Milliseconds(2000), status_, [this](Command command) { commands_.push_back(command); },
        MessageHandler(), session_->get_stop_backoff());
  }
  EXPECT_EQ(std::ranges::count(commands_, kStop), 4);
}

TEST_F(SessionTest, RepeatsTheRequestWhileTheChangeBitIsSet) {
  send_configuration();
  send_data(make_data_body(0x0400));
  send_configuration();
  commands_.clear();
  for (int tick = 0; tick < 24; ++tick) {
    EXPECT_THAT(send_data(make_data_body(0x0400)), ElementsAre("1", "2"));
    run_ticks(1);
  }
  EXPECT_THAT(commands_, ElementsAre(kSendConfiguration2));
}

TEST_F(SessionTest, WaitsForASlowDeviceToAnswerEachRequest) {
  start_session();
  for (int request = 0; request < 4; ++request) {
    EXPECT_FALSE(run_ticks(7));
    send_configuration();
  }
  EXPECT_THAT(send_data(make_data_body()), ElementsAre("1", "2"));
}

TEST(FrameTest, CorruptFrameSizeLosesOnlyItsFrame) {
  const std::string bytes = encode_frame(make_frame(FrameType::kData, make_data_body()));
  std::string corrupt_bytes = bytes;
  corrupt_bytes[2] ^= 0x10;
  FrameSplitter splitter;
  std::vector<bool> has_frame;
  for (const std::string& segment : {bytes, corrupt_bytes, bytes, bytes}) {
    splitter.append_bytes(segment);
    has_frame.push_back(splitter.take_frame(/*is_end_of_input=*/false).has_value());
  }
  EXPECT_THAT(has_frame, ElementsAre(true, false, true, true));
  EXPECT_EQ(splitter.take_skipped_byte_count(), bytes.size());
}

}  // namespace
}  // namespace gridse::telemetry::c37118
