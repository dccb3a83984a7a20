#pragma once

// Checks that no entry that any member has committed is ever changed or lost. Methods throw Violation.

#include <map>
#include <vector>

#include "simulation/consensus/raft_model.h"

namespace gridse::simulation {

class CommitChecker {
 public:
  void check_commit(const RaftStorage& storage, std::size_t index);
  void check_election(const RaftStorage& storage);
  // A forced recovery has relied on a faulty disk. Entries may now be lost, but only at a fork, and not silently.
  void allow_loss() { is_loss_allowed_ = true; }
  // A member has kept `storage` for the operator, and has reported a loss if `is_reported`.
  void add_saved_log(const RaftStorage& storage, bool is_reported) { saved_logs_.push_back({storage, is_reported}); }
  void check_final_log(const RaftLog& log) const;

  // Without the entry that each member is created with.
  [[nodiscard]] std::size_t get_commit_count() const { return commit_count_; }

 private:
  struct SavedLog {
    RaftStorage storage;
    bool is_reported = false;
  };

  RaftLog committed_log_;
  std::map<std::uint64_t, RaftLog> logs_by_cluster_id_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> elections_;  // Cluster ID and term.
  std::vector<SavedLog> saved_logs_;
  std::size_t commit_count_ = 0;
  bool is_loss_allowed_ = false;
};

}  // namespace gridse::simulation
