// The bytes of IEC 104 and DNP3. test_outstations.py runs both against other implementations.

#include <gmock/gmock.h>

#include "telemetry/dnp3/objects.h"
#include "telemetry/dnp3/session.h"
#include "telemetry/iec104/asdu.h"
#include "telemetry/iec104/session.h"
#include "unit/telemetry/outstation_frames.h"

namespace gridse::telemetry {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

std::string describe_outstation_value(const outstation::Value& value) {
  return fmt::format("{}={}{}{}", value.address, value.number ? fmt::to_string(*value.number) : "invalid",
                     value.time_tag_ms ? fmt::format(" at {}", *value.time_tag_ms) : "",
                     value.is_polled ? " polled" : "");
}

std::string describe_outstation_values(const std::vector<outstation::Value>& values) {
  std::vector<std::string> texts(values.size());
  std::ranges::transform(values, texts.begin(), describe_outstation_value);
  return fmt::to_string(fmt::join(texts, ", "));
}

std::string describe_asdu(const std::string& hex) {
  return describe_outstation_values(iec104::decode_values(iec104::decode_asdu(decode_hex(hex))).value());
}

std::string describe_objects(const std::string& hex) {
  return describe_outstation_values(dnp3::decode_objects(decode_hex(hex)));
}

class OutstationSessionTest : public testing::Test, public outstation::SessionListener {
 protected:
  void send_bytes(std::string bytes) override { sent_.push_back(std::move(bytes)); }
  void handle_start() override { calls_.emplace_back("start"); }
  void handle_value(outstation::Value value) override { calls_.push_back(describe_outstation_value(value)); }
  void handle_poll_request() override {}
  void handle_response_part() override {}
  void handle_probe_answer(bool has_backlog) override { calls_.emplace_back(has_backlog ? "backlog" : "answer"); }
  void handle_refusal(std::string_view reason) override { status_.record_error("refused_polls", reason); }
  void handle_poll_end() override { calls_.emplace_back("end"); }
  void handle_gap(std::string_view /*reason*/) override { calls_.emplace_back("gap"); }

  // Delivers one byte at a time, and returns the listener's calls.
  std::vector<std::string> receive_bytes(std::string_view bytes) {
    for (const char& byte : bytes) session_->handle_bytes({&byte, 1});
    return std::exchange(calls_, {});
  }
  std::vector<std::string> receive_asdu(const std::string& asdu) {
    return receive_bytes(make_information_frame(sequence_++, asdu));
  }
  std::vector<std::string> receive_fragment(const std::string& hex) {
    return receive_bytes(make_dnp3_frames(decode_hex(hex), /*segment_size=*/7));
  }
  // Returns the first two bytes of each: the control byte and the function.
  std::vector<std::string> take_dnp3_requests() {
    std::vector<std::string> requests;
    for (const std::string& frame : std::exchange(sent_, {})) {
      requests.push_back(boost::algorithm::hex_lower(frame.substr(11, 2)));
    }
    return requests;
  }

