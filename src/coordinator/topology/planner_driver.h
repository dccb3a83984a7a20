#pragma once

// The main thread's side of one model's TopologyPlanner. It passes the versions of the log to the planner, runs its
// tasks one at a time, and stores checkpoints of its states. The SwitchTable follows the log without waiting for a
// task.

#include "cluster/switch_table.h"
#include "coordinator/coordinator_context.h"
#include "records/model/topology_planner.h"

namespace gridse::protocol {

class PlannerDriver {
 public:
  struct Start {
    TopologyVersion model_version = 0;
    // `states` are those of `version`, which was recorded no later than `recorded_time_ms`.
    TopologyVersion version = 0;
    StateCheckpoint states;
    std::int64_t recorded_time_ms = 0;
  };

  // `checkpoint_interval` is the usual number of versions between checkpoints.
  PlannerDriver(CoordinatorContext& context, std::shared_ptr<TopologyPlanner> planner, const Start& start,
                std::size_t checkpoint_interval);

  // Starts to read later versions, or to make a checkpoint, unless a task is running.
  void advance_driver();

  // Throws InputError for an invalid change.
  grid::TopologyChange validate_update(std::string_view update_json) const {
    return planner_->validate_update(update_json);
  }
  [[nodiscard]] bool has_element(Id id) const { return planner_->has_element(id); }
  // While a task is running, only its methods that do not depend on the states may be called.
  [[nodiscard]] std::shared_ptr<const TopologyPlanner> get_planner() const { return planner_; }
  [[nodiscard]] const std::shared_ptr<const Directory>& get_directory() const { return planner_->get_directory(); }
  // It is that of get_read_version().
  [[nodiscard]] const SwitchTable& get_switch_table() const { return switch_table_; }
  [[nodiscard]] TopologyVersion get_read_version() const { return last_version_ + std::ssize(read_records_); }
  // Replaces the checkpoint of `record`, a new version of this model, if a later one is durable.
  void attach_checkpoint(TopologyRecord& record) const;

  // The planner has the changes after this version: the model's activation, or a later checkpoint.
  [[nodiscard]] TopologyVersion get_start_version() const { return start_version_; }
  // Whether the planner has reached `version`, and no task is running.
  [[nodiscard]] bool is_ready(TopologyVersion version) const { return !is_task_running_ && version <= last_version_; }
  // Runs task(TopologyPlanner&) on a compute thread. No other task may be running.
  template <typename Task, typename Completion>
  void run_planner_task(Task task, Completion completion) {
    is_task_running_ = true;
    run_task(
        context_.environment, [planner = planner_, task = std::move(task)] { return task(*planner); },
        [this, completion = std::move(completion)](auto&& result) {
          is_task_running_ = false;
          context_.trigger.schedule_run();
          completion(std::forward<decltype(result)>(result));
        });
  }
  // The driver must not be destroyed while this holds.
  [[nodiscard]] bool is_task_running() const { return is_task_running_; }
  // Returns the version that the last read has failed to return, if a restored backup lacked it.
  [[nodiscard]] std::optional<TopologyVersion> find_lost_version() const;

 private:
  void read_next_versions();
  // Returns the task that passes them to the planner.
  std::function<std::monostate(TopologyPlanner&)> take_read_versions();
  [[nodiscard]] bool is_checkpoint_due() const;
  // Also passes the read versions to the planner, because the SwitchTable has them.
  void store_checkpoint();

  CoordinatorContext& context_;
  CancellationScope scope_{context_.environment};
  std::shared_ptr<TopologyPlanner> planner_;
  TopologyVersion model_version_;
  TopologyVersion start_version_;
  // Of the planner, once the running task has finished.
  TopologyVersion last_version_;
  // They follow `last_version_`.
  std::vector<TopologyRecord> read_records_;
  std::size_t read_byte_count_ = 0;
  SwitchTable switch_table_;
  std::optional<TopologyVersion> unreadable_version_;
  bool is_task_running_ = false;
  bool is_reading_ = false;
  bool has_read_next_model_ = false;

  TopologyVersion checkpoint_interval_;
  // The newest that this driver has made durable.
  BlobReference checkpoint_;
  TopologyVersion checkpoint_version_ = 0;
  // The newest checkpoint that any coordinator is known to have started, and the size of the records since.
  TopologyVersion started_checkpoint_version_;
  std::size_t record_byte_count_ = 0;
  // Of the last checkpoint that this driver has loaded or made.
  std::size_t checkpoint_byte_count_;
};

// By model version.
using PlannerDrivers = std::map<TopologyVersion, PlannerDriver>;

}  // namespace gridse::protocol
