#include "grid/planning/section_graph.h"

#include <algorithm>

#include "common/disjoint_sets.h"

namespace gridse::grid {

// A breadth-first search from all new sections at once. Searches that meet form one group. It stops when all sections
// of the frontier are in one group and have one island label.
//
// Every remaining part of a previous island has a new section as its neighbor. So the unvisited sections with that
// label are connected to the frontier, no other unvisited section is, and each other group is a complete island.
class SectionGraph::IslandSearch {
 public:
  IslandSearch(const SectionGraph& sections, std::span<const Index> seeds)
      : sections_(sections), groups_(seeds.size()) {
    for (Index seed = 0; seed < seeds.size(); ++seed) {
      visit_section(seeds[seed], seed);
    }
    // One iteration expands one level.
    do {
      for (const std::size_t level_end = visited_.size(); expanded_count_ < level_end; ++expanded_count_) {
        const Index section = visited_[expanded_count_];
        for (const Section::Connection& connection : sections.get_section(section).connections) {
          visit_section(sections.get_section_index(connection.outer_vertex), get_group(section));
        }
      }
    } while (!is_frontier_uniform());
  }

  [[nodiscard]] const std::vector<Index>& get_visited_sections() const { return visited_; }
  [[nodiscard]] std::span<const Index> get_frontier() const { return std::span(visited_).subspan(expanded_count_); }
  // Returns an index into `seeds`.
  Index get_group(Index visited_section) { return groups_.find_root(seeds_by_section_.at(visited_section)); }

 private:
  void visit_section(Index section, Index seed) {
    const auto [entry, is_new] = seeds_by_section_.try_emplace(section, seed);
    groups_.merge_sets(entry->second, seed);
    if (is_new) {
      visited_.push_back(section);
    }
  }

  bool is_frontier_uniform() {
    const auto get_key = [this](Index section) {
      return std::pair(get_group(section), sections_.get_section(section).island);
    };
    return std::ranges::adjacent_find(get_frontier(), std::not_equal_to(), get_key) == get_frontier().end();
  }

  const SectionGraph& sections_;
  DisjointSets groups_;
  boost::unordered_flat_map<Index, Index> seeds_by_section_;
  std::vector<Index> visited_;
  std::size_t expanded_count_ = 0;
};

SectionGraph::SectionGraph(const NetworkGraph& graph, const BaseLayout& layout)
    : graph_(graph),
      layout_(layout),
      section_indices_(graph.get_vertex_count()),
      has_section_(graph.get_vertex_count()) {
  std::vector<Index> new_sections;
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    if (!has_section_[vertex]) {
      new_sections.push_back(add_section(vertex));
    }
  }
  label_islands(new_sections);
}

// Every section that results from splitting or joining sections contains a touched vertex.
std::vector<Index> SectionGraph::update_sections(std::span<const Index> touched) {
  for (const Index seed : touched) {
    if (const Index section = section_indices_[seed]; has_section_[seed]) {
      for (const Index vertex : sections_[section].vertices) {
        has_section_[vertex] = false;
      }
      set_island(section, std::nullopt);
      sections_[section] = {};
      unused_indices_.push_back(section);
    }
  }
  std::vector<Index> new_sections;
  for (const Index seed : touched) {
    if (!has_section_[seed]) {
      new_sections.push_back(add_section(seed));
    }
  }
  return label_islands(new_sections);
}

std::optional<Index> SectionGraph::find_island_source(Index section) const {
  const std::uint64_t island = sections_[section].island.value();
  const auto first = island_sources_.lower_bound({island, 0});
  return first != island_sources_.end() && first->first == island ? std::optional(first->second) : std::nullopt;
}

Index SectionGraph::add_section(Index seed) {
  if (unused_indices_.empty()) {
    unused_indices_.push_back(sections_.size());
    sections_.emplace_back();
  }
  const Index index = unused_indices_.back();
  unused_indices_.pop_back();

  Section& section = sections_[index];
  section.base_feeder = layout_.vertices[seed].feeder;
  section.vertices = {seed};
  has_section_[seed] = true;
  for (std::size_t next = 0; next < section.vertices.size(); ++next) {
    const Index vertex = section.vertices[next];
    section_indices_[vertex] = index;
    section.is_pinned |= layout_.vertices[vertex].is_pinned;
    if (const std::optional<Index> source = graph_.find_connected_source(vertex)) {
      section.first_source = std::min(section.first_source.value_or(*source), *source);
    }
    for (const Index edge : graph_.edges_by_vertex[vertex]) {
      const Index neighbor = graph_.edges[edge].get_opposite(vertex);
      if (!graph_.edges[edge].is_closed()) {
        continue;
      }
      if (layout_.vertices[neighbor].feeder != section.base_feeder) {
        section.connections.push_back({edge, neighbor});
      } else if (!has_section_[neighbor]) {
        has_section_[neighbor] = true;
        section.vertices.push_back(neighbor);
      }
    }
  }
  std::ranges::sort(section.connections, {}, &Section::Connection::edge);
  return index;
}

std::vector<Index> SectionGraph::label_islands(std::span<const Index> new_sections) {
  IslandSearch search(*this, new_sections);
  std::vector<Index> affected = search.get_visited_sections();
  std::vector<std::uint64_t> islands_by_group(new_sections.size());
  std::iota(islands_by_group.begin(), islands_by_group.end(),
            std::exchange(next_island_, next_island_ + new_sections.size()));
  std::optional<std::uint64_t> kept_island;
  if (const std::span<const Index> frontier = search.get_frontier(); !frontier.empty()) {
    kept_island = sections_[frontier.front()].island;
    islands_by_group[search.get_group(frontier.front())] = kept_island.value();
  }
  for (const Index section : affected) {
    set_island(section, std::nullopt);
  }
  // Of the unvisited sections, only the one with the first source can gain or lose the angle reference.
  if (const auto first = island_sources_.lower_bound({kept_island.value_or(0), 0});
      first != island_sources_.end() && first->first == kept_island) {
    affected.push_back(section_indices_[graph_.appliances[first->second].node]);
  }
  for (const Index section : search.get_visited_sections()) {
    set_island(section, islands_by_group[search.get_group(section)]);
  }
  return affected;
}

void SectionGraph::set_island(Index section, std::optional<std::uint64_t> island) {
  const std::optional<Index> source = sections_[section].first_source;
  if (const auto previous_island = std::exchange(sections_[section].island, island); source && previous_island) {
    island_sources_.erase({*previous_island, *source});
  }
  if (source && island) {
    island_sources_.emplace(*island, *source);
  }
}

}  // namespace gridse::grid
