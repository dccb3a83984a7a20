#include "results/shard_codec.h"

#include <gmock/gmock.h>

#include <bit>
#include <random>

#include "common/digest.h"
#include "common/input_error.h"
#include "estimation/report/rounding.h"
#include "results/coded_tables.h"
#include "results/feeder_result.pb.h"

namespace gridse::results {
namespace {

using estimation::FeederResult;
using estimation::SuspectReason;
using estimation::ZoneStatus;

TEST(ShardCodecTest, RestoresEveryMember) {
  const estimation::ZoneResult fresh{
      .id = 7,
      .status = ZoneStatus::kFresh,
      .buses = {{estimation::BusStatus::kMagnitudeOnly, estimation::StatusReason::kNoAngleReference, 1.01, -0.1, 1e-3},
                {},
                {.status = estimation::BusStatus::kInferred}},
      .suspicion = {{SuspectReason::kSwitchState, 0}},
      .border_disagreement_sigma = 1.5,
      .cost = 12,
      .degrees_of_freedom = 10.5,
      .rejected_values = {{3, 1, 0.5, std::nullopt, 9}, {4, 0, 0.25, 0.125, -8}},
      .unchecked_sensors = {1, 2},
      .undetermined_branches = {5},
      .branch_errors = {{{0.1F, -0.2F}, 0.3F}, {}},
      .rejected_states = {{-6, estimation::StateAttribute::kTapPosition, -1.1, 7},
                          {2, estimation::StateAttribute::kStatus, 1, 30}},
      .ratio_errors = {{1, -0.025F}},
      .wrong_status_shunts = {3},
      .shunt_errors = {{3, {0.5F, -0.25F}}},
      .causes = {{estimation::CauseKind::kBadJoint, -7, 0.75F, 1.5F}},
      .zero_sensors = {2, 6},
      .loading_bound = 0.75F};
  const FeederResult result{-4, {fresh, {.id = 8}, {.id = 9, .suspicion = {{SuspectReason::kResiduals}}}}};
  EXPECT_EQ(decode_feeder_result(encode_feeder_result(result)), result);
}

TEST(ShardCodecTest, RestoresSpecialFloatingPointBits) {
  // Negative zero, the smallest subnormal number, infinity and a NaN with a payload.
  for (const std::uint64_t bits : {0x8000000000000000UL, 0x1UL, 0x7FF0000000000000UL, 0x7FF8000000000123UL}) {
    const auto value = std::bit_cast<double>(bits);
    const FeederResult decoded =
        decode_feeder_result(encode_feeder_result({.zones = {{.buses = {{.u_angle = value}}, .cost = value}}}));
    EXPECT_EQ(std::bit_cast<std::uint64_t>(decoded.zones.at(0).buses.at(0).u_angle), bits);
    EXPECT_EQ(std::bit_cast<std::uint64_t>(decoded.zones.at(0).cost), bits);
  }
}

TEST(ShardCodecTest, CodesRoundedValuesOfAnyScale) {
  std::mt19937 engine(testing::UnitTest::GetInstance()->random_seed());
  const auto draw_number = [&] { return std::uniform_real_distribution(-3.0, 3.0)(engine); };
  estimation::ZoneResult zone{.buses = {{}}, .branch_errors = {{}}};
  while (zone.buses.size() < 1000) {
    const double sigma = std::pow(10, draw_number() - 4);
    const estimation::BusEstimate bus{estimation::BusStatus(engine() % 2), {}, draw_number(), draw_number(), sigma};
    zone.buses.push_back(estimation::round_bus_estimate(bus));
    EXPECT_NEAR(zone.buses.back().u_pu, bus.u_pu, 1.3e-4 * sigma);
    EXPECT_NEAR(zone.buses.back().u_angle, bus.u_angle, 1.3e-4 * sigma);
    EXPECT_NEAR(zone.buses.back().u_sigma_pu, sigma, 2e-3 * sigma);
    const Complex correction = sigma * Complex(draw_number(), 1e-4 * draw_number());
    zone.branch_errors.push_back(estimation::round_branch_error(correction, sigma));
    EXPECT_LT(std::abs(Complex(zone.branch_errors.back().current_correction) - correction), 3e-3 * sigma);
  }
  const FeederResult result{1, {zone}};
  EXPECT_EQ(decode_feeder_result(encode_feeder_result(result)), result);
  EXPECT_TRUE(encode_table(zone.buses) && encode_table(zone.branch_errors));
}

TEST(ShardCodecTest, KeepsTheStoredFormatOfCodedTables) {
  const std::array buses = {estimation::round_bus_estimate({estimation::BusStatus::kEstimated, {}, 1.01, -0.5, 1e-3}),
                            estimation::BusEstimate{},
                            estimation::round_bus_estimate({estimation::BusStatus::kInferred, {}, 1.02, -0.6, 4e-3})};
  const std::string bytes = encode_table(buses).value();
  EXPECT_EQ(encode_hex(bytes), "5cc8045d0f01feff0007002c008880e81ee1cc6c");
  EXPECT_EQ(encode_hex(encode_table(std::array{estimation::round_branch_error({0.01, -0.02}, 0.003)}).value()),
            "0ea5469fc1bc02");
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_bus_table(bytes.substr(0, size)), InputError);
  }
}

TEST(ShardCodecTest, RefusesInvalidShards) {
  EXPECT_THROW(decode_feeder_result("not a shard"), InputError);
  stored::FeederResult message;
  message.set_format_version(3);
  EXPECT_THROW(decode_feeder_result(message.SerializeAsString()), InputError);
  message.set_format_version(1);
  message.add_zones()->set_status(4);
  EXPECT_THROW(decode_feeder_result(message.SerializeAsString()), InputError);
  message.mutable_zones(0)->set_status(0);
  message.mutable_zones(0)->add_bus_u_pu(1);
  EXPECT_THROW(decode_feeder_result(message.SerializeAsString()), InputError);
}

}  // namespace
}  // namespace gridse::results
