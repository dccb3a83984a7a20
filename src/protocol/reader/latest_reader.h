#pragma once

// Finds the newest publication without a write to etcd (journal/many-readers.md).
//
// Only coordinators append to the commit log, and each append compares the head. If every coordinator reports that it
// has based no append on this gateway's newest record, then no later record existed when the gateway asked. Without
// these reports the read falls back to a barrier through etcd.

#include "protocol/reader/log_follower.h"

namespace gridse::protocol {

class LatestReader {
 public:
  LatestReader(Environment& environment, const ClusterDescription& cluster, LogFollower& log);

  // The result is at least as new as any that was acknowledged before the call. Fails with NotFoundError before the
  // first publication.
  Future<Publication> read_publication();
  // Called after LogFollower::handle_message.
  void handle_message(const std::string& sender, const Envelope& message);

 private:
  struct Probe {
    Future<CommitRecord> head;
    // HeadReply.compared_snapshot_id by coordinator.
    std::map<std::string, SnapshotId> compared_ids;
  };

  std::uint64_t start_probe();
  void send_probe(std::uint64_t probe_id);
  void start_barrier(std::uint64_t probe_id);
  void finish_confirmed_probes();

  Environment& environment_;
  LogFollower& log_;
  std::vector<std::string> coordinators_;
  Duration probe_interval_;
  Duration next_send_time_ = environment_.get_monotonic_time();
  std::map<std::uint64_t, Probe> probes_;
  // A read can join a probe only until its message is sent or its barrier starts.
  std::optional<std::uint64_t> open_probe_id_;
};

}  // namespace gridse::protocol
