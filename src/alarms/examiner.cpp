#include "alarms/examiner.h"

#include <spdlog/spdlog.h>

namespace gridse::alarms {
namespace {

using protocol::Future;

struct Budget {
  std::size_t job_limit = 0;
  // The average size of the jobs' scopes per snapshot. They may exceed it by that of kBurstSnapshotCount.
  std::size_t node_count = 0;
};

// By Urgency, for one call of run_jobs.
constexpr std::array<Budget, 3> kBudgets{{{256, UINT32_MAX}, {4, 200}, {4, 50}}};
constexpr std::size_t kBurstSnapshotCount = 25;
constexpr int kFullScopeLimit = 64;
// A job queues a task for each feeder of its scope. If all ran at once, they could overflow the task queue or all miss
// the deadline, in every snapshot.
constexpr std::size_t kConcurrentJobLimit = 8;

}  // namespace

Future<bool> Examiner::run_jobs(const std::shared_ptr<void>& owner) {
  constexpr std::uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  // The jobs take turns between the snapshots.
  const std::uint64_t offset = (static_cast<std::uint64_t>(snapshot_id_) * kFibonacciMultiplier) >> 32U;
  full_scope_count_ = 0;
  ++run_count_;
  // Each is a sequence of jobs.
  std::vector<Future<bool>> runs(kConcurrentJobLimit, Future(true));
  std::size_t job_count = 0;
  for (std::size_t urgency = 0; const std::vector<Job>& jobs : std::exchange(jobs_, {})) {
    const Budget& budget = kBudgets.at(urgency);
    std::size_t& debt = load_.debts[{run_count_, urgency}];
    debt -= std::min(debt, budget.node_count);
    const bool is_admitted = (urgency++ == 0 || !context_.has_successor) && !load_.is_stalled &&
                             !context_.deadline.has_passed() && debt < kBurstSnapshotCount * budget.node_count;
    for (std::size_t index = 0; is_admitted && index < std::min(jobs.size(), budget.job_limit); ++index) {
      const auto start_job = [this, job = jobs[(offset + index) % jobs.size()]](bool) {
        return context_.deadline.has_passed() ? Future<std::size_t>(0) : job();
      };
      Future<bool>& run = runs[job_count++ % runs.size()];
      run = run.then(start_job).then([&debt](std::size_t node_count) {
        debt += node_count;
        return true;
      });
    }
  }
  const Future<bool> completion;
  join_futures(runs).on_ready([this, owner, completion](const auto&) {
    load_.is_stalled &= !completion.is_ready();
    completion.set_result(true);
  });
  context_.deadline.on_expiry([&load = load_, completion] {
    load.is_stalled |= !completion.is_ready();
    completion.set_result(false);
  });
  return completion;
}

Future<std::size_t> Examiner::run_examination(Examination examination) {
  if (examination.node_ids.empty() || (examination.reach == Reach::kAll && ++full_scope_count_ > kFullScopeLimit)) {
    return Future<std::size_t>(0);
  }
  const auto conclusion = std::make_shared<Conclusion>();
  const auto examine_loaded = [=, this](const Scope& scope) {
    if (scope.earlier.empty() || scope.later.empty()) {
      *conclusion = std::bind_front(examination.handle_absence, true);
      return Future<std::size_t>(0);
    }
    return context_
        .run_task([=] {
          const Scope paired{calibration::adopt_replacement_ids(scope.earlier, scope.later), scope.later};
          return static_cast<bool>(*conclusion = examination.examine_scope(paired, examination.reach));
        })
        .then([node_count = count_nodes(scope.later)](bool) { return node_count; });
  };
  const Future<std::size_t> total;
  examination.load
      .then([=, this](bool) {
        return load_scope(context_.load_feeders, examination.earlier_id, snapshot_id_, examination.node_ids,
                          examination.reach);
      })
      .then(examine_loaded)
      .then([=, this](std::size_t node_count) mutable {
        if (context_.deadline.has_passed()) {
          return Future(node_count);
        }
        if (*conclusion) {
          (*conclusion)();
          return Future(node_count);
        }
        examination.reach = examination.reach == Reach::kOwners ? Reach::kNeighbors : Reach::kAll;
        return run_examination(examination).then(std::bind_front(std::plus<std::size_t>(), node_count));
      })
      .on_ready([=, this](const Future<std::size_t>& run) {
        try {
          total.set_result(run.get_value());
        } catch (const std::exception& error) {
          spdlog::debug("the examination of an alarm is postponed: {}", error.what());
          if (!context_.deadline.has_passed()) {
            examination.handle_absence(false);
          }
          total.set_result(0);
        }
      });
  return total;
}

}  // namespace gridse::alarms
