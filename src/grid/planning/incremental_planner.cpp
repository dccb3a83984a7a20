#include "grid/planning/incremental_planner.h"

#include <algorithm>

#include "common/input_error.h"
#include "grid/planning/feeder_builder.h"

namespace gridse::grid {
namespace {

template <typename Value>
void sort_and_deduplicate(std::vector<Value>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

IncrementalPlanner::IncrementalPlanner(PlanningModel model, std::unique_ptr<PlanExpander> expander)
    : elements_(std::move(model.elements)),
      sensor_streams_(std::move(model.sensor_streams)),
      outer_vertices_(std::move(model.outer_vertices)),
      source_ranks_(std::move(model.source_ranks)),
      topology_(std::move(model.graph), std::move(model.layout)),
      expander_(std::move(expander)) {
  for (const PlanningModel::OuterVertex& outer : outer_vertices_) {
    outer_feeder_ids_.insert(topology_.layout.vertices[outer.vertex].feeder.id);
  }
}

ElementLocation IncrementalPlanner::get_location(Id id) const {
  const auto element = std::ranges::lower_bound(elements_, id, {}, &PlanningModel::Element::id);
  if (element == elements_.end() || element->id != id) {
    throw InputError("the planning model has no element {}", id);
  }
  return {element->component, element->index};
}

void IncrementalPlanner::apply_change(const TopologyChange& change) {
  NetworkGraph& graph = topology_.graph;
  for (const ElementChange& element : change) {
    const ElementLocation location = get_location(element.id);
    const auto initial = initial_states_.try_emplace(element.id, graph.get_state(location)).first;
    graph.set_state(location, element, touched_vertices_);
    if (initial->second == graph.get_state(location)) {
      initial_states_.erase(initial);
    }
  }
}

void IncrementalPlanner::replace_states(const TopologyChange& change) {
  std::map<Id, ElementChange> targets = initial_states_;
  for (const ElementChange& element : change) {
    ElementChange& target =
        targets.try_emplace(element.id, topology_.graph.get_state(get_location(element.id))).first->second;
    for (std::size_t side = 0; side < target.statuses.size(); ++side) {
      target.statuses[side] =
          target.statuses[side] && element.statuses[side] ? element.statuses[side] : target.statuses[side];
    }
    target.tap_pos = element.tap_pos ? element.tap_pos : target.tap_pos;
  }
  TopologyChange difference;
  for (const auto& [id, target] : targets) {
    if (target != topology_.graph.get_state(get_location(id))) {
      difference.push_back(target);
    }
  }
  apply_change(difference);
}

void IncrementalPlanner::set_supply(const TieSupply& supply) {
  NetworkGraph& graph = topology_.graph;
  for (const auto& [vertex, supply_edge, reference_source] : outer_vertices_) {
    const bool is_supplied = !std::ranges::binary_search(supply.unsupplied_ids, graph.vertices[vertex].id);
    const bool is_reference = std::ranges::binary_search(supply.reference_ids, graph.vertices[vertex].id);
    if (Edge& edge = graph.edges[supply_edge]; std::exchange(edge.statuses[0], is_supplied) != is_supplied) {
      touched_vertices_.insert(touched_vertices_.end(), edge.vertices.begin(), edge.vertices.end());
    }
    if (std::exchange(graph.appliances[reference_source].is_connected, is_reference) != is_reference) {
      touched_vertices_.push_back(vertex);
    }
  }
}

std::vector<Id> IncrementalPlanner::update_feeders() {
  if (touched_vertices_.empty()) {
    return {};
  }
  if (expander_) {
    TopologyChange states;
    for (const auto& [id, initial_state] : initial_states_) {
      states.push_back(topology_.graph.get_state(get_location(id)));
    }
    for (const Id id : expander_->set_topology(states)) {
      std::ranges::copy(topology_.graph.list_vertices(get_location(id)), std::back_inserter(touched_vertices_));
    }
  }
  sort_and_deduplicate(touched_vertices_);
  return remove_outer_feeders(topology_.update_feeders(std::exchange(touched_vertices_, {})));
}

std::vector<Id> IncrementalPlanner::remove_outer_feeders(std::vector<Id> feeder_ids) const {
  std::erase_if(feeder_ids, [this](Id feeder_id) { return outer_feeder_ids_.contains(feeder_id); });
  return feeder_ids;
}

std::vector<Id> IncrementalPlanner::list_feeder_ids() const {
  return remove_outer_feeders(topology_.feeders.list_feeder_ids());
}

TieIsland IncrementalPlanner::describe_island(Index seed, std::set<Index>& visited) const {
  const NetworkGraph& graph = topology_.graph;
  const SectionGraph& sections = topology_.feeders.get_sections();
  TieIsland island;
  std::optional<Index> first_source;
  for (std::vector stack{seed}; !stack.empty();) {
    const Section& section = sections.get_section(stack.back());
    stack.pop_back();
    const bool is_inner = !is_outer(section.vertices.front());
    if (!is_inner) {
      std::ranges::transform(section.vertices, std::back_inserter(island.outer_ids),
                             [&](Index vertex) { return graph.vertices[vertex].id; });
    } else if (section.first_source) {
      first_source = std::min(first_source.value_or(*section.first_source), *section.first_source);
    }
    for (const auto& [edge, neighbor] : section.connections) {
      if (is_inner && is_outer(neighbor)) {
        island.inner_ids.push_back(graph.vertices[graph.edges[edge].get_opposite(neighbor)].id);
      }
      if (edge < outer_vertices_.front().supply_edge && visited.insert(sections.get_section_index(neighbor)).second) {
        stack.push_back(sections.get_section_index(neighbor));
      }
    }
  }
  if (first_source) {
    island.source = {source_ranks_.at(*first_source - graph.get_index({Component::kSource, 0})),
                     graph.vertices[graph.appliances[*first_source].node].id};
  }
  sort_and_deduplicate(island.inner_ids);
  sort_and_deduplicate(island.outer_ids);
  return island;
}

TieConnectivity IncrementalPlanner::describe_ties() const {
  TieConnectivity connectivity;
  std::set<Index> visited;
  for (const PlanningModel::OuterVertex& outer : outer_vertices_) {
    if (const Index section = topology_.feeders.get_sections().get_section_index(outer.vertex);
        visited.insert(section).second) {
      connectivity.push_back(describe_island(section, visited));
    }
  }
  std::erase_if(connectivity, [](const TieIsland& island) { return island.inner_ids.empty(); });
  std::ranges::sort(connectivity, {}, &TieIsland::inner_ids);
  return connectivity;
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
