#include "wire/frame_batch.h"

#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using testing::HasSubstr;

class FrameBatchTest : public ServiceTest {
 protected:
  std::string encode_all_frames() {
    std::string batch;
    for (const auto& [stream, sensor_ids] : network.get_network().streams) {
      const auto encode_frame = batch.empty() ? grid::encode_json_frame : grid::encode_binary_frame;
      append_batched_frame(batch, {stream, encode_frame(network.make_frame(stream, snapshot_id_))});
    }
    return batch;
  }

  Exchange& post_batch(std::string batch) {
    return post_body(fmt::format("/v1/snapshots/{}/streams", snapshot_id_), std::move(batch));
  }

  Json read_estimate() { return get_json(fmt::format("/v1/estimates/{}?wait_ms=5000", snapshot_id_)); }

  SnapshotId snapshot_id_ = begin_snapshot();
};

TEST_F(FrameBatchTest, DeliversFramesOfBothFormats) {
  const Exchange& exchange = post_batch(encode_all_frames());
  EXPECT_EQ(exchange.status, 202);
  EXPECT_EQ(exchange.parse_body().at("statuses"),
            Json(std::vector<std::string>(network.get_network().streams.size(), "received")));
  EXPECT_EQ(read_estimate().at("missing_streams"), Json::array());
}

TEST_F(FrameBatchTest, InvalidFrameDoesNotAffectTheOthers) {
  const Exchange& exchange = post_batch("1 stream-2\n{" + encode_all_frames());
  EXPECT_EQ(exchange.status, 400);
  EXPECT_THAT(exchange.body, HasSubstr("frame 0: "));
  EXPECT_EQ(read_estimate().at("missing_streams"), Json::array());
}

TEST_F(FrameBatchTest, StreamThatIsDeclaredAsFailedIsMissingButNotAwaited) {
  std::string batch;
  append_batched_frame(batch, {.stream = "stream-0", .has_failed = true});
  append_batched_frame(batch, {"stream-1", grid::encode_binary_frame(network.make_frame("stream-1", snapshot_id_))});
  EXPECT_EQ(post_batch(batch + "- stream-2\n").status, 202);
  EXPECT_EQ(read_estimate().at("missing_streams"), Json({"stream-0", "stream-2"}));
  EXPECT_LT(simulation.get_time_ms() - snapshot_id_, 100);
  const Exchange& exchange = post_batch("- stream-9\n");
  EXPECT_EQ(exchange.status, 400);
  EXPECT_THAT(exchange.body, HasSubstr("unknown stream"));
}

TEST_F(FrameBatchTest, MalformedBatchDeliversNothing) {
  std::string excess_frames;
  for (std::size_t index = 0; index < kMaxFramesPerBatch; ++index) {
    append_batched_frame(excess_frames, {"a", ""});
  }
  for (const auto& [suffix, message] : std::map<std::string, std::string>{{"5 a\nab", "expected 5 bytes, got 2"},
                                                                          {"-1 a\n", "expected a line"},
                                                                          {"0 a", "expected a line"},
                                                                          {"0\n", "expected a line"},
                                                                          {excess_frames, "more than 1024 frames"}}) {
    const Exchange& exchange = post_batch(encode_all_frames() + suffix);
    EXPECT_EQ(exchange.status, 400);
    EXPECT_THAT(exchange.body, HasSubstr(message));
  }
  EXPECT_EQ(post_batch("").status, 400);
  EXPECT_EQ(read_estimate().at("status"), "skipped");
}

}  // namespace
}  // namespace gridse::api
