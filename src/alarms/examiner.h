#pragma once

// Runs the examinations of one area and snapshot: each in the smallest scope that decides it, and all within a budget.

#include "alarms/deadline.h"
#include "alarms/scope.h"

namespace gridse::alarms {

// What the examinations of an area pass from one snapshot to the next. Losing it only repeats some of them.
struct ExaminationLoad {
  // The nodes examined beyond the budget, by call of run_jobs and by Urgency. So no purpose can starve another.
  std::map<std::pair<int, std::size_t>, std::size_t> debts;
  // Those of an earlier snapshot have missed their deadline, and are still running.
  bool is_stalled = false;
};

struct ExaminerContext {
  FeederLoader load_feeders;
  // Runs a computation that owns all that it reads.
  std::function<protocol::Future<bool>(std::function<bool()>)> run_task;
  // Once it has passed, the evaluation continues without the examinations.
  Deadline deadline;
  // A later estimate is waiting, so only the required jobs run.
  bool has_successor = false;
};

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
  // Of what `examine_scope` needs besides the scope.
  protocol::Future<bool> load{true};
};

// An examination that is not required waits while the earlier ones have exceeded the budget.
enum class Urgency : std::uint8_t { kRequired, kChanged, kRoutine };

class Examiner {
 public:
  // Starts some examinations. The result is the number of nodes in their scopes.
  using Job = std::function<protocol::Future<std::size_t>()>;

  Examiner(const ExaminerContext& context, std::int64_t snapshot_id, ExaminationLoad& load)
      : context_(context), snapshot_id_(snapshot_id), load_(load) {}

  void add_job(Urgency urgency, Job job) { jobs_.at(static_cast<std::size_t>(urgency)).push_back(std::move(job)); }
  // Runs as many of the added jobs as the limits allow, and drops the others. It keeps `owner` until they have ended,
  // which may be after the result. Their conclusions are then dropped.
  protocol::Future<bool> run_jobs(const std::shared_ptr<void>& owner);
  // The result is never an error.
  protocol::Future<std::size_t> run_examination(Examination examination);

 private:
  const ExaminerContext& context_;
  std::int64_t snapshot_id_;
  ExaminationLoad& load_;
  std::array<std::vector<Job>, 3> jobs_;
  int run_count_ = 0;
  int full_scope_count_ = 0;
};

}  // namespace gridse::alarms
