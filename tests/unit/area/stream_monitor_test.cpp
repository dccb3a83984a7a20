#include "area/stream_monitor.h"

#include <gmock/gmock.h>

namespace gridse::protocol {
namespace {

TEST(StreamMonitorTest, ShedStreamBecomesSilentOnlyIfItHasNeverDelivered) {
  const ClusterDescription cluster;
  Directory directory;
  for (const char* name : {"admitted", "dead", "shed"}) {
    directory.add_stream_names(name);
  }
  const PlannedTopology topology{.directory = std::make_shared<Directory>(directory)};
  StreamMonitor monitor(cluster);
  FrameNotice notice;
  notice.set_snapshot_id(2000);
  notice.add_unrouted_streams(0);
  notice.add_unrouted_streams(2);
  monitor.record_arrivals(notice, notice.snapshot_id());
  Manifest manifest;
  for (SnapshotId snapshot_id = 4000; snapshot_id <= 10'000; snapshot_id += cluster.period.count()) {
    const Manifest previous = std::exchange(manifest, {});
    manifest.set_snapshot_id(snapshot_id);
    monitor.add_absent_streams(previous, topology, {0, 1, 2}, {0}, manifest);
  }
  EXPECT_THAT(monitor.find_silent_streams(manifest, topology, 12'000), testing::UnorderedElementsAre(0, 1));
}

}  // namespace
}  // namespace gridse::protocol
