#include "grid/planning/planner.h"

#include <algorithm>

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

// Returns the sensor locations of `previous`, copied and updated if a feeder of `rebuilt` has other sensors than
// before.
std::shared_ptr<const std::vector<SensorLocation>> update_sensor_locations(const NetworkPlan& previous,
                                                                           std::span<const PlannedFeeder> rebuilt) {
  std::shared_ptr<std::vector<SensorLocation>> locations;
  for (const PlannedFeeder& feeder : rebuilt) {
    const std::optional<Index> index = previous.find_feeder(feeder.id);
    if (index && previous.feeders[*index].sensor_indices == feeder.sensor_indices) {
      continue;
    }
    if (!locations) {
      locations = std::make_shared<std::vector<SensorLocation>>(*previous.sensor_locations);
    }
    for (Index offset = 0; const Index sensor : *feeder.sensor_indices) {
      (*locations)[sensor] = {feeder.id, offset++};
    }
  }
  return locations ? locations : previous.sensor_locations;
}

}  // namespace

class Planner::State {
 public:
  State(const Network& loaded, const PlannerOptions& options) : topology_(loaded, options.target_zone_size) {
    plan_.sensor_locations = std::make_shared<const std::vector<SensorLocation>>(loaded.sensors.size());
    std::vector<Index> vertices(topology_.graph.get_vertex_count());
    std::iota(vertices.begin(), vertices.end(), 0U);
    update_plan(loaded, vertices);
  }

  [[nodiscard]] const NetworkPlan& get_plan() const { return plan_; }
  NetworkGraph& get_graph() { return topology_.graph; }

  // Rebuilds the feeders that the refresh of the graph at the vertices `touched` affects.
  const NetworkPlan& update_plan(const Network& network, std::span<const Index> touched) {
    auto dirty_feeders = topology_.apply_changes(touched);
    std::vector<PlannedFeeder> rebuilt;
    for (auto& [feeder_id, buses] : dirty_feeders) {
      if (buses.empty()) {
        continue;
      }
      PlannedFeeder& feeder = rebuilt.emplace_back(build_feeder(network, topology_, std::move(buses)));
      if (const std::optional<Index> index = plan_.find_feeder(feeder_id)) {
        share_if_equal(feeder.plan, plan_.feeders[*index].plan);
        share_if_equal(feeder.sensor_indices, plan_.feeders[*index].sensor_indices);
      }
    }
    plan_.sensor_locations = update_sensor_locations(plan_, rebuilt);

    std::ranges::sort(rebuilt, {}, &PlannedFeeder::id);
    std::erase_if(plan_.feeders, [&](const PlannedFeeder& feeder) { return dirty_feeders.contains(feeder.id); });
    const auto first_rebuilt = plan_.feeders.insert(plan_.feeders.end(), rebuilt.begin(), rebuilt.end());
    std::ranges::inplace_merge(plan_.feeders, first_rebuilt, {}, &PlannedFeeder::id);
    return plan_;
  }

 private:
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