  SourceStatus status_{"rtu"};
  std::vector<std::string> sent_;
  std::vector<std::string> calls_;
  std::unique_ptr<outstation::Session> session_;
  int sequence_ = 0;
};

TEST(Iec104Test, DecodesEachKindOfValue) {
  EXPECT_EQ(describe_asdu("01 82 1400 2f00 010203 01 00"), "47/197121=1 polled, 47/197122=0 polled");
  EXPECT_EQ(describe_asdu("03 02 0300 0001 050000 02 070000 01"), "256/5=2, 256/7=1");
  EXPECT_EQ(describe_asdu("05 83 0300 2f00 010000 7e00 3f00 4000"), "47/1=-2, 47/2=63, 47/3=-64");
  EXPECT_EQ(describe_asdu("09 82 0100 2f00 010000 004000 008000"), "47/1=0.5, 47/2=-1");
  EXPECT_EQ(describe_asdu("15 01 0300 2f00 010000 00e0"), "47/1=-0.25");
  EXPECT_EQ(describe_asdu("0c 01 0300 2f00 010000 feff00 000000"), "47/1=-2");
  // 2027-01-15 08:00:01.500, a Friday in summer time.
  EXPECT_EQ(describe_asdu("24 01 0300 2f00 010000 0000c03f00 dc05 00 88 af 01 1b"), "47/1=1.5 at 1800000001500");
  EXPECT_EQ(iec104::decode_values(iec104::decode_asdu(decode_hex("0f 01 0300 2f00 010000 0000000000"))), std::nullopt);
}

TEST(Iec104Test, BadQualityInvalidatesAValueAndABadTimeOnlyItsTag) {
  for (const char* quality : {"80", "40", "20", "10", "01"}) {
    EXPECT_EQ(describe_asdu(fmt::format("0b 01 0300 2f00 010000 0700 {}", quality)), "47/1=invalid");
  }
  EXPECT_EQ(describe_asdu("01 01 0300 2f00 010000 81"), "47/1=invalid");
  EXPECT_EQ(describe_asdu("05 01 0300 2f00 010000 8100"), "47/1=invalid");  // in transit
  EXPECT_EQ(describe_asdu("01 01 8300 2f00 010000 01"), "47/1=invalid");    // a test
  for (const char* time : {"dc05 80 08 0f 01 1b", "dc05 00 08 1e 02 1b", "60ea 00 08 0f 01 1b"}) {
    EXPECT_EQ(describe_asdu(fmt::format("1e 01 0300 2f00 010000 01 {}", time)), "47/1=1");
  }
  EXPECT_THROW(describe_asdu("01 02 0300 2f00 010000 01"), InputError);
  EXPECT_THROW(describe_asdu("01 01 0300 2f00 010000 01 00"), InputError);
}

TEST_F(OutstationSessionTest, Iec104InterrogatesEachStationAndContinuesAfterARefusal) {
  session_ = iec104::make_session({46, 47}, *this, status_);
  EXPECT_THAT(receive_bytes(kStartConfirmation + kTestActivation), ElementsAre("start"));
  session_->send_poll();
  EXPECT_THAT(receive_asdu(decode_hex("64 01 6e00 2e00 000000 14")), IsEmpty());
  EXPECT_THAT(status_.get_last_error(), HasSubstr("common address 46 was refused with cause 46"));
  EXPECT_THAT(receive_asdu(decode_hex("64 01 0700 2f00 000000 14")), IsEmpty());
  EXPECT_THAT(receive_asdu(kInterrogationEnd), ElementsAre("end"));
  EXPECT_THAT(sent_, ElementsAre(decode_hex("6804 07000000"), kTestConfirmation,
                                 decode_hex("680e 0000 0000 64 01 0600 2e00 000000 14"),
                                 decode_hex("680e 0200 0200 64 01 0600 2f00 000000 14"), decode_hex("6804 0100 0400"),
                                 decode_hex("6804 0100 0600")));
  EXPECT_THAT(receive_asdu(decode_hex("46 01 0400 2f00 000000 00")), ElementsAre("gap"));
}

TEST_F(OutstationSessionTest, Iec104SequenceNumbersWrapAndAGapInThemFails) {
  session_ = iec104::make_session({47}, *this, status_);
  for (int index = 0; index < 33'000; ++index) receive_asdu(decode_hex("01 01 0300 2f00 010000 01"));
  EXPECT_THAT(receive_bytes(kTestConfirmation + kTestConfirmation), ElementsAre("backlog", "answer"));
  ++sequence_;
  EXPECT_THAT([this] { receive_asdu(kInterrogationEnd); },
              ThrowsMessage<InputError>(HasSubstr("sequence number 233, expected 232")));
}

TEST(Dnp3Test, DecodesEachKindOfInput) {
  EXPECT_EQ(describe_objects("0101 00 0709 05"), "binary/7=1 polled, binary/8=0 polled, binary/9=1 polled");
  EXPECT_EQ(describe_objects("0301 01 0001 0101 09"), "double_bit/256=1 polled, double_bit/257=2 polled");
  EXPECT_EQ(describe_objects("1e04 00 0000 feff 1e05 00 0101 01 0000c03f"), "analog/0=-2 polled, analog/1=1.5 polled");
  EXPECT_EQ(describe_objects("2008 28 0100 0500 01 000000000000f83f e80300000000"), "analog/5=1.5 at 1000");
  EXPECT_EQ(describe_objects("3301 07 01 e80300000000 0203 17 01 04 81 0500"), "binary/4=1 at 1005");
  EXPECT_EQ(describe_objects("3302 07 01 e80300000000 0403 17 01 04 41 0500"), "double_bit/4=1");
  // A counter, packed outputs and a string come first.
  EXPECT_EQ(describe_objects("1401 00 0000 0100000000 0a01 00 0008 0000 6f03 17 01 00 414243 0201 17 01 02 01"),
            "binary/2=0");
}

TEST(Dnp3Test, BadFlagsInvalidateAValueAndAnUnknownObjectFails) {
  for (const char* flags : {"00", "03", "05", "09", "11", "21", "41"}) {
    EXPECT_EQ(describe_objects(fmt::format("2002 17 01 00 {} 0700", flags)), "analog/0=invalid");
  }
  EXPECT_EQ(describe_objects("0201 17 01 00 a1"), "binary/0=invalid");
  EXPECT_THAT([] { describe_objects("5701 00 0000 00"); }, ThrowsMessage<InputError>(HasSubstr("g87v1")));
  EXPECT_THROW(describe_objects("0101 02 00000000 ffffffff 00"), InputError);
  EXPECT_THROW(describe_objects("1e02 07 01 010700"), InputError);
}

TEST_F(OutstationSessionTest, Dnp3ConfirmsEachFragmentAndIgnoresARepetition) {
  session_ = dnp3::make_session(kLinkAddresses, *this);
  EXPECT_THAT(receive_fragment("c1 81 0001"), ElementsAre("start"));  // It has no unsolicited responses.
  session_->send_poll();
  session_->send_probe();
  EXPECT_THAT(receive_fragment("a2 81 0000 2002 17 01 00 010700"), ElementsAre("analog/0=7"));
  EXPECT_THAT(receive_fragment("43 81 0000 1e04 00 0000 0800"), ElementsAre("analog/0=8 polled", "end"));
  EXPECT_THAT(receive_fragment("f9 82 0000 0201 17 01 02 81"), ElementsAre("binary/2=1"));
  EXPECT_THAT(receive_fragment("f9 82 0000 0201 17 01 02 81"), IsEmpty());
  EXPECT_THAT(receive_fragment("c4 81 0400"), ElementsAre("backlog"));
  EXPECT_THAT(take_dnp3_requests(), ElementsAre("c114", "c201", "c200", "c401", "d900", "d900"));
  EXPECT_THROW(receive_fragment("c4 81 0000"), InputError);
}

TEST_F(OutstationSessionTest, Dnp3RestartAndOverflowAreGaps) {
  session_ = dnp3::make_session(kLinkAddresses, *this);
  EXPECT_THAT(receive_fragment("c1 81 8000"), ElementsAre("gap", "start"));
  EXPECT_THAT(receive_fragment("c2 81 8000"), IsEmpty());  // It refuses to clear the indication.
  EXPECT_THAT(receive_fragment("c3 81 8008"), ElementsAre("gap"));
  EXPECT_THAT(take_dnp3_requests(), ElementsAre("c114", "c202", "c314"));
}

TEST_F(OutstationSessionTest, Dnp3LinkAnswersItsOutstationOnly) {
  session_ = dnp3::make_session(kLinkAddresses, *this);
  sent_.clear();
  const std::string segment = decode_hex("c0 c1 81 0000");
  const std::string confirmed_data = dnp3::encode_link_frame(0x73, 1, 10, segment);
  EXPECT_THAT(receive_bytes(dnp3::encode_link_frame(0x44, 1, 11, segment) + dnp3::encode_link_frame(0x49, 1, 10, "") +
                            dnp3::encode_link_frame(0x40, 1, 10, "") + confirmed_data + confirmed_data),
              ElementsAre("start"));
  const std::string acknowledgement = dnp3::encode_link_frame(0x80, 10, 1, "");
  EXPECT_THAT(sent_,
              ElementsAre(dnp3::encode_link_frame(0x8B, 10, 1, ""), acknowledgement, acknowledgement, acknowledgement));
  std::string damaged = confirmed_data;
  damaged[12] ^= 1;
  EXPECT_THAT([&] { receive_bytes(damaged); }, ThrowsMessage<InputError>(HasSubstr("checksum")));
}

}  // namespace
}  // namespace gridse::telemetry
