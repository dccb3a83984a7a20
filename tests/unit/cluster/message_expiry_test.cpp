#include "cluster/message_expiry.h"

#include <gtest/gtest.h>

namespace gridse::protocol {
namespace {

Envelope make_put_request(const std::vector<SnapshotId>& snapshot_ids) {
  Envelope message;
  for (const SnapshotId snapshot_id : snapshot_ids) {
    message.mutable_store()->mutable_put_request()->add_blobs()->mutable_reference()->set_snapshot_id(snapshot_id);
  }
  return message;
}

TEST(MessageExpiryTest, OnlyTheWorkOfAnUnexpiredSnapshotExpires) {
  MessageExpiry expiry(Duration(2000));
  Envelope reply;
  reply.mutable_heartbeat_reply()->set_expired_snapshot_id(10'000);
  EXPECT_TRUE(expiry.record_message(reply));
  reply.mutable_heartbeat_reply()->set_expired_snapshot_id(8000);
  EXPECT_FALSE(expiry.record_message(reply));
  EXPECT_EQ(expiry.get_expired_snapshot_id(), 10'000);
  EXPECT_EQ(expiry.find_expiry_id(reply), std::nullopt);

  Envelope factors;
  factors.mutable_factor_batch()->add_reports()->set_snapshot_id(14'000);
  factors.mutable_factor_batch()->add_reports()->set_snapshot_id(12'000);
  EXPECT_EQ(expiry.find_expiry_id(factors), 14'000);

  EXPECT_EQ(expiry.find_expiry_id(make_put_request({12'000})), 14'000);
  // A permanent blob, a repair, and the empty write that probes a store.
  EXPECT_EQ(expiry.find_expiry_id(make_put_request({12'000, 0})), std::nullopt);
  EXPECT_EQ(expiry.find_expiry_id(make_put_request({10'000})), std::nullopt);
  EXPECT_EQ(expiry.find_expiry_id(make_put_request({})), std::nullopt);
}

}  // namespace
}  // namespace gridse::protocol
