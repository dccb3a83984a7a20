#include "api/status_text.h"
#include "unit/api/service_fixture.h"

namespace gridse::api {
namespace {

using StreamStatusTest = ServiceTest;

TEST_F(StreamStatusTest, NamesLateAndMissingStreamsUntilTheyRecover) {
  const SnapshotId complete_id = publish_snapshot();
  for (int count = 0; count < 2; ++count) {
    const SnapshotId snapshot_id = begin_snapshot();
    for (const std::string stream : {"stream-0", "stream-1"}) {
      post_body(fmt::format("/v1/snapshots/{}/streams/{}", snapshot_id, stream),
                grid::encode_binary_frame(network.make_frame(stream, snapshot_id)));
      simulation.run_for(Duration(600));
    }
  }
  const Json status = get_json("/v1/status");
  const Json& streams = status.at("streams");
  EXPECT_EQ(streams.at("missing").at(0).at("last_snapshot_id"), complete_id);
  EXPECT_NEAR(streams.at("late").at(0).at("delay_ms").get<int>(), 610, 10);
  EXPECT_THAT(format_status_text(status), testing::AllOf(testing::HasSubstr("1 of 3 streams missing: stream-2\n"),
                                                         testing::HasSubstr("1 of 3 streams late: stream-1 (6")));

  publish_snapshot();
  EXPECT_THAT(format_status_text(get_json("/v1/status")), testing::Not(testing::HasSubstr("streams")));
}

}  // namespace
}  // namespace gridse::api
