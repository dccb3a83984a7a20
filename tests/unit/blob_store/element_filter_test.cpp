#include "blob_store/element_filter.h"

#include <gtest/gtest.h>

#include "common/input_error.h"
#include "results/feeder_result.pb.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

std::string encode_shard(const std::vector<Id>& zone_ids) {
  estimation::FeederResult result{.id = 7};
  for (const Id zone_id : zone_ids) {
    result.zones.push_back({.id = zone_id, .cost = zone_id + 0.5});
  }
  Shard shard;
  shard.set_snapshot_id(2000);
  shard.set_result(results::encode_feeder_result(result));
  shard.set_plan_digest("plan");
  return shard.SerializeAsString();
}

ElementFilter select_zone(Id zone_id) {
  ElementFilter filter;
  filter.add_field_numbers(Shard::kResultFieldNumber);
  filter.add_field_numbers(results::stored::FeederResult::kZonesFieldNumber);
  filter.set_element_id(zone_id);
  return filter;
}

TEST(ElementFilterTest, KeepsOneElementAndAllOtherFields) {
  const std::vector<Id> zone_ids = {-5, 0, 7, 300'000};
  for (const Id zone_id : zone_ids) {
    EXPECT_EQ(apply_element_filter(select_zone(zone_id), encode_shard(zone_ids)), encode_shard({zone_id}));
  }
  EXPECT_EQ(apply_element_filter(select_zone(8), encode_shard(zone_ids)), encode_shard({}));
}

TEST(ElementFilterTest, RefusesATruncatedMessage) {
  std::string shard = encode_shard({1, 2});
  shard.pop_back();
  EXPECT_THROW(apply_element_filter(select_zone(1), shard), InputError);
}

}  // namespace
}  // namespace gridse::protocol
