#include "records/checkpoint.h"

#include <algorithm>
#include <array>

#include "cluster/log_keys.h"
#include "cluster/transaction.h"
#include "records/accepted_loss.h"
#include "records/aggregate_keys.h"
#include "records/frozen_keys.h"
#include "records/point_map_keys.h"

namespace gridse::protocol {
namespace {

constexpr std::array kKeyPrefixes = {kAcceptedLossKeyPrefix, kAggregateKeyPrefix, "gridse/alarms",
                                     kCalibrationKey,        "gridse/commit/",    kFrozenKeyPrefix,
                                     kPointMapKeyPrefix,     "gridse/request/",   "gridse/topology/"};
// Below etcd's limits of 128 operations and 1.5 MB.
constexpr std::size_t kMaxBatchOperations = 100;
constexpr std::size_t kMaxBatchBytes = std::size_t{256} << 10;
constexpr std::size_t kHexDigestLength = 64;

template <typename RangeType>
std::vector<Operation> make_prefix_operations() {
  std::vector<Operation> operations;
  std::ranges::transform(kKeyPrefixes, std::back_inserter(operations),
                         [](const std::string& prefix) { return RangeType{prefix, prefix + '\xff'}; });
  return operations;
}

const std::string& get_value(const Checkpoint& checkpoint, const std::string& key) {
  const auto entry = std::ranges::find(checkpoint.entries(), key, &Checkpoint::Entry::key);
  if (entry == checkpoint.entries().end()) {
    throw InputError("the checkpoint lacks the key {}", key);
  }
  return entry->value();
}

// The first batch deletes what an interrupted restore of another checkpoint has left.
std::vector<std::vector<Operation>> make_batches(const Checkpoint& checkpoint) {
  std::vector<std::vector<Operation>> batches{make_prefix_operations<DeleteOperation>(), {}};
  std::vector<Operation> heads;
  std::size_t byte_count = 0;
  for (const Checkpoint::Entry& entry : checkpoint.entries()) {
    const std::string& key = entry.key();
    if (std::ranges::none_of(kKeyPrefixes, [&](const char* prefix) { return key.starts_with(prefix); })) {
      throw InputError("the checkpoint has the unexpected key {:?}", key);
    }
    byte_count += entry.value().size();
    if (batches.back().size() == kMaxBatchOperations || byte_count > kMaxBatchBytes) {
      batches.emplace_back();
      byte_count = entry.value().size();
    }
    const bool is_head = key == kCommitLog.get_head_key() || key == kTopologyLog.get_head_key();
    (is_head ? heads : batches.back()).emplace_back(PutOperation{key, entry.value()});
  }
  if (checkpoint.has_omissions()) {
    heads.emplace_back(PutOperation{kOmissionsKey, encode_record(checkpoint.omissions())});
  }
  batches.push_back(std::move(heads));
  return batches;
}

// Each batch compares and advances kRestoreKey, so a delayed duplicate of a batch has no effect.
class Restore : public std::enable_shared_from_this<Restore> {
 public:
  Restore(Environment& environment, const Checkpoint& checkpoint)
      : environment_(environment), batches_(make_batches(checkpoint)), digest_(compute_checkpoint_digest(checkpoint)) {}

  Future<bool> run_step(Transaction transaction) {
    transaction.on_failure = {RangeOperation{kRestoreKey}, RangeOperation{kTopologyLog.get_head_key()}};
    std::ranges::copy(transaction.on_failure, std::back_inserter(transaction.on_success));
    return run_transaction(environment_, std::move(transaction))
        .then(std::bind_front(&Restore::write_next_batch, shared_from_this()));
  }

 private:
  Future<bool> write_next_batch(const TransactionResult& result) {
    const KeyValue progress = result.ranges.at(0).empty() ? KeyValue() : result.ranges.at(0).front();
    const std::size_t index =
        progress.value.starts_with(digest_) ? std::stoul(progress.value.substr(digest_.size())) : 0;
    if (index == batches_.size() || !result.ranges.at(1).empty()) {
      return Future(index == batches_.size());
    }
    if (++step_count_ > batches_.size()) {
      throw UnavailableError("a restore of another backup is in progress");
    }
    Transaction transaction{.comparisons = {{kRestoreKey, progress.mod_revision}, {kTopologyLog.get_head_key(), 0}},
                            .on_success = batches_.at(index)};
    transaction.on_success.emplace_back(PutOperation{kRestoreKey, digest_ + std::to_string(index + 1)});
    return run_step(std::move(transaction));
  }

