#include "coordinator/topology/layout_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "cluster/timeouts.h"
#include "common/invariant.h"

namespace gridse::protocol {
namespace {

constexpr TopologyVersion kVersionCountOfLongestWait = 64;

// The order of PlannedLayouts.entries.
std::pair<TopologyVersion, SnapshotId> get_sort_key(const PlannedLayout& planned) {
  return {planned.version(), get_expiry_id(planned.layout())};
}

// Searches the parts of `layout` that are cached. If another part is unavailable, its load reports that.
bool refers_to_any(LayoutCache& cache, const BlobReference& layout, const UnavailableBlobs& blobs) {
  std::set<std::pair<SnapshotId, std::string_view>> addresses;
  for (const BlobReference& blob : blobs.references()) {
    addresses.emplace(blob.snapshot_id(), blob.digest());
  }
  const auto is_match = [&](const BlobReference& blob) {
    return addresses.contains({blob.snapshot_id(), blob.digest()});
  };
  const auto has_matching_member = [&](const FeederContents& contents) {
    return std::ranges::any_of(contents.members(), is_match, &FeederContents::Member::plan);
  };
  const std::shared_ptr<const LayoutIndex> index = cache.find_index(layout);
  for (int area_index = 0; index && area_index < index->areas_size(); ++area_index) {
    const std::shared_ptr<const Layout> area = cache.find_area(*index, area_index);
    if (is_match(index->areas(area_index).layout()) ||
        (area && (std::ranges::any_of(area->feeders(), is_match, &FeederLayout::plan) ||
                  std::ranges::any_of(area->contents(), has_matching_member)))) {
      return true;
    }
  }
  return is_match(layout);
}

}  // namespace

void LayoutPublisher::advance_publisher(const TopologyRecord& topology_head, const CommitRecord& commit_head) {
  advance_build();
  if (is_step_in_flight_ || builder_) {
    return;
  }
  ClusterView& view = context_.view;
  const SnapshotId undecided_id = commit_head.snapshot_id() + context_.cluster.period.count();
  for (const TopologyRecord* record : view.find_topology_records(undecided_id, kNoExpiry)) {
    const PlannedLayout listed = select_layout(view.get_planned_layouts(), *record);
    // Only frames and publications cause a renewal. Without them nothing expires, so an idle cluster would grow.
    const SnapshotId renewal_id = record->version() == topology_head.version()
                                      ? commit_head.last_publication().snapshot_id() + (renewal_interval_.count() / 2)
                                      : 0;
    const bool is_due = listed.version() == record->version()
                            ? get_expiry_id(listed.layout()) < std::max(view.get_requested_snapshot_id(), renewal_id)
                            : check_planning_due(*record, listed.version(), topology_head);
    if (is_due && planners_.contains(record->model_version())) {
      advance_layout(*record,
                     std::max({undecided_id, record->effective_snapshot_id(), view.get_requested_snapshot_id()}));
      return;
    }
  }
}

void LayoutPublisher::withdraw_layouts_with(const UnavailableBlobs& unavailable) {
  const auto is_affected = [&](const PlannedLayout& planned) {
    return planned.has_layout() && refers_to_any(context_.view.get_layouts(), planned.layout(), unavailable);
  };
  const bool is_listed = std::ranges::any_of(context_.view.get_planned_layouts().entries(), is_affected);
  if (is_step_in_flight_ || (!is_listed && !is_affected(stored_layout_))) {
    return;
  }
  stored_layout_.Clear();
  builder_.reset();
  context_.trigger.schedule_run();
  if (is_listed) {
    spdlog::warn("no reachable store has {} blobs of the current layouts; planning them again",
                 unavailable.references_size());
    write_list({}, nullptr);
  }
}

// A version is planned shortly before its snapshot, so that the other nodes can load it. The more versions it has
// superseded, the more likely it is to be superseded too, and the longer it waits for that. A change after the freeze
// cutoff ends the wait, and the margin beyond that cutoff is for an append in flight.
//
// The first layout for a snapshot may start once the previous snapshot is past its commit cutoff, because a burst takes
// longer than that margin. A second one then has only the later changes to plan.
bool LayoutPublisher::check_planning_due(const TopologyRecord& record, TopologyVersion listed_version,
                                         const TopologyRecord& head) {
  const SnapshotId snapshot_id = record.effective_snapshot_id();
  const std::int64_t freeze_ms = context_.cluster.cutoffs.get_freeze_cutoff().count();
  const std::int64_t margin_ms = freeze_ms / 4;
  const std::int64_t superseded_count =
      std::min(record.version() - get_first_version_of_snapshot(record), kVersionCountOfLongestWait);
  const std::int64_t wait_end_ms =
      head.effective_snapshot_id() > snapshot_id
          ? 0
          : record.recorded_time_ms() + (freeze_ms * superseded_count / kVersionCountOfLongestWait);
  const std::int64_t idle_ms = (context_.cluster.period - context_.cluster.cutoffs.commit).count();
  const std::int64_t lead_ms =
      listed_version < get_first_version_of_snapshot(record) ? std::max(idle_ms, margin_ms) : margin_ms;
  return context_.check_time_reached(
      std::clamp(wait_end_ms, snapshot_id - lead_ms, snapshot_id + freeze_ms + margin_ms));
}

void LayoutPublisher::advance_layout(const TopologyRecord& record, SnapshotId snapshot_id) {
  PlannedLayout base = select_layout(context_.view.get_planned_layouts(), record);
  const auto listed_key = get_sort_key(base);
  // With an equal key, some areas of the stored layout may be renewed already.
  if (stored_layout_.version() <= record.version() && get_sort_key(stored_layout_) >= listed_key) {
    base = stored_layout_;
  }
  if (get_sort_key(base) > listed_key && get_sort_key(base) >= std::pair(record.version(), snapshot_id)) {
    list_layout(base);
    return;
  }
  PlannerDriver& driver = planners_.at(record.model_version());
  const std::shared_ptr<const NetworkLayout> layout = context_.view.get_layouts().find_network_layout(base.layout());
  if (!layout || !driver.is_ready(record.version())) {
    return;
  }
  const std::int64_t interval_ms = renewal_interval_.count();
  LayoutBuilder::Target target{
      .model = record.model(),
      .snapshot_id = snapshot_id,
      .is_renewal = base.version() == record.version(),
      .options = {.stores = context_.stores,
                  .expiry_id = (((snapshot_id / interval_ms) + 2) * interval_ms) - context_.cluster.period.count(),
                  .unwritable_stores = context_.store_monitor.get_unwritable_stores()}};
  built_version_ = record.version();
  built_model_version_ = record.model_version();
  build_deadline_ = context_.environment.get_monotonic_time() + kModelTransferTimeout;
  is_step_in_flight_ = true;
  driver.run_planner_task(
      [version = record.version()](TopologyPlanner& planner) { return planner.list_area_states(version); },
      [this, layout, target = std::move(target)](std::vector<std::string> states) {
        is_step_in_flight_ = false;
        if (!states.empty()) {
          LayoutBuilder::Target complete_target = target;
          complete_target.states = std::move(states);
          builder_.emplace(context_, layout, std::move(complete_target));
          advance_build();
        }
      });
}

// If the unwritable stores change, the next step plans the version again, for other stores.
void LayoutPublisher::advance_build() {
  if (!builder_) {
    return;
  }
  if (const std::optional<BlobReference> layout = builder_->advance_builder()) {
    stored_layout_.set_version(built_version_);
    *stored_layout_.mutable_layout() = *layout;
    builder_.reset();
  } else if (builder_->get_options().unwritable_stores != context_.store_monitor.get_unwritable_stores() ||
             !planners_.contains(built_model_version_) || context_.environment.get_monotonic_time() > build_deadline_) {
    builder_.reset();
  }
}

void LayoutPublisher::list_layout(const PlannedLayout& planned) {
  ClusterView& view = context_.view;
  check_invariant(planned.version() <= view.get_topology_version(), "version {} is planned, but the newest is {}",
                  planned.version(), view.get_topology_version());
  PlannedLayouts layouts = view.get_planned_layouts();
  auto& entries = *layouts.mutable_entries();
  *entries.Add() = planned;
  std::ranges::sort(entries, {}, get_sort_key);
  const SnapshotId undecided_id = view.get_decided_snapshot_id() + context_.cluster.period.count();
  if (const TopologyRecord* oldest = view.find_topology_record(undecided_id)) {
    const auto first_key = get_sort_key(select_layout(layouts, *oldest, undecided_id));
    entries.erase(entries.begin(), std::ranges::lower_bound(entries, first_key, {}, get_sort_key));
  }
  write_list(std::move(layouts), context_.blobs.find_cached_blob(planned.layout()));
}

void LayoutPublisher::write_list(PlannedLayouts layouts, const std::string* root_blob) {
  Envelope message;
  RecordNotice& notice = *message.mutable_layout_notice();
  notice.set_record(encode_record(std::move(layouts)));
  if (root_blob != nullptr) {
    notice.set_root_blob(*root_blob);
  }
  // The loser of a race notifies too, because the winner may have failed before it could.
  const auto announce_layouts = [this, message](const std::optional<TransactionResult>& result) mutable {
    if (result) {
      message.mutable_layout_notice()->set_revision(result->revision);
      if (!result->succeeded) {
        message.mutable_layout_notice()->set_record(result->ranges.at(0).at(0).value);
        message.mutable_layout_notice()->set_revision(result->ranges.at(0).at(0).mod_revision);
      }
      context_.broadcast_notice(message);
      context_.view.apply_notice(message);
    }
    finish_step(result ? Duration(0) : kRetryDelay);
  };
  is_step_in_flight_ = true;
  context_.environment.run_transaction({.comparisons = {{kLayoutsKey, context_.view.get_layout_revision()}},
                                        .on_success = {PutOperation{kLayoutsKey, notice.record()}},
                                        .on_failure = {RangeOperation{kLayoutsKey}}},
                                       announce_layouts);
}

void LayoutPublisher::finish_step(Duration delay) {
  is_step_in_flight_ = false;
  context_.trigger.schedule_run(delay);
}

}  // namespace gridse::protocol
