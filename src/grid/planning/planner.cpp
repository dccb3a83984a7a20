#include "grid/planning/planner.h"

#include <algorithm>

#include "common/parallel_for.h"
#include "grid/planning/feeder_builder.h"

namespace gridse::grid {
namespace {

template <typename Value>
void share_if_equal(std::shared_ptr<const Value>& current, const std::shared_ptr<const Value>& previous) {
  if (*current == *previous) {
    current = previous;
  }
}

}  // namespace

Planner::Planner(const Network& loaded, const PlannerOptions& options, unsigned thread_count,
                 const std::map<Id, Index>& substation_areas) {
  NetworkGraph graph(loaded);
  BaseLayout layout = draw_base_layout(loaded, graph, options.target_zone_size);
  layout.assign_areas(substation_areas);
  topology_ = std::make_unique<Topology>(std::move(graph), std::move(layout));
  rebuild_feeders(topology_->feeders.list_feeder_ids(), thread_count);
}

Planner::Planner(Planner&&) noexcept = default;
Planner& Planner::operator=(Planner&&) noexcept = default;
Planner::~Planner() = default;

const NetworkPlan& Planner::get_plan() const { return plan_; }

NetworkPlan Planner::replan_network(const Network& current) {
  std::vector<Index> touched;
  topology_->graph.copy_states(current, touched);
  rebuild_feeders(topology_->update_feeders(touched), 1);
  return plan_;
}

// `feeder_ids` is ascending. A rebuilt feeder shares whatever is equal with the previous plan.
void Planner::rebuild_feeders(std::span<const Id> feeder_ids, unsigned thread_count) {
  std::vector<PlannedFeeder> feeders = plan_.feeders;
  std::erase_if(feeders,
                [&](const PlannedFeeder& feeder) { return std::ranges::binary_search(feeder_ids, feeder.id); });
  std::vector<std::optional<PlannedFeeder>> rebuilt_feeders(feeder_ids.size());
  visit_in_parallel(feeder_ids.size(), thread_count,
                    [&](std::size_t index) { rebuilt_feeders[index] = build_feeder(*topology_, feeder_ids[index]); });
  for (std::optional<PlannedFeeder>& feeder : rebuilt_feeders) {
    if (feeder) {
      if (const std::optional<Index> index = plan_.find_feeder(feeder->id)) {
        share_if_equal(feeder->plan, plan_.feeders[*index].plan);
        share_if_equal(feeder->sensor_indices, plan_.feeders[*index].sensor_indices);
      }
      feeders.push_back(*std::move(feeder));
    }
  }
  std::ranges::sort(feeders, {}, &PlannedFeeder::id);
  plan_.feeders = std::move(feeders);
}

}  // namespace gridse::grid
