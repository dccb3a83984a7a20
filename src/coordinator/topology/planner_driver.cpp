#include "coordinator/topology/planner_driver.h"

#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

// Checkpoints never expire and grow with the number of switched elements, so their share of the log is bounded.
constexpr std::size_t kRecordBytesPerCheckpointByte = 4;

}  // namespace

PlannerDriver::PlannerDriver(CoordinatorContext& context, std::shared_ptr<TopologyPlanner> planner, const Start& start,
                             std::size_t checkpoint_interval)
    : context_(context),
      planner_(std::move(planner)),
      model_version_(start.model_version),
      start_version_(start.version),
      last_version_(start.version),
      switch_table_(start.states, start.version, start.recorded_time_ms),
      checkpoint_interval_(static_cast<TopologyVersion>(checkpoint_interval)),
      started_checkpoint_version_(start.version),
      checkpoint_byte_count_(start.states.ByteSizeLong()) {
  run_planner_task(
      [start](TopologyPlanner& target) {
        target.set_first_version(start.version, start.states.update_json());
        return std::monostate();
      },
      [](std::monostate) {});
}

void PlannerDriver::advance_driver() {
  if (read_byte_count_ < kLogPageBytes && !is_reading_ && !has_read_next_model_ &&
      get_read_version() < context_.view.get_topology_version()) {
    read_next_versions();
  }
  if (is_task_running_) {
    return;
  }
  if (is_checkpoint_due()) {
    store_checkpoint();
  } else if (!read_records_.empty()) {
    run_planner_task(take_read_versions(), [](std::monostate) {});
  }
}

void PlannerDriver::attach_checkpoint(TopologyRecord& record) const {
  if (checkpoint_version_ > record.checkpoint_version()) {
    *record.mutable_checkpoint() = checkpoint_;
    record.set_checkpoint_version(checkpoint_version_);
  }
}

std::optional<TopologyVersion> PlannerDriver::find_lost_version() const {
  return unreadable_version_ && context_.omissions.find_last_lost_version(*unreadable_version_) ? unreadable_version_
                                                                                                : std::nullopt;
}

void PlannerDriver::read_next_versions() {
  is_reading_ = true;
  const auto keep_records = [this](std::vector<TopologyRecord> records) {
    is_reading_ = false;
    unreadable_version_ = records.empty() ? std::optional(get_read_version() + 1) : std::nullopt;
    context_.trigger.schedule_run(records.empty() ? kRetryDelay : Duration(0));
    const auto has_other_model = [this](const TopologyRecord& record) {
      return record.model_version() != model_version_;
    };
    has_read_next_model_ = std::erase_if(records, has_other_model) > 0;
    for (TopologyRecord& record : records) {
      switch_table_.apply_change(parse_logged_change(record));
      read_byte_count_ += record.ByteSizeLong();
      read_records_.push_back(std::move(record));
    }
  };
  const auto load_updates = [this, keep_records](std::vector<TopologyRecord> records) {
    context_.view.get_log_reader().load_updates(std::move(records), scope_.guard_callback(keep_records));
  };
  context_.view.read_versions(get_read_version() + 1, context_.view.get_topology_version(),
                              scope_.guard_callback(load_updates));
}

std::function<std::monostate(TopologyPlanner&)> PlannerDriver::take_read_versions() {
  read_byte_count_ = 0;
  std::vector<std::string> updates;
  for (TopologyRecord& record : std::exchange(read_records_, {})) {
    if (record.checkpoint_version() > started_checkpoint_version_) {
      started_checkpoint_version_ = record.checkpoint_version();
      record_byte_count_ = 0;
    }
    record_byte_count_ += record.ByteSizeLong();
    last_version_ = record.version();
    updates.push_back(std::move(*record.mutable_update_json()));
  }
  ClusterView& view = context_.view;
  const TopologyRecord* oldest =
      view.find_topology_record(view.get_decided_snapshot_id() + context_.cluster.period.count());
  const TopologyVersion first_version = oldest != nullptr ? oldest->version() : 0;
  return [updates = std::move(updates), first_version](TopologyPlanner& planner) {
    std::ranges::for_each(updates, std::bind_front(&TopologyPlanner::add_next_version, &planner));
    planner.discard_versions_before(first_version);
    return std::monostate();
  };
}

bool PlannerDriver::is_checkpoint_due() const {
  return (last_version_ - started_checkpoint_version_ >= checkpoint_interval_ || record_byte_count_ >= kLogPageBytes) &&
         record_byte_count_ >= kRecordBytesPerCheckpointByte * checkpoint_byte_count_;
}

void PlannerDriver::store_checkpoint() {
  auto add_versions = take_read_versions();
  started_checkpoint_version_ = last_version_;
  record_byte_count_ = 0;
  const auto store_blob = [this, version = last_version_](const Blob& blob) {
    checkpoint_byte_count_ = blob.content().size();
    context_.blobs.put_blobs({blob}, kModelTransferTimeout,
                             scope_.guard_callback([this, version, reference = blob.reference()](bool is_durable) {
                               if (is_durable && version > checkpoint_version_) {
                                 checkpoint_ = reference;
                                 checkpoint_version_ = version;
                               }
                             }));
  };
  run_planner_task(
      [add_versions = std::move(add_versions), states = switch_table_.encode_states(),
       stores = context_.store_monitor.select_stores(0)](TopologyPlanner& planner) {
        add_versions(planner);
        return planner.make_checkpoint(states, stores);
      },
      store_blob);
}

}  // namespace gridse::protocol
