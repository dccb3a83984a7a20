// Mutates valid inputs. A parser may only succeed or throw InputError. With --gtest_shuffle, each --gtest_repeat
// iteration uses another seed.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "common/input_error.h"
#include "telemetry/c37118/session.h"
#include "telemetry/collector.h"
#include "telemetry/meters/meter_file.h"
#include "telemetry/mqtt/payload.h"
#include "telemetry/outstation/master.h"
#include "unit/telemetry/outstation_frames.h"
#include "unit/telemetry/sample_model.h"

namespace gridse::telemetry::c37118 {
namespace {

constexpr int kIterationCount = 20'000;
constexpr std::int64_t kSnapshotId = std::int64_t{kSecond} * 1000;
constexpr Timing kFuzzTiming{Milliseconds(2000), Milliseconds(300)};

class FuzzTest : public testing::Test {
 protected:
  FuzzTest() { spdlog::set_level(spdlog::level::off); }

  std::string mutate_bytes(std::string bytes) {
    constexpr std::string_view kSpecialBytes("\0\1\x7F\x80\xAA\xFF\",;.\n#%-e9", 16);
    while (!bytes.empty() && random_() % 2 == 0) {
      const std::size_t offset = random_() % bytes.size();
      const std::array replacements = {std::string(1, static_cast<char>(random_())),
                                       std::string(1, kSpecialBytes[random_() % kSpecialBytes.size()]),
                                       bytes.substr(random_() % bytes.size(), 8), std::string()};
      bytes.replace(offset, 1, replacements[random_() % replacements.size()]);
    }
    return bytes;
  }

  // Every frame that the collector builds must be acceptable, because one bad value would lose the whole stream.
  Collector make_collector() { return make_collector(model_, kSnapshotId - 1); }
  Collector make_collector(TelemetryModel& model, std::int64_t time_ms) {
    const auto on_frame = [this](const StreamFrame& frame) {
      ++frame_count_;
      EXPECT_NO_THROW(
          grid::decode_frame(model_.network.catalog, frame.stream, grid::encode_binary_frame(frame.updates)));
    };
    return {model, kFuzzTiming, time_ms, {on_frame, [](const protocol::SwitchReportBatch&) {}}};
  }

  // Returns the number of iterations that threw InputError.
  static int run_iterations(const std::function<void()>& iteration) {
    int rejection_count = 0;
    for (int index = 0; index < kIterationCount; ++index) {
      try {
        iteration();
      } catch (const InputError&) {
        ++rejection_count;
      }
    }
    return rejection_count;
  }

  // Passes a master each of `inputs`, 50 ms apart, and its values to a collector.
  void run_master(TelemetryModel& model, const std::vector<std::string>& inputs) {
    std::int64_t time_ms = kSnapshotId - 50 * std::ssize(inputs);
    Collector collector = make_collector(model, time_ms);
    outstation::Master master(
        *model.config.sources[0].find_outstation_options(), 0, {kFuzzTiming.period, Milliseconds(100)},
        collector.get_statuses()[0],
        {std::bind_front(&Collector::handle_messages, &collector, 0),
         std::bind_front(&Collector::handle_progress, &collector, 0)},
        [](const std::string&) {}, time_ms);
    for (const std::string& input : inputs) {
      master.handle_tick(time_ms += 50);
      master.handle_bytes(input, time_ms);
    }
    collector.release_due_frames(kSnapshotId + 400);
  }

