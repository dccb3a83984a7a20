#pragma once

// Feeds a cluster through the public HTTP API, or through C37.118 and MQTT, and reads its estimates.
//
// The load is open-loop: each snapshot's frames leave at the snapshot's time, whatever became of earlier snapshots,
// and its wait is measured from that time. If the replayer itself is late, that adds to the wait.
//
// A source with one part of the network is sent to, and read from, the gateways of its substations' areas.

#include <functional>

#include "client/cluster_file.h"
#include "replay/snapshot_record.h"
#include "replay/snapshot_source.h"
#include "replay/stream_timing.h"

namespace gridse::replay {

struct ReplayOptions {
  std::optional<std::uint64_t> snapshot_count;  // positive; unlimited if empty
  // The first snapshot is the first at or after this Unix time in ms. If empty, it follows once the cluster is ready.
  std::optional<std::int64_t> start_time_ms;
  std::optional<std::filesystem::path> telemetry_path;  // replaces HTTP for frames and topology changes
  // Of the network file, in hexadecimal. The requests name the cluster's model that has it, if there is one.
  std::string model_sha256;
  WireFormat frame_format = WireFormat::kBinary;
  std::size_t frames_per_request = 1;
  StreamTiming stream_timing;  // of HTTP frames
  bool declares_failed_streams = false;
  WireFormat estimate_format = WireFormat::kBinary;
  // How long before its first snapshot a topology change is sent; negative for a change while that snapshot is in
  // flight. Its magnitude must be below the period.
  std::chrono::milliseconds switching_lead{1000};
  std::chrono::milliseconds startup_timeout{120'000};
  HitCriteria hit_criteria;
};

// Passes each snapshot's record to `on_record`, in order. Returns after the last snapshot, or on SIGINT or SIGTERM.
// Throws if the cluster does not become ready, or refuses the token, the first frames or a topology change.
void replay_snapshots(SnapshotSource& source, const client::ClusterAccess& cluster, const ReplayOptions& options,
                      const std::function<void(const SnapshotRecord&)>& on_record);

}  // namespace gridse::replay
