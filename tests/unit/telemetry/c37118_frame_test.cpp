#include <gmock/gmock.h>

#include "common/input_error.h"
#include "unit/telemetry/sample_stream.h"

namespace gridse::telemetry::c37118 {
namespace {

using testing::DoubleEq;
using testing::Optional;

PmuData decode_integer_block(std::uint16_t format, const std::string& hex) {
  return decode_data({.pmus = {{.format = format, .phasors = {{.scale = 2}}}}}, decode_hex(hex)).front();
}

TEST(FrameTest, CommandEqualsACapturedOne) {
  EXPECT_EQ(encode_command(241, Command::kSendConfiguration2, 0),
            decode_hex("aa41 0012 00f1 00000000 00000000 0005 d7d0"));
}

TEST(FrameTest, SplitterResynchronizesAtEveryChunkSize) {
  const Frame frame = make_frame(FrameType::kData, make_data_body(), 20'000);
  const std::string valid = encode_frame(frame);
  const std::string invalid = "\xAA\xAA\x07" + std::string(valid).replace(20, 1, "x");
  const std::string bytes = valid + invalid + valid + valid;
  for (std::size_t chunk_size = 1; chunk_size <= bytes.size(); ++chunk_size) {
    FrameSplitter splitter;
    std::vector<Frame> frames;
    for (std::size_t offset = 0; offset < bytes.size(); offset += chunk_size) {
      splitter.append_bytes(bytes.substr(offset, chunk_size));
      while (const auto next = splitter.take_frame(/*is_end_of_input=*/false)) frames.push_back(*next);
    }
    ASSERT_EQ(frames, std::vector(3, frame)) << chunk_size;
    ASSERT_EQ(splitter.take_skipped_byte_count(), invalid.size());
  }
}

TEST(FrameTest, EndOfInputSkipsAnIncompleteFrame) {
  FrameSplitter splitter;
  splitter.append_bytes(decode_hex("aa01 ffff") + encode_command(1, Command::kStart, 0));
  EXPECT_FALSE(splitter.take_frame(/*is_end_of_input=*/false));
  EXPECT_TRUE(splitter.take_frame(/*is_end_of_input=*/true));
}

TEST(FrameTest, SplitterLimitsConsecutiveChecksumErrors) {
  FrameSplitter splitter;
  for (int index = 0; index < 1000; ++index) splitter.append_bytes(decode_hex("aa01 0100"));
  EXPECT_THROW(splitter.take_frame(/*is_end_of_input=*/false), InputError);
}

TEST(DataTest, DecodesIntegerFormats) {
  const PmuData rectangular = decode_integer_block(0, "0800 fffd 0004 ffce 0019");
  EXPECT_DOUBLE_EQ(rectangular.phasors[0].value().magnitude, 10);
  EXPECT_DOUBLE_EQ(rectangular.phasors[0].value().angle, std::atan2(4, -3));
  EXPECT_THAT(rectangular.frequency_hz, Optional(DoubleEq(49.95)));
  EXPECT_THAT(rectangular.frequency_change_hz_per_s, Optional(DoubleEq(0.25)));
  const Phasor polar = decode_integer_block(kPolar, "0000 8000 d8f0 0000 0000").phasors[0].value();
  EXPECT_DOUBLE_EQ(polar.magnitude, 65'536);
  EXPECT_DOUBLE_EQ(polar.angle, -1);
}

TEST(DataTest, RecognizesAbsentValues) {
  EXPECT_FALSE(decode_integer_block(0, "0000 8000 0001 0000 0000").phasors[0]);
  EXPECT_FALSE(decode_integer_block(kPolar, "0000 0001 8000 0000 0000").phasors[0]);
  EXPECT_FALSE(decode_integer_block(0, "0000 0001 0001 8000 0000").frequency_hz);
  EXPECT_FALSE(decode_integer_block(kFloatPhasors, "0000 7fc00000 00000000 0000 0000").phasors[0]);
  EXPECT_FALSE(decode_integer_block(kFloatPhasors | kPolar, "0000 7f800000 00000000 0000 0000").phasors[0]);
}

TEST(DataTest, RejectsAWrongSizeOrFraction) {
  EXPECT_THROW(decode_integer_block(0, "0000 0001 0001 0000 00"), InputError);
  EXPECT_THROW(decode_integer_block(0, "0000 0001 0001 0000 0000 00"), InputError);
  EXPECT_EQ(decode_time_us({.time_base = 16'777'215}, {.second = 1, .fraction = 335'544}), 1'020'000);
  EXPECT_THROW(decode_time_us({.time_base = 1000}, {.fraction = 1000}), InputError);
}

TEST(ConfigurationTest, DecodesConfiguration2AndIgnoresConfiguration1) {
  ConfigurationDecoder decoder;
  const std::string body = encode_configuration(make_configuration());
  EXPECT_EQ(decoder.add_frame(make_frame(FrameType::kConfiguration2, body)), make_configuration());
  EXPECT_FALSE(decoder.add_frame(make_frame(FrameType::kConfiguration1, body)));
  EXPECT_THROW(decoder.add_frame(make_frame(FrameType::kConfiguration2, encode_configuration({.time_base = 0}))),
               InputError);
}

TEST(ConfigurationTest, JoinsConfiguration3Fragments) {
  const Configuration expected{1'000'000, {{"S1", 7, 0, {{"IA", true, 0.5}}, {{"P", 2, 1}}, {}, 60, 3}}, 30};
  const std::string body = make_configuration_3_body();
  ConfigurationDecoder decoder;
  const auto add_fragment = [&](const std::string& index, const std::string& part) {
    return decoder.add_frame(make_frame(FrameType::kConfiguration3, decode_hex(index) + part));
  };
  EXPECT_EQ(add_fragment("0000", body), expected);
  EXPECT_FALSE(add_fragment("0001", body.substr(0, 9)));
  EXPECT_FALSE(add_fragment("0002", body.substr(9, 30)));
  EXPECT_EQ(add_fragment("ffff", body.substr(39)), expected);
  EXPECT_THROW(add_fragment("ffff", body), InputError);
  EXPECT_FALSE(add_fragment("0001", body.substr(0, 9)));
  EXPECT_THROW(add_fragment("0003", body.substr(9)), InputError);
  EXPECT_EQ(decode_data(expected, decode_hex("0000 0006 0008 0000 0000 0005"))[0].analogs[0], 11);
}

}  // namespace
}  // namespace gridse::telemetry::c37118
