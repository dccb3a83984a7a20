#include "reader/log_follower.h"

#include <numeric>

#include "cluster/log_keys.h"
#include "cluster/parent_link.h"
#include "cluster/read_error.h"
#include "cluster/scheduling.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/transaction.h"
#include "reader/lost_versions_error.h"
#include "records/checkpoint.pb.h"
#include "records/topology_record.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kRecentRecordLimit = 4096;
constexpr std::size_t kRecordsPerRead = 512;
// Polls and barriers run only while a reader waits. A poll writes nothing, but may reach an etcd member that lags.
constexpr int kPollsPerBarrier = 10;

template <typename Record>
void check_hash_chain(const LogEntry<Record>& previous, const LogEntry<Record>& next) {
  if (next.record.previous_digest() != previous.digest) {
    throw std::runtime_error(fmt::format("the {} at position {} does not continue the hash chain from position {}",
                                         next.record.GetTypeName(), get_position(next.record),
                                         get_position(previous.record)));
  }
}

// Returns the callback for a read of records of which at least one exists.
template <typename Record>
LogReader::EntriesCallback<Record> forward_records(const Future<std::vector<Record>>& future) {
  return [future](const std::optional<std::vector<LogEntry<Record>>>& entries) {
    if (!entries || entries->empty()) {
      future.set_error(std::make_exception_ptr(UnavailableError("etcd or the stores did not return the log records")));
      return;
    }
    std::vector<Record> records{entries->front().record};
    for (std::size_t index = 1; index < entries->size(); ++index) {
      check_hash_chain((*entries)[index - 1], (*entries)[index]);
      records.push_back((*entries)[index].record);
    }
    future.set_result(std::move(records));
  };
}

Future<std::vector<TopologyRecord>> load_updates(LogReader& log_reader, const std::vector<TopologyRecord>& records) {
  Future<std::vector<TopologyRecord>> future;
  log_reader.load_updates(records, [future](std::vector<TopologyRecord> loaded) {
    if (loaded.empty()) {
      future.set_error(std::make_exception_ptr(UnavailableError("the stores did not return a topology change")));
    } else {
      future.set_result(std::move(loaded));
    }
  });
  return future;
}

// Appends the versions from `first_version` to `last_version` to `records`, which have `byte_count` bytes.
Future<std::monostate> append_topologies(LogReader& log_reader, TopologyVersion first_version,
                                         TopologyVersion last_version, std::size_t byte_count,
                                         const std::shared_ptr<std::vector<TopologyRecord>>& records) {
  if (first_version > last_version || byte_count >= kLogPageBytes) {
    return Future(std::monostate());
  }
  const Future<std::vector<TopologyRecord>> page;
  log_reader.read_topologies(first_version, std::min<std::size_t>(last_version - first_version + 1, kRecordsPerRead),
                             forward_records(page));
  return page.then(std::bind_front(load_updates, std::ref(log_reader)))
      .then([&log_reader, last_version, byte_count, records](const std::vector<TopologyRecord>& versions) {
        const std::size_t new_byte_count = std::transform_reduce(
            versions.begin(), versions.end(), byte_count, std::plus(), std::mem_fn(&TopologyRecord::ByteSizeLong));
        records->insert(records->end(), versions.begin(), versions.end());
        return append_topologies(log_reader, versions.back().version() + 1, last_version, new_byte_count, records);
      });
}

