#pragma once

// Runs the examinations of one area and snapshot: each in the smallest scope that decides it, and all within a budget.

#include "alarms/scope.h"

namespace gridse::alarms {

// Runs a computation that owns all that it reads.
using TaskRunner = std::function<protocol::Future<bool>(std::function<bool()>)>;

// Applies a result, on the main thread.
using Conclusion = std::function<void()>;

struct Examination {
  std::int64_t earlier_id = 0;
  std::set<Id> node_ids;
  Reach reach = Reach::kAll;
  // Runs as a task. It returns null if it needs the next reach.
  std::function<Conclusion(const Scope&, Reach)> examine_scope;
  // One of the snapshots has expired, or a read has failed.
  std::function<void(bool has_expired)> handle_absence = [](bool) {};
};

// An examination that is not required waits while the earlier ones have exceeded the budget.
enum class Urgency : std::uint8_t { kRequired, kChanged, kRoutine };

class Examiner {
 public:
  // Starts some examinations. The result is the number of nodes in their scopes.
  using Job = std::function<protocol::Future<std::size_t>()>;

  // `debt` persists between the snapshots. With `has_successor`, only the required jobs run.
  Examiner(FeederLoader load_feeders, TaskRunner run_task, std::int64_t snapshot_id, bool has_successor,
           std::size_t& debt);

  void add_job(Urgency urgency, Job job) { jobs_.at(static_cast<std::size_t>(urgency)).push_back(std::move(job)); }
  // Runs as many of the added jobs as the limits allow, and drops the others.
  protocol::Future<std::vector<bool>> run_jobs();
  // The result is never an error.
  protocol::Future<std::size_t> run_examination(Examination examination);

 private:
  FeederLoader load_feeders_;
  TaskRunner run_task_;
  std::int64_t snapshot_id_;
  bool has_successor_;
  std::size_t& debt_;
  std::array<std::vector<Job>, 3> jobs_;
  int full_scope_count_ = 0;
};

}  // namespace gridse::alarms
