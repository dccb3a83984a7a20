#include "grid/planning/bisection.h"

#include <algorithm>

namespace gridse::grid {
namespace {

constexpr double kSmallestSideShare = 0.45;
// Cutting a closed link would leave one bus in two feeders.
constexpr int kLinkCapacity = 16;

// Works on members: indices into the subgraph's vertex list. Flow runs from side 0 to side 1.
class Bisection {
 public:
  Bisection(const NetworkGraph& graph, std::span<const Index> vertices) : member_count_(vertices.size()) {
    boost::unordered_flat_map<Index, Index> members_by_vertex(vertices.size());
    std::vector<IndexGroups::Entry> arc_pairs;
    for (Index member = 0; member < member_count_; ++member) {
      graph.visit_edges(vertices[member], [&](const Edge& edge, Index neighbor) {
        const auto match = members_by_vertex.find(neighbor);
        if (match == members_by_vertex.end() || !edge.is_closed()) {
          return;
        }
        for (const auto& [tail, head] : {std::pair(member, match->second), std::pair(match->second, member)}) {
          arc_pairs.push_back({tail, static_cast<Index>(arcs_.size())});
          arcs_.push_back({head, edge.is_closed_link() ? kLinkCapacity : 1});
        }
      });
      members_by_vertex.emplace(vertices[member], member);
    }
    arcs_by_member_ = IndexGroups(member_count_, arc_pairs);
    sides_[1].reached = {0};
    restart_search(1);
    for (const int side : {0, 1}) {
      sides_[side].reached = {sides_[1 - side].reached.back()};
      restart_search(side);
      sides_[side].distances.resize(member_count_);
      for (const Index member : std::span(sides_[side].reached).subspan(1)) {
        sides_[side].distances[member] = sides_[side].distances[get_predecessor(side, member)] + 1;
      }
    }
  }

  // Returns the side that has reached its share, or nothing once the flow exceeds `cut_limit`.
  std::optional<int> grow_sides(Index cut_limit) {
    if (sides_[0].reached[0] == sides_[1].reached[0]) {
      sides_[1].reached = {(sides_[0].reached[0] + 1) % member_count_};
      restart_search(1);
    }
    for (Index flow = maximize_flow(cut_limit); flow <= cut_limit;) {
      const int side = sides_[0].reached.size() <= sides_[1].reached.size() ? 0 : 1;
      Side& own = sides_[side];
      if (static_cast<double>(own.reached.size()) >= kSmallestSideShare * member_count_) {
        return side;
      }
      const Index member = select_terminal(side);
      own.reached.push_back(member);
      for (; own.terminal_count < own.reached.size(); ++own.terminal_count) {
        own.entry_arcs[own.reached[own.terminal_count]] = kTerminal;
      }
      extend_search(side, own.terminal_count - 1);
      flow += has_reached(1 - side, member) ? maximize_flow(cut_limit) : 0;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool has_reached(int side, Index member) const { return sides_[side].entry_arcs[member] != kUnreached; }

 private:
  static constexpr Index kUnreached = std::numeric_limits<Index>::max();
  static constexpr Index kTerminal = kUnreached - 1;

  // The arcs 2 k and 2 k + 1 are opposite.
  struct Arc {
    Index head = 0;
    int free_capacity = 0;
  };

  struct Side {
    std::vector<Index> reached;  // the terminals first
    std::size_t terminal_count = 1;
    std::vector<Index> entry_arcs;  // by member
    std::vector<Index> distances;   // by member, from the first terminal
    std::vector<Index> frontier;    // the heads of saturated arcs
  };

  [[nodiscard]] Index get_predecessor(int side, Index member) const {
    return arcs_[sides_[side].entry_arcs[member] ^ 1U].head;
  }

  void extend_search(int side, std::size_t next) {
    Side& own = sides_[side];
    for (; next < own.reached.size(); ++next) {
      for (const Index arc : arcs_by_member_[own.reached[next]]) {
        const Index head = arcs_[arc].head;
        if (arcs_[arc ^ static_cast<Index>(side)].free_capacity == 0) {
          own.frontier.push_back(head);
        } else if (!has_reached(side, head)) {
          own.entry_arcs[head] = arc;
          own.reached.push_back(head);
        }
      }
    }
  }

  void restart_search(int side) {
    Side& own = sides_[side];
    own.reached.resize(own.terminal_count);
    own.frontier.clear();
    own.entry_arcs.assign(member_count_, kUnreached);
    for (const Index member : own.reached) {
      own.entry_arcs[member] = kTerminal;
    }
    extend_search(side, 0);
  }

  // Returns the increase of the flow. It stops above `limit`.
  Index maximize_flow(Index limit) {
    Index increase = 0;
    for (; increase <= limit; ++increase) {
      const auto end = std::ranges::find_if(sides_[0].reached,
                                            [&](Index member) { return sides_[1].entry_arcs[member] == kTerminal; });
      if (end == sides_[0].reached.end()) {
        break;
      }
      for (Index member = *end; sides_[0].entry_arcs[member] != kTerminal; member = get_predecessor(0, member)) {
        --arcs_[sides_[0].entry_arcs[member]].free_capacity;
        ++arcs_[sides_[0].entry_arcs[member] ^ 1U].free_capacity;
      }
      restart_search(0);
    }
    restart_search(1);
    return increase;
  }

  // Each side has less than half of the members as terminals, so one is left.
  Index select_terminal(int side) {
    Side& own = sides_[side];
    const Side& other = sides_[1 - side];
    const auto is_taken = [&](Index member) {
      return has_reached(side, member) || other.entry_arcs[member] == kTerminal;
    };
    std::erase_if(own.frontier, is_taken);
    for (Index member = 0; own.frontier.empty(); ++member) {
      if (!is_taken(member)) {
        return member;
      }
    }
    return std::ranges::max(own.frontier, {}, [&](Index member) {
      return std::pair(!has_reached(1 - side, member), std::int64_t{other.distances[member]} - own.distances[member]);
    });
  }

  Index member_count_;
  std::vector<Arc> arcs_;
  IndexGroups arcs_by_member_;
  std::array<Side, 2> sides_;
};

}  // namespace

std::optional<std::array<std::vector<Index>, 2>> bisect_vertices(const NetworkGraph& graph,
                                                                 std::span<const Index> vertices, Index cut_limit) {
  Bisection bisection(graph, vertices);
  const std::optional<int> side = bisection.grow_sides(cut_limit);
  if (!side) {
    return std::nullopt;
  }
  std::array<std::vector<Index>, 2> parts;
  for (Index member = 0; member < vertices.size(); ++member) {
    parts[bisection.has_reached(*side, member) ? 0 : 1].push_back(vertices[member]);
  }
  return parts;
}

}  // namespace gridse::grid