// Returns the last version up to `last_version` before any that the restored backup lacked. Fails with
// LostVersionsError if it lacked `first_version`.
Future<TopologyVersion> find_last_restored_version(Environment& environment, TopologyVersion first_version,
                                                   TopologyVersion last_version) {
  return run_transaction(environment, {.on_success = {RangeOperation{kOmissionsKey}, PutOperation{kBarrierKey}}})
      .then([first_version, last_version](const TransactionResult& result) mutable {
        const std::vector<KeyValue>& pairs = result.ranges.at(0);
        const auto omissions = pairs.empty() ? BackupOmissions() : decode_record<BackupOmissions>(pairs.front().value);
        TopologyVersion restored_version = first_version;
        for (const BackupOmissions::VersionRange& range : omissions.lost_versions()) {
          if (range.first_version() <= restored_version) {
            restored_version = std::max(restored_version, range.last_version() + 1);
          } else {
            last_version = std::min(last_version, range.first_version() - 1);
          }
        }
        if (restored_version != first_version) {
          throw LostVersionsError(first_version, restored_version - 1);
        }
        return last_version;
      });
}

}  // namespace

void LogFollower::start_polling(Duration period) {
  const auto is_recent = [this](Duration time) {
    return time >= environment_.get_monotonic_time() - kProbedParentTimeout;
  };
  run_periodically(environment_, kPollsPerBarrier * kHeartbeatInterval, [this, is_recent] {
    if (recent_.empty() ||
        (!waiters_.empty() && (!is_recent(ready_reply_time_) || announced_id_ > get_followed_id()))) {
      read_heads();
    }
  });
  run_periodically(environment_, kHeartbeatInterval, [this, period, is_recent] {
    const Duration age(environment_.get_wall_time_ms() - get_followed_id());
    const bool may_lag =
        is_recent(reply_time_) ? announced_id_ > get_followed_id() : age < Duration(0) || age >= period;
    if ((!waiters_.empty() && may_lag) || observed_id_ > get_followed_id()) {
      fetch_next_commits();
    }
  });
}

void LogFollower::handle_message(const Envelope& message) {
  if (message.has_commit_notice()) {
    observe_commit(decode_entry<CommitRecord>(message.commit_notice().record(), message.commit_notice().revision()));
  } else if (message.has_topology_notice()) {
    keep_topologies(message.topology_notice());
  } else if (const HeartbeatReply& reply = message.heartbeat_reply(); reply.probe_id() != 0) {
    announced_id_ = std::max(announced_id_, reply.decided_snapshot_id());
    reply_time_ = environment_.get_monotonic_time();
    ready_reply_time_ = reply.unready_reason().empty() ? reply_time_ : ready_reply_time_;
  }
}

// The versions of a notice are consecutive, and most are never read.
void LogFollower::keep_topologies(const RecordNotice& notice) {
  const auto keep_record = [this](TopologyVersion version, const std::string& bytes) {
    recent_topology_bytes_ += recent_topologies_.try_emplace(version, bytes).second ? bytes.size() : 0;
  };
  TopologyVersion version = decode_record<TopologyRecord>(notice.record()).version() - notice.earlier_records_size();
  for (const std::string& bytes : notice.earlier_records()) {
    keep_record(version++, bytes);
  }
  keep_record(version, notice.record());
  while (recent_topologies_.size() > kRecordsPerRead || recent_topology_bytes_ > kLogPageBytes) {
    recent_topology_bytes_ -= recent_topologies_.extract(recent_topologies_.begin()).mapped().size();
  }
}

Future<LogHeads> LogFollower::read_heads() {
  Future<LogHeads> future;
  log_reader_.read_heads([this, future](const std::optional<LogHeads>& heads) {
    if (!heads) {
      future.set_error(std::make_exception_ptr(UnavailableError("the gateway cannot reach a quorum of etcd")));
      return;
    }
    if (heads->commit) {
      observe_commit(*heads->commit);
    }
    future.set_result(*heads);
  });
  return future;
}

Future<Publication> LogFollower::read_latest_publication() {
  return read_heads().then([](const LogHeads& heads) {
    if (!heads.commit || !heads.commit->record.has_last_publication()) {
      throw NotFoundError("no estimate has been published yet");
    }
    return heads.commit->record.last_publication();
  });
}

