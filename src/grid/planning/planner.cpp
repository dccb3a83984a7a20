#include "grid/planning/planner.h"

#include <algorithm>
#include <functional>

#include "common/input_error.h"
#include "grid/planning/feeder_builder.h"

namespace gridse::grid {
namespace {

template <typename Value>
void share_if_equal(std::shared_ptr<const Value>& current, const std::shared_ptr<const Value>& previous) {
  if (*current == *previous) {
    current = previous;
  }
}

// Calls visit(sensor index, location) for each sensor of `feeders`.
template <typename Visitor>
void visit_sensors(std::span<const PlannedFeeder> feeders, Visitor visit) {
  for (const PlannedFeeder& feeder : feeders) {
    for (Index offset = 0; const Index sensor : *feeder.sensor_indices) {
      visit(sensor, SensorLocation{feeder.id, offset++});
    }
  }
}

}  // namespace

class Planner::State {
 public:
  State(const Network& loaded, const PlannerOptions& options) : topology_(loaded, options.target_zone_size) {
    std::vector<Index> vertices(topology_.graph.get_vertex_count());
    std::iota(vertices.begin(), vertices.end(), 0U);
    plan_.feeders = build_feeders(loaded, topology_.apply_changes(vertices));
    std::vector<SensorLocation> locations(loaded.sensors.size());
    visit_sensors(plan_.feeders, [&](Index sensor, SensorLocation location) { locations[sensor] = location; });
    plan_.sensor_locations = SensorLocations(std::move(locations));
  }

  [[nodiscard]] const NetworkPlan& get_plan() const { return plan_; }
  NetworkGraph& get_graph() { return topology_.graph; }

  // Rebuilds the feeders that the refresh of the graph at the vertices `touched` affects.
  const NetworkPlan& update_plan(const Network& network, std::span<const Index> touched) {
    const VerticesByFeeder dirty_feeders = topology_.apply_changes(touched);
    const std::vector<PlannedFeeder> rebuilt = build_feeders(network, dirty_feeders);
    visit_sensors(rebuilt, std::bind_front(&SensorLocations::set_location, &plan_.sensor_locations));
    std::erase_if(plan_.feeders, [&](const PlannedFeeder& feeder) { return dirty_feeders.contains(feeder.id); });
    std::vector<PlannedFeeder> feeders(plan_.feeders.size() + rebuilt.size());
    std::ranges::merge(plan_.feeders, rebuilt, feeders.begin(), {}, &PlannedFeeder::id, &PlannedFeeder::id);
    plan_.feeders = std::move(feeders);
    return plan_;
  }

 private:
  // Returns the feeders that have buses, ascending by ID. They share whatever is equal with the previous plan.
  [[nodiscard]] std::vector<PlannedFeeder> build_feeders(const Network& network,
                                                         const VerticesByFeeder& buses_by_feeder) const {
    std::vector<PlannedFeeder> feeders;
    for (const auto& [feeder_id, buses] : buses_by_feeder) {
      if (buses.empty()) {
        continue;
      }
      PlannedFeeder& feeder = feeders.emplace_back(build_feeder(network, topology_, buses));
      if (const std::optional<Index> index = plan_.find_feeder(feeder_id)) {
        share_if_equal(feeder.plan, plan_.feeders[*index].plan);
        share_if_equal(feeder.sensor_indices, plan_.feeders[*index].sensor_indices);
      }
    }
    std::ranges::sort(feeders, {}, &PlannedFeeder::id);
    return feeders;
  }

  Topology topology_;
  NetworkPlan plan_;
};

Planner::Planner(const Network& loaded, const PlannerOptions& options) {
  if (options.target_zone_size == 0) {
    throw InputError("target_zone_size is 0, but must be at least 1");
  }
  state_ = std::make_unique<State>(loaded, options);
}

Planner::Planner(Planner&&) noexcept = default;
Planner& Planner::operator=(Planner&&) noexcept = default;
Planner::~Planner() = default;

const NetworkPlan& Planner::get_plan() const { return state_->get_plan(); }

NetworkPlan Planner::replan_network(const Network& current) {
  std::vector<Index> touched;
  state_->get_graph().refresh_all_elements(current, touched);
  return state_->update_plan(current, touched);
}

NetworkPlan Planner::replan_network(const Network& current, const TopologyChange& change, const ElementIndex& index) {
  std::vector<Index> touched;
  for (const ElementChange& element : change) {
    state_->get_graph().refresh_element(current, index.get_element(element.id), touched);
  }
  return state_->update_plan(current, touched);
}

}  // namespace gridse::grid
