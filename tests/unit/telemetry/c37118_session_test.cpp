#include <gmock/gmock.h>

#include "unit/telemetry/session_fixture.h"

namespace gridse::telemetry::c37118 {
namespace {

using enum Command;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

TEST_F(SessionTest, StartsAfterTheConfigurationAndDeliversOnlyAlignedFrames) {
  start_session();
  EXPECT_THAT(send_data(make_data_body()), IsEmpty());
  send_configuration();
  EXPECT_THAT(commands_, ElementsAre(kSendConfiguration2, kStart));
  ASSERT_THAT(send_data(make_data_body(), 1), ElementsAre("1", "2"));
  EXPECT_EQ(messages_[1].time_ms, std::int64_t{kSecond} * 1000);
  EXPECT_EQ(messages_[1].samples.at(0).value, 200);
  EXPECT_EQ(messages_[1].samples.at(0).angle, -0.5);
  EXPECT_THAT(send_data(make_data_body(), 20'000), IsEmpty());
}

TEST_F(SessionTest, DeliversAChangedDigitalBitBetweenSnapshots) {
  send_configuration();
  send_data(make_data_body());
  ASSERT_THAT(send_data(make_data_body(0, 0b10), 40'000), ElementsAre("1"));
  EXPECT_EQ(messages_[0].time_ms, std::int64_t{kSecond} * 1000 + 40);
  ASSERT_EQ(messages_[0].samples.size(), 1);
  EXPECT_EQ(messages_[0].samples[0].key, "Breaker");
  EXPECT_EQ(messages_[0].samples[0].value, 1);
}

TEST_F(SessionTest, StatusBitsAffectOnlyTheirOwnBlock) {
  send_configuration();
  const std::vector<std::tuple<std::uint16_t, bool, bool>> cases = {
      {0x0803, true, true},  {0x4000, false, false}, {0x8000, false, false}, {0xFFFF, false, false},
      {0x2000, true, false}, {0x1000, false, false}, {0x0200, false, false}, {0x00C0, true, true},
      {0x0100, true, false}, {0x0010, true, false},  {0x0090, true, true}};
  for (const auto& [status, has_magnitude, has_angle] : cases) {
    ASSERT_THAT(send_data(make_data_body(status)), ElementsAre("1", "2")) << status;
    EXPECT_EQ(messages_[0].samples[0].value.has_value(), has_magnitude) << status;
    EXPECT_EQ(messages_[0].samples[0].angle.has_value(), has_angle) << status;
    EXPECT_TRUE(messages_[1].samples[0].angle) << status;
  }
  send_data(make_data_body(0x00C0));
  EXPECT_NEAR(messages_[0].samples[0].angle_sigma, 3.14e-3, 1e-5);
}

TEST(QualityTest, HonorsTheOptionsAndTheFramesTimeQuality) {
  EXPECT_TRUE(assess_block(kSortedByArrival, 0, {.accepts_arrival_time = true}).has_values);
  EXPECT_FALSE(assess_block(kSortedByArrival, 0, {.accepts_arrival_time = true}).has_angles);
  EXPECT_TRUE(assess_block(kDataModified, 0, {.accepts_modified_data = true}).has_angles);
  EXPECT_TRUE(assess_block(0, 0x15, {}).has_angles);
  EXPECT_FALSE(assess_block(0, 0x0F, {}).has_angles);
}

TEST_F(SessionTest, WithholdsABlockFromEitherEdgeOfTheChangeBit) {
  Configuration configuration = make_configuration();
  send_configuration();
  send_data(make_data_body());
  for (const std::uint16_t status : {0x0400, 0}) {
    run_ticks(2);
    commands_.clear();
    EXPECT_THAT(send_data(make_data_body(status)), ElementsAre("2"));
    EXPECT_THAT(send_data(make_data_body(status)), ElementsAre("2"));
    EXPECT_THAT(commands_, ElementsAre(kSendConfiguration2));
    configuration.pmus[0].phasors[0].name += "x";
    send_configuration(configuration);
    ASSERT_THAT(send_data(make_data_body(status)), ElementsAre("1", "2"));
    EXPECT_EQ(messages_[0].samples[0].key, configuration.pmus[0].phasors[0].name);
  }
  EXPECT_EQ(status_.get_counters().at("configuration_changes"), 2);
}

TEST_F(SessionTest, SizeMismatchWithholdsTheStreamUntilTheNextConfiguration) {
  send_configuration();
  EXPECT_THAT(send_data(make_data_body() + "xx"), IsEmpty());
  EXPECT_THAT(send_data(make_data_body()), IsEmpty());
  run_ticks(2);
  EXPECT_EQ(commands_.back(), kSendConfiguration2);
  send_configuration();
  EXPECT_EQ(commands_.back(), kStart);
  EXPECT_THAT(send_data(make_data_body()), ElementsAre("1", "2"));
}

TEST_F(SessionTest, NamesTheCauseOfATimeout) {
  start_session();
  EXPECT_FALSE(run_ticks(4));
  EXPECT_THAT(commands_, ElementsAre(kSendConfiguration2, kStop, kSendConfiguration2, kStop, kSendConfiguration2));
  EXPECT_THAT(run_ticks(20), Optional(HasSubstr("stream_id (60)")));
  send_configuration();
  EXPECT_THAT(run_ticks(21), Optional(HasSubstr("no data frame")));
}

TEST_F(SessionTest, UnsolicitedStreamContinuesAfterAnInvalidFrame) {
  options_.address.reset();
  send_configuration();
  for (const Frame& frame : {make_frame(FrameType::kData, make_data_body() + "xx"),
                             make_frame(FrameType::kData, make_data_body(), 2'000'000),
                             make_frame(FrameType::kConfiguration3, decode_hex("ffff"))}) {
    session_->handle_frame(frame);
    EXPECT_THAT(send_data(make_data_body()), ElementsAre("1", "2"));
  }
  EXPECT_EQ(status_.get_counters().at("invalid_frames"), 3);
}

TEST_F(SessionTest, DuplicatePmuIdInvalidatesOnlyItsOwnBlocks) {
  Configuration configuration = make_configuration();
  configuration.pmus.resize(4, configuration.pmus[1]);
  send_configuration(configuration);
  ASSERT_THAT(send_data(make_data_body() + make_data_body()), ElementsAre("1", "2", "2", "2"));
  for (const Message& message : messages_) {
    for (const Sample& sample : message.samples) EXPECT_EQ(sample.value.has_value(), message.group == "1");
  }
  EXPECT_THAT(messages_[1].samples[0].error, HasSubstr("ambiguous"));
  EXPECT_THAT(status_.get_last_error(), IsEmpty());
}

TEST_F(SessionTest, DigitalBitWithoutItsMaskHasNoValue) {
  Configuration configuration = make_configuration();
  configuration.pmus[0].digitals[1].is_valid = false;
  EXPECT_THAT(encode_configuration(configuration), HasSubstr(decode_hex("0000 fffd 0001 0000")));
  send_configuration(configuration);
  send_data(make_data_body());
  EXPECT_EQ(messages_[0].samples.back().value, std::nullopt);
  EXPECT_EQ(messages_[1].samples.back().value, 0);
  options_.quality.ignores_digital_masks = true;
  send_data(make_data_body());
  EXPECT_EQ(messages_[0].samples.back().value, 0);
}

TEST(BlockQualityTest, SmallTimeErrorDropsAnglesButStillOrdersSwitchReports) {
  for (const BlockQuality& quality : {assess_block(0x0180, 0, {}), assess_block(0, 8, {})}) {
    EXPECT_FALSE(quality.has_angles);
    EXPECT_FALSE(quality.is_unsynchronized);
  }
  for (const std::uint16_t status : {0x2000, 0x01C0, 0x0010}) {
    EXPECT_TRUE(assess_block(status, 0, {}).is_unsynchronized);
  }
  EXPECT_TRUE(assess_block(0, 9, {}).is_unsynchronized);
}

}  // namespace
}  // namespace gridse::telemetry::c37118