  Environment& environment_;
  std::vector<std::vector<Operation>> batches_;
  std::string digest_;
  std::size_t step_count_ = 0;
};

// Keeps the lost versions of `stored` that `restored` lacks too.
BackupOmissions intersect_lost_versions(BackupOmissions stored, const BackupOmissions& restored) {
  for (const BackupOmissions::VersionRange& first : std::exchange(*stored.mutable_lost_versions(), {})) {
    for (const BackupOmissions::VersionRange& second : restored.lost_versions()) {
      BackupOmissions::VersionRange range;
      range.set_first_version(std::max(first.first_version(), second.first_version()));
      range.set_last_version(std::min(first.last_version(), second.last_version()));
      if (range.first_version() <= range.last_version()) {
        *stored.add_lost_versions() = range;
      }
    }
  }
  return stored;
}

// A repeated restore may have supplied lost versions. An append that skips their request IDs compares kOmissionsKey,
// so none succeeds after this update. Returns true.
Future<bool> update_lost_versions(Environment& environment, const BackupOmissions& restored) {
  return run_transaction(environment, {.on_success = {RangeOperation{kOmissionsKey}, PutOperation{kBarrierKey}}})
      .then([&environment, restored](const TransactionResult& read) {
        if (read.ranges.at(0).empty()) {
          return Future(true);
        }
        const KeyValue& stored = read.ranges.at(0).front();
        const std::string value =
            encode_record(intersect_lost_versions(decode_record<BackupOmissions>(stored.value), restored));
        if (value == stored.value) {
          return Future(true);
        }
        return run_transaction(environment, {.comparisons = {{kOmissionsKey, stored.mod_revision}},
                                             .on_success = {PutOperation{kOmissionsKey, value}}})
            .then([&environment, restored](const TransactionResult& write) {
              return write.succeeded ? Future(true) : update_lost_versions(environment, restored);
            });
      });
}

}  // namespace

Future<Checkpoint> read_checkpoint(Environment& environment) {
  Transaction transaction{.on_success = make_prefix_operations<RangeOperation>()};
  transaction.on_success.emplace_back(PutOperation{kBarrierKey});
  return run_transaction(environment, std::move(transaction)).then([](const TransactionResult& result) {
    Checkpoint checkpoint;
    for (const std::vector<KeyValue>& range : result.ranges) {
      for (const KeyValue& pair : range) {
        Checkpoint::Entry& entry = *checkpoint.add_entries();
        entry.set_key(pair.key);
        entry.set_value(pair.value);
      }
    }
    return checkpoint;
  });
}

Future<bool> restore_checkpoint(Environment& environment, const Checkpoint& checkpoint) {
  return std::make_shared<Restore>(environment, checkpoint)
      ->run_step({.on_success = {PutOperation{kBarrierKey}}})
      .then([&environment, omissions = checkpoint.omissions()](bool is_restored) {
        return is_restored ? update_lost_versions(environment, omissions) : Future(false);
      });
}

std::string compute_checkpoint_digest(Checkpoint checkpoint) {
  checkpoint.clear_omissions();
  return encode_hex(compute_digest(checkpoint.SerializeAsString()));
}

Future<bool> check_restorable(Environment& environment, const std::optional<std::string>& checkpoint_digest) {
  const Transaction transaction{.on_success = {RangeOperation{kRestoreKey}, RangeOperation{kTopologyLog.get_head_key()},
                                               PutOperation{kBarrierKey}}};
  return run_transaction(environment, transaction).then([checkpoint_digest](const TransactionResult& result) {
    const std::vector<KeyValue>& progress = result.ranges.at(0);
    return result.ranges.at(1).empty() ||
           (!progress.empty() && progress.front().value.substr(0, kHexDigestLength) == checkpoint_digest);
  });
}

CommitEntry get_commit_head(const Checkpoint& checkpoint) {
  return decode_entry<CommitRecord>(get_value(checkpoint, kCommitLog.get_head_key()), 0);
}

TopologyEntry get_topology_head(const Checkpoint& checkpoint) {
  return decode_entry<TopologyRecord>(get_value(checkpoint, kTopologyLog.get_head_key()), 0);
}

}  // namespace gridse::protocol
