#pragma once

// Has the areas plan the versions that undecided snapshots use, and lists their layouts in etcd. Every coordinator
// does this; the first layout of a version stands while its blobs are available.
//
// New plans expire with a snapshot that is one to two renewal intervals ahead, and no later snapshot may use them.
// Those that are still in use half an interval before that are stored again (journal/switching-storms.md).

#include "coordinator/topology/layout_builder.h"
#include "coordinator/topology/planner_driver.h"

namespace gridse::protocol {

class LayoutPublisher {
 public:
  LayoutPublisher(CoordinatorContext& context, PlannerDrivers& planners, Duration renewal_interval)
      : context_(context), planners_(planners), renewal_interval_(renewal_interval) {}

  // Starts the next step unless one is in flight.
  void advance_publisher(const TopologyRecord& topology_head, const CommitRecord& commit_head);
  void add_reply(const PlanReply& reply) {
    if (builder_) {
      builder_->add_reply(reply);
    }
  }
  // If a known layout has one of these blobs, removes all from the list, so that their versions are planned again from
  // the base layout. The nodes that need the blobs repeat their reports, so this need not succeed.
  void withdraw_layouts_with(const UnavailableBlobs& unavailable);

 private:
  bool check_planning_due(const TopologyRecord& record, TopologyVersion listed_version, const TopologyRecord& head);
  // Takes one step toward a layout of `record` that lasts until `snapshot_id`, and longer than any listed one.
  void advance_layout(const TopologyRecord& record, SnapshotId snapshot_id);
  void advance_build();
  void list_layout(const PlannedLayout& planned);
  // `root_blob` is the LayoutIndex that other nodes will need first, or nullptr.
  void write_list(PlannedLayouts layouts, const std::string* root_blob);
  void finish_step(Duration delay);

  CoordinatorContext& context_;
  PlannerDrivers& planners_;
  Duration renewal_interval_;
  // The last layout that this coordinator has made durable. It may not be listed.
  PlannedLayout stored_layout_;
  bool is_step_in_flight_ = false;
  // The build in progress, its versions, and the monotonic time at which it is abandoned.
  std::optional<LayoutBuilder> builder_;
  TopologyVersion built_version_ = 0;
  TopologyVersion built_model_version_ = 0;
  Duration build_deadline_{0};
};

}  // namespace gridse::protocol
