#include "alarms/examiner.h"

#include <spdlog/spdlog.h>

namespace gridse::alarms {
namespace {

using protocol::Future;

// The average size of the scopes that one snapshot adds for the jobs that are not required, in nodes.
constexpr std::size_t kNodeBudget = 200;
// Both are by Urgency, for one call of run_jobs.
constexpr std::array<std::size_t, 3> kJobLimits{256, 4, 4};
constexpr std::array<std::size_t, 3> kDebtLimits{SIZE_MAX, 100 * kNodeBudget, 5 * kNodeBudget};
constexpr int kFullScopeLimit = 64;

}  // namespace

Examiner::Examiner(FeederLoader load_feeders, TaskRunner run_task, std::int64_t snapshot_id, bool has_successor,
                   std::size_t& debt)
    : load_feeders_(std::move(load_feeders)),
      run_task_(std::move(run_task)),
      snapshot_id_(snapshot_id),
      has_successor_(has_successor),
      debt_(debt) {
  debt_ -= std::min(debt_, kNodeBudget);
}

Future<std::vector<bool>> Examiner::run_jobs() {
  constexpr std::uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  // The jobs take turns between the snapshots.
  const std::uint64_t offset = (static_cast<std::uint64_t>(snapshot_id_) * kFibonacciMultiplier) >> 32U;
  full_scope_count_ = 0;
  std::vector<Future<bool>> runs;
  for (std::size_t urgency = 0; const std::vector<Job>& jobs : std::exchange(jobs_, {})) {
    const bool is_admitted = urgency == 0 || (!has_successor_ && debt_ < kDebtLimits.at(urgency));
    for (std::size_t index = 0; is_admitted && index < std::min(jobs.size(), kJobLimits.at(urgency)); ++index) {
      runs.push_back(jobs[(offset + index) % jobs.size()]().then([this, urgency](std::size_t node_count) {
        debt_ += urgency == 0 ? 0 : node_count;
        return true;
      }));
    }
    ++urgency;
  }
  return join_futures(runs);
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
    return run_task_(
               [=] { return static_cast<bool>(*conclusion = examination.examine_scope(scope, examination.reach)); })
        .then([node_count = count_nodes(scope.later)](bool) { return node_count; });
  };
  const Future<std::size_t> total;
  load_scope(load_feeders_, examination.earlier_id, snapshot_id_, examination.node_ids, examination.reach)
      .then(examine_loaded)
      .then([=, this](std::size_t node_count) mutable {
        if (*conclusion) {
          (*conclusion)();
          return Future(node_count);
        }
        examination.reach = examination.reach == Reach::kOwners ? Reach::kNeighbors : Reach::kAll;
        return run_examination(examination).then(std::bind_front(std::plus<std::size_t>(), node_count));
      })
      .on_ready([=](const Future<std::size_t>& run) {
        try {
          total.set_result(run.get_value());
        } catch (const std::exception& error) {
          spdlog::debug("the examination of an alarm is postponed: {}", error.what());
          examination.handle_absence(false);
          total.set_result(0);
        }
      });
  return total;
}

}  // namespace gridse::alarms
