#pragma once

// A gateway's access to the commit log and the topology log. It follows the commit log through the coordinators'
// notices, and polls etcd in case a notice is lost. A record that does not continue the hash chain throws
// std::runtime_error on the main thread, which stops the node.
//
// Every read reflects all records that were acknowledged before the call, or fails with UnavailableError.

#include <map>

#include "cluster/future.h"
#include "reader/read_queue.h"
#include "records/log_reader.h"

namespace gridse::protocol {

class RecordNotice;

class LogFollower {
 public:
  LogFollower(Environment& environment, BlobClient& blobs)
      : environment_(environment), log_reader_(environment, blobs) {}

  // Heartbeat replies name the newest outcome, so etcd is polled only without them. No poll runs during the `period`
  // after the followed snapshot's time, in which no other can be decided.
  void start_polling(Duration period = Duration(0));
  void handle_message(const Envelope& message);
  // `observer` receives each record after the one that was the head at the start, in order and before any reader.
  void set_commit_observer(std::function<void(const CommitRecord&)> observer) {
    commit_observer_ = std::move(observer);
  }

  // A barrier through etcd's log.
  Future<LogHeads> read_heads();
  // Fails with NotFoundError before the first publication.
  Future<Publication> read_latest_publication();
  // Returns up to `limit` consecutive records, starting with the first whose snapshot_id is at least `first_id`. The
  // result is empty only if no such record exists after `wait`.
  Future<std::vector<CommitRecord>> read_commits(SnapshotId first_id, std::size_t limit, Duration wait = Duration(0));
  // Estimates before this snapshot have expired, according to the newest record seen.
  [[nodiscard]] SnapshotId get_first_retained_id() const { return first_retained_id_; }

  // The end of the verified hash chain; 0 before the first record.
  [[nodiscard]] SnapshotId get_followed_id() const { return recent_.empty() ? 0 : recent_.rbegin()->first; }

  // Ready when the followed records reach `snapshot_id`, or after `timeout`.
  Future<std::monostate> wait_for_commit(SnapshotId snapshot_id, Duration timeout);
  // Returns the cluster's first snapshot. The commit log must not be empty.
  Future<SnapshotId> read_first_id();

  // Returns the newest version if `version` is empty. Fails with NotFoundError if the version does not exist.
  Future<TopologyRecord> read_topology(std::optional<TopologyVersion> version);
  // Returns the versions from `first_version` to `last_version`, which must exist, or the first of them that reach
  // kLogPageBytes or precede a lost archive. Fails with LostVersionsError if that archive has `first_version`.
  Future<std::vector<TopologyRecord>> read_topologies(TopologyVersion first_version, TopologyVersion last_version);
  // Returns the first version from `first_version` to `last_version` whose states can be loaded without any lost one.
  // `last_lost_version` is the last that precedes them. Fails with UnavailableError if there is no such version.
  Future<TopologyRecord> read_first_complete_topology(TopologyVersion last_lost_version, TopologyVersion first_version,
                                                      TopologyVersion last_version);
  // Returns the newest planned version up to `record`. It is not a barrier.
  Future<PlannedLayout> read_planned_layout(const TopologyRecord& record);

 private:
  Future<std::vector<TopologyRecord>> read_stored_topologies(TopologyVersion first_version,
                                                             TopologyVersion last_version);
  void keep_topologies(const RecordNotice& notice);
  void observe_commit(const CommitEntry& entry);
  void append_commit(const CommitEntry& entry);
  void fetch_next_commits();

  Future<std::vector<CommitRecord>> read_observed_commits(SnapshotId first_id, std::size_t limit);

  Environment& environment_;
  LogReader log_reader_;
  // Each may load an archive.
  ReadQueue stored_commit_reads_{environment_, /*running_read_limit=*/32, kReadWaitTimeout};
  std::function<void(const CommitRecord&)> commit_observer_;
  // The end of the verified hash chain, by snapshot_id, without gaps.
  std::map<SnapshotId, CommitEntry> recent_;
  // Encoded. From the newest notices, so with gaps. A ClusterView keeps only those of the undecided snapshots.
  std::map<TopologyVersion, std::string> recent_topologies_;
  std::size_t recent_topology_bytes_ = 0;
  // The snapshot_id of the newest record seen. It exceeds get_followed_id() while a gap is being fetched.
  SnapshotId observed_id_ = 0;
  // The highest that a heartbeat reply has named.
  SnapshotId announced_id_ = 0;
  // Monotonic: the last heartbeat reply, and the last from a parent that could publish.
  Duration reply_time_ = Duration::min();
  Duration ready_reply_time_ = Duration::min();
  std::optional<SnapshotId> first_id_;
  SnapshotId first_retained_id_ = 0;
  bool is_fetching_ = false;
  // From then on, a read first checks whether its versions are lost, so that it does not wait for the stores' timeout.
  bool has_found_lost_versions_ = false;
  // By awaited snapshot ID and sequence number.
  std::map<std::pair<SnapshotId, std::uint64_t>, Future<std::monostate>> waiters_;
  std::uint64_t waiter_count_ = 0;
};

}  // namespace gridse::protocol
