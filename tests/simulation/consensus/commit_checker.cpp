#include "simulation/consensus/commit_checker.h"

#include <algorithm>
#include <span>

#include "simulation/run_log.h"

namespace gridse::simulation {
namespace {

bool has_prefix(const RaftLog& log, std::span<const RaftEntry> prefix) {
  return std::ranges::mismatch(prefix, log).in1 == prefix.end();
}

// Returns whether the entry at `index` is new.
bool merge_commit(RaftLog& committed_log, const RaftLog& log, std::size_t index) {
  const std::span<const RaftEntry> prefix = std::span(log).first(index);
  const bool is_new = index > committed_log.size();
  check_property(is_new ? has_prefix(log, committed_log) : committed_log[index - 1] == prefix.back(), kDurability,
                 "the entries up to index {} of term {} differ from those committed earlier", index,
                 prefix.back().term);
  if (is_new) {
    committed_log.insert(committed_log.end(), prefix.begin() + std::ssize(committed_log), prefix.end());
  }
  return is_new;
}

}  // namespace

void CommitChecker::check_commit(const RaftStorage& storage, std::size_t index) {
  commit_count_ += merge_commit(logs_by_cluster_id_[storage.cluster_id], storage.log, index) && index > 1 ? 1 : 0;
  if (storage.get_term_at(index) != storage.term || dropped_elections_.contains({storage.cluster_id, storage.term})) {
    return;
  }
  if (lossy_fork_ids_.erase(storage.cluster_id) > 0) {
    committed_log_.clear();
    dropped_elections_ = elections_;
    std::erase_if(dropped_elections_, [&](const auto& election) { return election.first == storage.cluster_id; });
  }
  merge_commit(committed_log_, storage.log, index);
}

void CommitChecker::check_election(const RaftStorage& storage) {
  check_property(elections_.emplace(storage.cluster_id, storage.term).second, kSingleOutcome, "term {} has two leaders",
                 storage.term);
}

void CommitChecker::check_final_log(const RaftLog& log) const {
  for (const auto& entry : logs_by_cluster_id_) {
    const auto holds_entries = [&](const SavedLog& saved) { return has_prefix(saved.storage.log, entry.second); };
    check_property(has_prefix(log, entry.second) || std::ranges::any_of(saved_logs_, holds_entries), kDurability,
                   "no log holds the {} committed entries of cluster ID {}", entry.second.size(), entry.first);
  }
  for (const auto& [storage, is_reported] : saved_logs_) {
    check_property(is_reported != has_prefix(log, std::span(storage.log).first(storage.commit_index)), kDurability,
                   "the loss report of a saved log is {}", is_reported ? "false" : "missing");
  }
}

}  // namespace gridse::simulation