  std::mt19937 random_{GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1U};
  TelemetryModel model_ = make_sample_model(
      "address,sensor,unit,hold_s\npdc/1#V1,20,kV\npdc/7#IA,23,A\npdc/1#Breaker,10,status\npdc/2#P,11,tap\n"
      "mq/t#s.p,1022,MW,9\nmq/t#q.0,1022,var");
  int frame_count_ = 0;
};

TEST_F(FuzzTest, C37118Stream) {
  const std::vector<Frame> frames = {
      make_frame(FrameType::kConfiguration2, encode_configuration(make_configuration())),
      make_frame(FrameType::kData, make_data_body()),
      make_frame(FrameType::kConfiguration3, decode_hex("0001") + make_configuration_3_body().substr(0, 40)),
      make_frame(FrameType::kConfiguration3, decode_hex("ffff") + make_configuration_3_body().substr(40)),
      make_frame(FrameType::kData, decode_hex("0000 0006 0008 0000 0000 0005"))};
  const ClientOptions options{.stream_id = kStreamId};
  run_iterations([&] {
    Collector collector = make_collector();
    Session session(
        options, kFuzzTiming.period, collector.get_statuses()[0], [](Command) {},
        [&](const Message& message) { collector.handle_message(0, message, kSnapshotId); });
    std::string bytes;
    for (Frame frame : frames) {
      frame.body = mutate_bytes(frame.body);  // before the checksum, so that it reaches the parsers
      bytes += encode_frame(frame);
    }
    FrameSplitter splitter;
    splitter.append_bytes(mutate_bytes(bytes));
    while (const auto frame = splitter.take_frame(/*is_end_of_input=*/true)) session.handle_frame(*frame);
    collector.release_due_frames(kSnapshotId + 400);
  });
  EXPECT_GT(frame_count_, kIterationCount / 10);
  EXPECT_LT(frame_count_, kIterationCount);
}

TEST_F(FuzzTest, Iec104Stream) {
  TelemetryModel model({.sources = {{"rtu", outstation::ClientOptions()}}}, make_sample_network(),
                       "address,sensor,unit\nrtu/47/1,20,kV\nrtu/47/2,1022,MW\nrtu/47/3,10,status\nrtu/47/4,11,tap");
  const std::vector asdus = {decode_hex("0d 82 1400 2f00 010000 0000c03f00 ffff7f7f00"), kInterrogationEnd,
                             decode_hex("1f 01 0300 2f00 030000 02 dc0500080f011b"),
                             decode_hex("20 01 0300 2f00 040000 0000 dc0500080f011b")};
  const int rejection_count = run_iterations([&] {
    std::string bytes;
    const std::size_t target = random_() % (asdus.size() + 1);
    for (std::size_t index = 0; index < asdus.size(); ++index) {
      bytes +=
          make_information_frame(static_cast<int>(index), index == target ? mutate_bytes(asdus[index]) : asdus[index]);
    }
    run_master(model, {kStartConfirmation, kTestConfirmation, kTestConfirmation,
                       target == asdus.size() ? mutate_bytes(bytes) : bytes});
  });
  EXPECT_GT(std::min(rejection_count, frame_count_), kIterationCount / 10);
}

TEST_F(FuzzTest, Dnp3Stream) {
  const outstation::ClientOptions options{.protocol = outstation::Protocol::kDnp3,
                                          .outstation_address = kLinkAddresses.outstation,
                                          .master_addresses = {kLinkAddresses.master}};
  TelemetryModel model({.sources = {{"rtu", options}}}, make_sample_network(),
                       "address,sensor,unit\nrtu/analog/0,20,kV\nrtu/analog/1,1022,MW\nrtu/double_bit/0,10,status\n"
                       "rtu/analog/2,11,tap");
  const std::string poll_response = decode_hex(
      "c3 81 0000 1e05 00 0000 010000c03f 1e06 01 01000100 01000000000000e07f 0301 00 0003 9a 0101 00 0009 0000"
      "1401 00 0000 0100000000 6e02 00 0000 4142");
  const std::string unsolicited =
      decode_hex("f0 82 0000 3301 07 01 00505c18a301 0403 17 01 00 81 0500 2004 28 0100 0200 010000 00505c18a301");
  const int rejection_count = run_iterations([&] {
    // Most mutations precede the checksums, so that they reach the parsers.
    const std::string bytes =
        make_dnp3_frames(mutate_bytes(poll_response), 20) + make_dnp3_frames(mutate_bytes(unsolicited));
    run_master(model, {make_dnp3_frames(decode_hex("c1 81 0000")), make_dnp3_frames(decode_hex("c2 81 0000")),
                       random_() % 4 == 0 ? mutate_bytes(bytes) : bytes});
  });
  EXPECT_GT(std::min(rejection_count, frame_count_), kIterationCount / 10);
}

TEST_F(FuzzTest, MqttPayload) {
  const int rejection_count = run_iterations([&] {
    Message message =
        mqtt::decode_payload(mutate_bytes(R"({"time_ms":1800000000000,"s":{"p":1e300},"q":["2.5",null,true]})"));
    message.group = "t";
    Collector collector = make_collector();
    collector.handle_message(1, message, kSnapshotId);
    collector.release_due_frames(kSnapshotId + 400);
  });
  EXPECT_GT(std::min(rejection_count, frame_count_), kIterationCount / 10);
}

TEST_F(FuzzTest, MeterFile) {
  const int rejection_count = run_iterations([&] {
    const std::string csv = mutate_bytes(
        "load;start;kwh;kvarh;minutes\r\n13;2026-10-25 02:00;1,5;-1e3;60\r\nid:13;2027-01-11T08:15+01:00;0\r\n"
        "13;1799900000;9999999");
    const MeterFile file = parse_meter_file(csv, model_.network.network, {TimeZone(), 1, kSnapshotId * 2});
    MeteredWeek week;
    std::ranges::transform(file.week, week.begin(), [](const IntervalDay& day) {
      return day.empty() ? MeteredDay() : decode_metered_day(merge_intervals(day, {}, std::array{13}).hours);
    });
    for (const auto& priors : compute_load_priors(week, model_.network.network)) {
      for (const auto& prior : priors) ASSERT_TRUE(std::isfinite(prior.p + prior.q + prior.sigma) && prior.sigma > 0);
    }
  });
  EXPECT_GT(std::min(rejection_count, kIterationCount - rejection_count), kIterationCount / 10);
}

TEST_F(FuzzTest, PointMap) {
  const int rejection_count = run_iterations([&] {
    parse_point_map(
        mutate_bytes("address;sensor;unit;ratio;accuracy;hold_s;pseudo\r\npdc/1#V;\"Busbar, north\";V;1.200,5;1 %\r\n"
                     "mq/t#p;1022;kW;1e3;0,5;60;9\r\n;1022;var;;;;7\r\nmq/s;11;tap"),
        model_.network);
  });
  EXPECT_GT(std::min(rejection_count, kIterationCount - rejection_count), kIterationCount / 10);
}

}  // namespace
}  // namespace gridse::telemetry::c37118
