#pragma once

// A section is a part of one base feeder that closed edges connect. A switch changes only the sections at its ends, and
// the graph of sections is about as small as the graph of feeders. Its connected components are the islands.

#include "grid/planning/base_layout.h"

namespace gridse::grid {

struct Section {
  // A closed edge to another section.
  struct Connection {
    Index edge = 0;
    Index outer_vertex = 0;
  };

  std::vector<Index> vertices;
  std::vector<Connection> connections;  // ascending by edge
  FeederLabel base_feeder;
  bool is_pinned = false;
  std::optional<Index> first_source;    // index into NetworkGraph::appliances
  std::optional<std::uint64_t> island;  // empty only during an update
};

// Section indices depend on the history of updates, so no result may depend on them.
class SectionGraph {
 public:
  // Both arguments must outlive the section graph.
  SectionGraph(const NetworkGraph& graph, const BaseLayout& layout);

  // Replaces the sections of `touched`, which must hold the vertices of every edge and source whose status changed.
  // Returns the new sections, their neighbors, and every section whose island or angle reference changed. The
  // time depends on the length of the loops through the changes and on the size of the islands that they join or
  // split, except for the largest.
  std::vector<Index> update_sections(std::span<const Index> touched);

  // After the first update, some indices below this are unused.
  [[nodiscard]] Index get_index_limit() const { return sections_.size(); }
  [[nodiscard]] const Section& get_section(Index index) const { return sections_[index]; }
  [[nodiscard]] Index get_section_index(Index vertex) const { return section_indices_[vertex]; }
  // Returns the first connected source in the island of a section, as an index into NetworkGraph::appliances.
  [[nodiscard]] std::optional<Index> find_island_source(Index section) const;

 private:
  class IslandSearch;

  Index add_section(Index seed);
  std::vector<Index> label_islands(std::span<const Index> new_sections);
  void set_island(Index section, std::optional<std::uint64_t> island);

  const NetworkGraph& graph_;
  const BaseLayout& layout_;
  std::vector<Section> sections_;
  std::vector<Index> unused_indices_;
  // Both by vertex.
  std::vector<Index> section_indices_;
  std::vector<bool> has_section_;
  // Section::island and Section::first_source of every section that has both.
  std::set<std::pair<std::uint64_t, Index>> island_sources_;
  std::uint64_t next_island_ = 0;
};

}  // namespace gridse::grid
