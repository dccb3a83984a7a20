#include "grid/planning/feeder_assignment.h"

#include "common/disjoint_sets.h"

namespace gridse::grid {

FeederAssignment::FeederAssignment(const NetworkGraph& graph, const BaseLayout& layout)
    : graph_(graph), layout_(layout), sections_(graph, layout) {
  std::vector<Index> all_sections(sections_.get_index_limit());
  std::iota(all_sections.begin(), all_sections.end(), 0U);
  std::vector<StateChange> changes;
  assign_sections(all_sections, changes);
}

std::vector<FeederAssignment::StateChange> FeederAssignment::update_states(std::span<const Index> touched) {
  std::vector<StateChange> changes;
  for (const Index vertex : touched) {
    remove_supply(sections_.get_section_index(vertex), changes);
  }
  assign_sections(sections_.update_sections(touched), changes);
  std::erase_if(changes,
                [this](const StateChange& change) { return get_state(change.vertex) == change.previous_state; });
  return changes;
}

std::vector<Id> FeederAssignment::list_feeder_ids() const {
  std::vector<Id> feeder_ids;
  for (const auto& [feeder_id, section] : feeder_sections_) {
    if (feeder_ids.empty() || feeder_ids.back() != feeder_id) {
      feeder_ids.push_back(feeder_id);
    }
  }
  return feeder_ids;
}

std::optional<Id> FeederAssignment::find_substation_id(Id feeder_id) const {
  const auto entry = feeder_sections_.lower_bound({feeder_id, 0});
  const bool exists = entry != feeder_sections_.end() && entry->first == feeder_id;
  return exists ? std::optional(supplies_[entry->second].feeder.substation_id) : std::nullopt;
}

std::vector<Index> FeederAssignment::list_vertices(Id feeder_id) const {
  std::vector<Index> vertices;
  for (auto entry = feeder_sections_.lower_bound({feeder_id, 0});
       entry != feeder_sections_.end() && entry->first == feeder_id; ++entry) {
    std::ranges::copy(sections_.get_section(entry->second).vertices, std::back_inserter(vertices));
  }
  return vertices;
}

// Extends `affected` to whole regions of transferred sections, to whole islands whose energization changed, and to
// their neighbors.
void FeederAssignment::assign_sections(std::span<const Index> affected, std::vector<StateChange>& changes) {
  SectionFeeders feeders;
  for (const Index section : affected) {
    feeders[section] = find_own_feeder(section);
  }
  for (std::vector<Index> stack(affected.begin(), affected.end()); !stack.empty();) {
    const Section& section = sections_.get_section(stack.back());
    stack.pop_back();
    for (const Section::Connection& connection : section.connections) {
      const Index neighbor = sections_.get_section_index(connection.outer_vertex);
      const auto [entry, is_new] = feeders.try_emplace(neighbor, find_own_feeder(neighbor));
      if (is_new &&
          (!entry->second || supplies_[neighbor].is_energized != sections_.find_island_source(neighbor).has_value())) {
        stack.push_back(neighbor);
      }
    }
  }
  assign_transferred_sections(feeders);
  supplies_.resize(sections_.get_index_limit());
  for (const auto& [section, feeder] : feeders) {
    set_supply(section, feeder.value(), changes);
  }
}

// Rules 1 to 3.
std::optional<FeederLabel> FeederAssignment::find_own_feeder(Index section) const {
  const Section& own = sections_.get_section(section);
  if (own.is_pinned || own.first_source || !sections_.find_island_source(section)) {
    return own.base_feeder;
  }
  std::optional<FeederLabel> new_feeder;
  for (const auto& [edge_index, outer_vertex] : own.connections) {
    const Edge& edge = graph_.edges[edge_index];
    const Section& outer = sections_.get_section(sections_.get_section_index(outer_vertex));
    if (outer.is_pinned && outer.base_feeder.kind == FeederKind::kSubstation && !layout_.is_area_tie(edge)) {
      if (layout_.vertices[edge.get_opposite(outer_vertex)].is_feeder_head) {
        return own.base_feeder;
      }
      new_feeder = new_feeder.value_or(FeederLabel{edge.id, FeederKind::kFeeder, outer.base_feeder.substation_id});
    }
  }
  return new_feeder;
}

// Rule 4, as a spanning forest in which no tree has two sections with their own feeder. The edge order is fixed, so the
// choice between several neighbors does not depend on switches elsewhere.
void FeederAssignment::assign_transferred_sections(SectionFeeders& feeders) const {
  boost::unordered_flat_map<Index, Index> members_by_section;
  std::vector<std::optional<FeederLabel>> tree_feeders;  // by member; valid at roots
  std::set<Index> edges;
  for (const auto& [section, feeder] : feeders) {
    members_by_section.emplace(section, tree_feeders.size());
    tree_feeders.push_back(feeder);
    if (!feeder) {
      std::ranges::transform(sections_.get_section(section).connections, std::inserter(edges, edges.end()),
                             &Section::Connection::edge);
    }
  }
  DisjointSets trees(feeders.size());
  const auto find_tree = [&](Index section) { return trees.find_root(members_by_section.at(section)); };
  for (const Index edge : edges) {
    const Index from = find_tree(sections_.get_section_index(graph_.edges[edge].vertices[0]));
    const Index to = find_tree(sections_.get_section_index(graph_.edges[edge].vertices[1]));
    if ((!tree_feeders[from] || !tree_feeders[to]) && !layout_.is_area_tie(graph_.edges[edge])) {
      trees.merge_sets(from, to);
      tree_feeders[trees.find_root(to)] = tree_feeders[tree_feeders[from] ? from : to];
    }
  }
  for (auto& [section, feeder] : feeders) {
    feeder = tree_feeders[find_tree(section)].value_or(sections_.get_section(section).base_feeder);
  }
}

void FeederAssignment::set_supply(Index section, const FeederLabel& feeder, std::vector<StateChange>& changes) {
  const std::optional<Index> source = sections_.find_island_source(section);
  Supply supply{.feeder = feeder, .is_energized = source.has_value()};
  if (source && source == sections_.get_section(section).first_source) {
    supply.reference_vertex = graph_.appliances[*source].node;
  }
  if (supply != supplies_[section]) {
    remove_supply(section, changes);
  }
  supplies_[section] = supply;
  feeder_sections_.emplace(feeder.id, section);
}

// Appends the state of each of the section's vertices to `changes`, unless the section has no supply.
void FeederAssignment::remove_supply(Index section, std::vector<StateChange>& changes) {
  if (feeder_sections_.erase({supplies_[section].feeder.id, section}) > 0) {
    for (const Index vertex : sections_.get_section(section).vertices) {
      changes.push_back({vertex, get_state(vertex)});
    }
  }
}

}  // namespace gridse::grid
