#include "results/shard_codec.h"

#include <gmock/gmock.h>

#include <bit>

#include "common/input_error.h"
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
                          {2, estimation::StateAttribute::kStatus, 1, 30}}};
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

TEST(ShardCodecTest, RefusesInvalidShards) {
  EXPECT_THROW(decode_feeder_result("not a shard"), InputError);
  stored::FeederResult message;
  message.set_format_version(2);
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