Future<std::vector<CommitRecord>> LogFollower::read_commits(SnapshotId first_id, std::size_t limit, Duration wait) {
  return wait_for_commit(first_id, wait).then([=, this](std::monostate) {
    if (!recent_.empty() && first_id <= observed_id_) {
      return read_observed_commits(first_id, limit);
    }
    return read_heads().then([=, this](const LogHeads&) { return read_observed_commits(first_id, limit); });
  });
}

Future<SnapshotId> LogFollower::read_first_id() {
  if (first_id_) {
    return Future(*first_id_);
  }
  return read_commits(0, 1).then(
      [this](const auto& records) { return first_id_.emplace(records.at(0).first_snapshot_id()); });
}

Future<TopologyRecord> LogFollower::read_topology(std::optional<TopologyVersion> version) {
  const auto load_update = [this](const TopologyRecord& record) {
    return load_updates(log_reader_, {record}).then([](const auto& records) { return records.front(); });
  };
  // A record never changes. Without this, each area's alarms would cost etcd a write and a read per snapshot.
  if (version && recent_topologies_.contains(*version)) {
    return load_update(decode_record<TopologyRecord>(recent_topologies_.at(*version)));
  }
  return read_heads().then([=, this](const LogHeads& heads) {
    if (!heads.topology) {
      throw UnavailableError("the coordinators have not stored the network yet");
    }
    const TopologyRecord& newest = heads.topology->record;
    if (!version || version == newest.version()) {
      return load_update(newest);
    }
    if (version < kInitialTopologyVersion || version > newest.version()) {
      throw NotFoundError(fmt::format("topology version {} does not exist; the versions are {} to {}", *version,
                                      kInitialTopologyVersion, newest.version()));
    }
    return read_topologies(*version, *version).then([](const auto& records) { return records.front(); });
  });
}

Future<std::vector<TopologyRecord>> LogFollower::read_topologies(TopologyVersion first_version,
                                                                 TopologyVersion last_version) {
  if (!has_found_lost_versions_ || first_version > last_version) {
    return read_stored_topologies(first_version, last_version);
  }
  return find_last_restored_version(environment_, first_version, last_version)
      .then(std::bind_front(&LogFollower::read_stored_topologies, this, first_version));
}

Future<std::vector<TopologyRecord>> LogFollower::read_stored_topologies(TopologyVersion first_version,
                                                                        TopologyVersion last_version) {
  const auto records = std::make_shared<std::vector<TopologyRecord>>();
  Future<std::vector<TopologyRecord>> result;
  append_topologies(log_reader_, first_version, last_version, 0, records).on_ready([=, this](const auto& read) {
    if (!read.get_error()) {
      result.set_result(std::move(*records));
      return;
    }
    const auto end_page = [=, this, error = read.get_error()](TopologyVersion last_restored_version) {
      has_found_lost_versions_ |= last_restored_version < last_version;
      if (last_restored_version >= first_version + std::ssize(*records)) {
        std::rethrow_exception(error);
      }
      return std::move(*records);
    };
    result.set_result(find_last_restored_version(environment_, first_version, last_version).then(end_page));
  });
  return catch_lost_versions(result, [this](const LostVersionsError& error) -> std::vector<TopologyRecord> {
    has_found_lost_versions_ = true;
    throw error;
  });
}

Future<TopologyRecord> LogFollower::read_first_complete_topology(TopologyVersion last_lost_version,
                                                                 TopologyVersion first_version,
                                                                 TopologyVersion last_version) {
  const auto search =
      read_topologies(first_version, last_version).then([=, this](const std::vector<TopologyRecord>& records) {
        if (records.empty()) {
          throw UnavailableError(fmt::format("no checkpoint follows the lost topology version {}", last_lost_version));
        }
        const auto record = std::ranges::find_if(records, [=](const TopologyRecord& candidate) {
          return std::max(candidate.checkpoint_version(), candidate.model_version()) >= last_lost_version;
        });
        return record != records.end()
                   ? Future(*record)
                   : read_first_complete_topology(last_lost_version, records.back().version() + 1, last_version);
      });
  return catch_lost_versions(search, [=, this](const LostVersionsError& error) {
    return read_first_complete_topology(error.get_last_version(), error.get_last_version() + 1, last_version);
  });
}

