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
  // The fork `cluster_id` relies on a faulty disk. It may drop entries, but not silently.
  void allow_loss(std::uint64_t cluster_id) { lossy_fork_ids_.insert(cluster_id); }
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
  // Those before the last loss. Such a leader may yet commit a dropped entry, on delayed acknowledgements.
  std::set<std::pair<std::uint64_t, std::uint64_t>> dropped_elections_;
  std::vector<SavedLog> saved_logs_;
  std::size_t commit_count_ = 0;
  std::set<std::uint64_t> lossy_fork_ids_;  // Until their first commit.
};

}  // namespace gridse::simulation
