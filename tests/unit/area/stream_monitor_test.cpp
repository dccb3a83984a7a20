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

TEST(StreamMonitorTest, StreamKeepsItsRhythmUnderLaterModels) {
  const ClusterDescription cluster;
  const SnapshotId interval = 5 * cluster.period.count();
  for (const bool is_frame_first : {false, true}) {
    StreamMonitor monitor(cluster);
    PlannedTopology topology;
    // Each model has one more stream before the slow one.
    const auto activate_model = [&topology] {
      Directory directory;
      for (int index = 0; index < topology.model_version; ++index) {
        directory.add_stream_names(std::to_string(index));
      }
      directory.add_stream_names("slow");
      topology = {.model_version = topology.model_version + 1, .directory = std::make_shared<Directory>(directory)};
    };
    const auto record_frame = [&](SnapshotId snapshot_id) {
      FrameNotice notice;
      notice.set_snapshot_id(snapshot_id);
      notice.set_model_version(topology.model_version);
      notice.add_unrouted_streams(topology.model_version - 1);
      monitor.record_arrivals(notice, snapshot_id);
    };
    for (int count = 0; count < 3; ++count) {
      activate_model();
      monitor.record_topology(topology);
      if (count == 0) record_frame(10 * interval);
    }
    activate_model();
    if (!is_frame_first) monitor.record_topology(topology);
    record_frame(11 * interval);
    monitor.record_topology(topology);
    Manifest previous;
    previous.set_snapshot_id((12 * interval) - (2 * cluster.period.count()));
    previous.add_absent_streams()->set_name("slow");
    previous.mutable_absent_streams(0)->set_estimate_count(3);
    EXPECT_THAT(monitor.find_silent_streams(previous, topology, (12 * interval) - cluster.period.count()),
                testing::SizeIs(1));
    EXPECT_THAT(monitor.find_silent_streams(previous, topology, 12 * interval), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace gridse::protocol