Future<PlannedLayout> LogFollower::read_planned_layout(const TopologyRecord& record) {
  return run_transaction(environment_, {.on_success = {RangeOperation{kLayoutsKey}}})
      .then([record](const TransactionResult& result) {
        const std::vector<KeyValue>& pairs = result.ranges.at(0);
        return select_layout(pairs.empty() ? PlannedLayouts() : decode_record<PlannedLayouts>(pairs.front().value),
                             record);
      });
}

void LogFollower::observe_commit(const CommitEntry& entry) {
  first_retained_id_ = std::max(first_retained_id_, entry.record.first_retained_snapshot_id());
  const SnapshotId snapshot_id = entry.record.snapshot_id();
  observed_id_ = std::max(observed_id_, snapshot_id);
  if (recent_.empty() || entry.record.previous_digest() == recent_.rbegin()->second.digest) {
    append_commit(entry);
  } else if (snapshot_id > get_followed_id()) {
    fetch_next_commits();
  } else if (snapshot_id >= recent_.begin()->first && recent_.lower_bound(snapshot_id)->second.digest != entry.digest) {
    throw std::runtime_error(fmt::format("the commit log has two different records for snapshot {}", snapshot_id));
  }
}

void LogFollower::append_commit(const CommitEntry& entry) {
  if (commit_observer_ && !recent_.empty()) {
    commit_observer_(entry.record);
  }
  recent_.emplace(entry.record.snapshot_id(), entry);
  if (recent_.size() > kRecentRecordLimit) {
    recent_.erase(recent_.begin());
  }
  while (!waiters_.empty() && waiters_.begin()->first.first <= get_followed_id()) {
    waiters_.extract(waiters_.begin()).mapped().set_result(std::monostate());
  }
}

void LogFollower::fetch_next_commits() {
  if (recent_.empty() || std::exchange(is_fetching_, true)) {
    return;
  }
  log_reader_.read_commits(get_followed_id() + 1, kRecordsPerRead,
                           [this, previous = recent_.rbegin()->second](const auto& entries) {
                             is_fetching_ = false;
                             if (!entries || entries->empty()) {
                               return;
                             }
                             check_hash_chain(previous, entries->front());
                             for (const CommitEntry& entry : *entries) {
                               observe_commit(entry);
                             }
                           });
}

Future<std::monostate> LogFollower::wait_for_commit(SnapshotId snapshot_id, Duration timeout) {
  if (timeout == Duration(0) || (!recent_.empty() && snapshot_id <= get_followed_id())) {
    return Future(std::monostate());
  }
  const std::pair key(snapshot_id, waiter_count_++);
  environment_.set_timer(timeout, [this, key] {
    if (const auto waiter = waiters_.extract(key)) {
      waiter.mapped().set_result(std::monostate());
    }
  });
  return waiters_[key];
}

Future<std::vector<CommitRecord>> LogFollower::read_observed_commits(SnapshotId first_id, std::size_t limit) {
  std::vector<CommitRecord> records;
  if (recent_.empty() || first_id > observed_id_) {
    return Future(records);
  }
  if (first_id < recent_.begin()->second.record.first_snapshot_id() || first_id > get_followed_id()) {
    return stored_commit_reads_.run_read([this, first_id, limit] {
      Future<std::vector<CommitRecord>> future;
      log_reader_.read_commits(first_id, limit, forward_records(future));
      return future;
    });
  }
  for (auto entry = recent_.lower_bound(first_id); entry != recent_.end() && records.size() < limit; ++entry) {
    records.push_back(entry->second.record);
  }
  return Future(std::move(records));
}

}  // namespace gridse::protocol
