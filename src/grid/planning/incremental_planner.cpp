#include "grid/planning/incremental_planner.h"

#include <algorithm>

#include "grid/planning/feeder_builder.h"

namespace gridse::grid {
namespace {

// Only a model's file can set a tap outside its range. No valid change does.
ElementChange remove_invalid_tap(ElementChange state, const NetworkGraph& graph, ElementLocation location) {
  if (find_violated_tap_range(state, graph.nameplates, location)) {
    state.tap_pos.reset();
  }
  return state;
}

}  // namespace

std::optional<ElementLocation> IncrementalPlanner::find_element(Id id) const {
  const auto element = std::ranges::lower_bound(elements_, id, {}, &PlanningModel::Element::id);
  if (element == elements_.end() || element->id != id) {
    return std::nullopt;
  }
  return ElementLocation{element->component, element->index};
}

TopologyChange IncrementalPlanner::parse_change(std::string_view json) const {
  return parse_topology_change(json, topology_.graph.nameplates,
                               std::bind_front(&IncrementalPlanner::find_element, this));
}

IncrementalPlanner::ChangeEffect IncrementalPlanner::apply_change(const TopologyChange& change) {
  TopologyChange inverse = set_states(change);
  return {update_feeders(), std::move(inverse)};
}

std::optional<ElementChange> IncrementalPlanner::find_state(Id id) const {
  const std::optional<ElementLocation> location = find_element(id);
  if (!location || location->component == Component::kNode) {
    return std::nullopt;
  }
  return topology_.graph.get_state(*location);
}

TopologyChange IncrementalPlanner::set_states(const TopologyChange& change) {
  NetworkGraph& graph = topology_.graph;
  TopologyChange inverse;
  std::vector<Index> touched;
  for (const ElementChange& element : change) {
    const ElementLocation location = find_element(element.id).value();
    inverse.push_back(graph.get_state(location));
    graph.set_state(location, element, touched);
    if (const auto initial = initial_states_.try_emplace(element.id, inverse.back()).first;
        initial->second == graph.get_state(location)) {
      initial_states_.erase(initial);
    }
  }
  touched_vertices_.insert(touched.begin(), touched.end());
  return inverse;
}

std::vector<Id> IncrementalPlanner::update_feeders() {
  if (expander_ && !touched_vertices_.empty()) {
    for (const Id id : expander_->set_topology(get_cumulative_change())) {
      const std::vector<Index> vertices = topology_.graph.list_vertices(find_element(id).value());
      touched_vertices_.insert(vertices.begin(), vertices.end());
    }
  }
  const std::vector touched(touched_vertices_.begin(), touched_vertices_.end());
  touched_vertices_.clear();
  return topology_.update_feeders(touched);
}

TopologyChange IncrementalPlanner::get_cumulative_change() const {
  TopologyChange change;
  for (const auto& [id, initial_state] : initial_states_) {
    const ElementLocation location = find_element(id).value();
    change.push_back(remove_invalid_tap(topology_.graph.get_state(location), topology_.graph, location));
  }
  return change;
}

TopologyChange IncrementalPlanner::list_open_states_and_taps() const {
  TopologyChange states;
  for (const auto& [id, component, index] : elements_) {
    if (component == Component::kNode) {
      continue;
    }
    const ElementChange state =
        remove_invalid_tap(topology_.graph.get_state({component, index}), topology_.graph, {component, index});
    if (state.tap_pos || std::ranges::count(state.statuses, std::optional(false)) > 0) {
      states.push_back(state);
    }
  }
  return states;
}

TopologyChange IncrementalPlanner::compute_retained_states(const IncrementalPlanner& previous,
                                                           const Renumbering& renumbering) const {
  TopologyChange retained;
  for (const auto& [id, component, index] : elements_) {
    const std::optional<Predecessor> predecessor = find_predecessor(renumbering, id);
    const auto previous_location = predecessor ? previous.find_element(predecessor->id) : std::nullopt;
    if (component == Component::kNode || !previous_location || previous_location->component != component) {
      continue;
    }
    const ElementChange own_state = topology_.graph.get_state({component, index});
    ElementChange state =
        remove_invalid_tap(previous.topology_.graph.get_state(*previous_location), topology_.graph, {component, index});
    state.id = id;
    if (predecessor->is_reversed) {
      std::swap(state.statuses[0], state.statuses[1]);
    }
    if (state.statuses != own_state.statuses || (state.tap_pos && state.tap_pos != own_state.tap_pos)) {
      retained.push_back(state);
    }
  }
  return retained;
}

std::optional<PlannedFeeder> IncrementalPlanner::plan_feeder(Id feeder_id) const {
  const std::optional<PlannedFeeder> feeder = build_feeder(topology_, feeder_id);
  return feeder && expander_ ? expander_->expand_feeder(*feeder) : feeder;
}

std::vector<Index> IncrementalPlanner::list_streams(const PlannedFeeder& feeder) const {
  std::set<Index> streams;
  for (const Index sensor : *feeder.sensor_indices) {
    streams.insert(sensor_streams_[sensor]);
  }
  return {streams.begin(), streams.end()};
}

}  // namespace gridse::grid
