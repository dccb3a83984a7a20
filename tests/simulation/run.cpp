#include "simulation/run.h"

#include <list>

#include "simulation/checks/history_checks.h"
#include "simulation/checks/log_checker.h"
#include "simulation/checks/twin_checks.h"
#include "simulation/faults/fault_injector.h"
#include "simulation/faults/store_outage.h"
#include "simulation/workload/frame_source.h"
#include "simulation/workload/membership_operator.h"
#include "simulation/workload/readers.h"
#include "simulation/workload/switch_operator.h"

namespace gridse::simulation {
namespace {

constexpr Duration kRepairTimeout{30'000};
constexpr Duration kRepairPollInterval{500};
constexpr Duration kReadTimeout{1500};
// Detects a livelock.
constexpr std::uint64_t kEventLimit = 2'000'000;

class Run {
 public:
  explicit Run(Context& context) : context_(context) {}

  void run_phases() {
    context_.log.add_line("{}", scenario_.format_parameters());
    run_until_time(scenario_.start_time_ms);
    start_all_nodes();
    run_workload();
    check_availability(context_, history_);
    check_topology_changes(history_);
    wait_for_membership_changes();
    wait_for_repair();
    check_twins(context_);
    read_back_outcomes();
  }

 private:
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    const auto check_event = [&] {
      check_property(++event_count_ < kEventLimit, kNoInternalError, "the run exceeds {} events", kEventLimit);
      log_checker_.check_new_records();
      return condition();
    };
    return context_.simulation.run_until(check_event, timeout);
  }

  void run_until_time(std::int64_t time_ms) {
    run_until([] { return false; }, Duration(time_ms - context_.get_time_ms()));
  }

  void start_all_nodes() {
    for (const std::string& name : scenario_.get_all_nodes()) {
      context_.start_node(name);
    }
  }

  void run_workload() {
    fault_injector_.schedule_faults();
    frame_source_.schedule_frames();
    switch_operator_.schedule_changes();
    membership_operator_.schedule_changes();
    polling_reader_.start_polling();
    for (const std::string& gateway : context_.gateways) {
      subscribers_.emplace_back(context_, history_, response_checker_, gateway);
    }
    subscribers_.emplace_back(context_, history_, response_checker_, std::nullopt);
    std::ranges::for_each(subscribers_, &Subscriber::maintain_connection);
    // Events have no gaps, so the other subscribers wait at the first estimate that only the failed store holds.
    schedule_store_outage(context_, history_, context_.random.split_stream(), [this] {
      subscribers_
          .emplace_back(context_, history_, response_checker_, context_.gateways.front(),
                        scenario_.recovery_time_ms - 1)
          .maintain_connection();
    });
    run_until_time(scenario_.last_snapshot_id + scenario_.cluster.cutoffs.commit.count());
  }

  void wait_for_membership_changes() {
    check_property(run_until([this] { return membership_operator_.is_finished(); }, kRepairTimeout), kRecovery,
                   "a node is still joining or draining {} ms after the workload", kRepairTimeout.count());
  }

  void wait_for_repair() {
    while (const auto missing_copy = log_checker_.get_acknowledged_blobs().find_missing_copy()) {
      check_property(context_.get_time_ms() < scenario_.fault_end_ms + kRepairTimeout.count(), kRecovery,
                     "{} is not restored {} ms after the last fault", *missing_copy, kRepairTimeout.count());
      run_until_time(context_.get_time_ms() + kRepairPollInterval.count());
    }
  }

  // Kills and restarts every node, so that no cache can answer, and destroys the disks of a tolerated set of machines.
  void read_back_outcomes() {
    context_.log.add_line("all nodes restart");
    if (context_.cluster.disks.size() > 1) {
      NodeSet stores;
      while (stores.empty()) {
        stores = scenario_.get_machine_nodes(scenario_.draw_tolerated_machines(context_.random));
        std::erase_if(stores, [this](const std::string& name) { return !context_.cluster.disks.contains(name); });
      }
      for (const std::string& store : stores) {
        context_.destroyed_disks[store].push_back(std::exchange(*context_.cluster.disks.at(store), {}));
      }
    }
    start_all_nodes();
    for (const auto& [snapshot_id, outcome] : history_.outcomes) {
      unread_ids_.insert(snapshot_id);
      polling_reader_.read_outcome(snapshot_id, [this, snapshot_id] { unread_ids_.erase(snapshot_id); });
    }
    run_until([this] { return unread_ids_.empty(); }, kReadTimeout);
    check_property(unread_ids_.empty(), kDurability, "snapshots {} are unreadable after a restart of all nodes",
                   fmt::join(unread_ids_, ", "));
  }

  Context& context_;
  const Scenario& scenario_ = context_.scenario;
  History history_;
  LogChecker log_checker_{context_, history_};
  ResponseChecker response_checker_{history_};
  FaultInjector fault_injector_{context_};
  FrameSource frame_source_{context_, history_};
  SwitchOperator switch_operator_{context_, history_};
  MembershipOperator membership_operator_{context_};
  PollingReader polling_reader_{context_, history_, response_checker_};
  std::list<Subscriber> subscribers_;
  std::set<SnapshotId> unread_ids_;
  std::uint64_t event_count_ = 0;
};

}  // namespace

std::string_view get_seed_mode(std::uint64_t seed) {
  return get_mode_name(draw_scenario(Random(seed).split_stream()).fault_mode);
}

RunResult run_seed(std::uint64_t seed, bool traces_messages, bool has_many_areas) {
  Context context(seed, traces_messages, has_many_areas ? draw_area_scenario : draw_scenario);
  context.log.increment_counter(fmt::format("mode: {}", get_mode_name(context.scenario.fault_mode)));
  context.log.increment_counter("cluster: with sites", context.scenario.has_sites());
  context.log.increment_counter("cluster: tolerates two failures", context.scenario.cluster.tolerated_failures == 2);
  std::optional<Violation> violation;
  try {
    Run(context).run_phases();
  } catch (const Violation& error) {
    violation = error;
  } catch (const std::exception& error) {
    violation.emplace(kNoInternalError, fmt::format("uncaught exception: {}", error.what()));
  }
  if (violation) {
    context.log.add_line("violation of {}", violation->what());
    context.log.increment_counter(fmt::format("violation: {}", violation->property));
  }
  return {violation, context.log.get_trace(), context.log.get_counters()};
}

}  // namespace gridse::simulation
