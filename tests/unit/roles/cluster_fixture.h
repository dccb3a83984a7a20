#pragma once

// Drives a simulated cluster as a source, an operator and a reader would.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "records/audit.h"
#include "records/log_reader.h"
#include "support/simulated_cluster.h"
#include "support/stored_areas.h"
#include "support/three_feeder_network.h"

namespace gridse::protocol {

struct SnapshotOutcome {
  CommitRecord record;
  // Empty for a skipped snapshot.
  Manifest manifest;
  std::vector<FeederManifest> feeders;
  // From the snapshot's time to the commit.
  Duration wait{};

  [[nodiscard]] std::vector<StaleZone> get_stale_zones() const;
};

class ClusterTest : public testing::Test, public SimulatedCluster {
 public:
  // An upper bound on the wait when no cutoff is involved.
  static constexpr Duration kPromptWait{50};
  using MessageFilter = std::function<bool(const std::string& sender, const std::string& receiver, const Envelope&)>;

  ClusterTest();

  // Starts or restarts every node and waits for readiness.
  void start_cluster();
  // These gateways do not aggregate, so no estimate expires without this call.
  void mark_aggregates_saved();
  void drop_messages(const MessageFilter& is_dropped);
  // Runs until the next snapshot's time and returns its ID.
  SnapshotId begin_snapshot();
  FrameResult send_frame(const std::string& gateway, SnapshotId snapshot_id, const std::string& stream,
                         const std::string& body);
  // Sends the frames of the first `stream_count` streams to every live gateway, without waiting.
  void send_frames(SnapshotId snapshot_id, int stream_count = ThreeFeederNetwork::kFeederCount);
  SnapshotOutcome wait_for_outcome(SnapshotId snapshot_id);
  SnapshotOutcome run_snapshot(int stream_count = ThreeFeederNetwork::kFeederCount);
  TopologyChangeResult change_topology(const TopologyChangeRequest& request);

  // Appends a version whose kept causes concern no element of the network. Returns the digest of their blob.
  Digest keep_unrelated_cause();
  static bool has_blob_reply(const Envelope& message, const Digest& digest);

  // Expects the bits of the single-process estimator on all frames, under the outcome's topology version.
  void expect_complete_estimate(const SnapshotOutcome& outcome, Duration maximum_wait = kPromptWait);
  AuditReport audit_outcome(const SnapshotOutcome& outcome);
  // Also checks the hash chain, and that the records leave no gap.
  std::vector<CommitEntry> read_commit_log();
  TopologyRecord read_topology(TopologyVersion version);
  std::string read_blob(const BlobReference& reference);
  // Returns whether they are durable.
  bool write_blobs(const std::vector<Blob>& blobs, HintUse hints = HintUse::kAllowed);
  auto get_blob_reader() { return std::bind_front(&ClusterTest::read_blob, this); }
  Placement read_placement();
  std::ptrdiff_t count_keys(std::string_view prefix) {
    return std::ranges::count_if(simulation.get_key_value_store().get_entries(),
                                 [prefix](const auto& entry) { return entry.first.starts_with(prefix); });
  }

  ThreeFeederNetwork network;

 private:
  // Passes a callback to `start`, and returns the value that the callback receives.
  template <typename Result>
  Result wait_for_result(const auto& start);
  grid::Network read_network(TopologyVersion version);

  SimulatedNode& client_ = simulation.start_node("client");
  BlobClient blobs_{client_};
  LogReader log_reader_{client_, blobs_};
};

}  // namespace gridse::protocol
