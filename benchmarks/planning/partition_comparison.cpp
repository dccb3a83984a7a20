// Compares partitioning algorithms for journal/zone-drawing.md. Link with gridse_synthetic and METIS.
// Usage: partition_comparison NETWORK.json

#include <fmt/format.h>
#include <metis.h>

#include <chrono>
#include <random>
#include <set>

#include "grid/network_json.h"
#include "grid/planning/base_layout.h"
#include "grid/planning/clustering.cpp"
#include "grid/planning/planner.h"
#include "synthetic/generator/grid_generator.h"

using namespace gridse;
using namespace gridse::grid;
using Clusters = std::vector<std::vector<Index>>;
constexpr Index kTarget = 60;

Clusters run_hybrid(const NetworkGraph& graph, std::span<const Index> vertices) {
  return cluster_vertices(graph, vertices, kTarget);
}

Clusters run_agglomeration(const NetworkGraph& graph, std::span<const Index> vertices) {
  Clustering clustering(graph, vertices);
  for (const Index size : {2, 3, 5, 10, 19, 37}) {
    clustering.merge_small_clusters(size);
  }
  return clustering.list_clusters();
}

Clusters run_spanning_tree(const NetworkGraph& graph, std::span<const Index> vertices) {
  std::set<Index> unvisited(vertices.begin(), vertices.end());
  Clusters clusters;
  while (!unvisited.empty()) {
    std::map<Index, Index> parents;
    const Index root = unvisited.extract(unvisited.begin()).value();
    auto order = graph.search_vertices({root}, [&](const Edge& edge, Index vertex) {
      return edge.is_closed() && unvisited.erase(vertex) && parents.emplace(vertex, edge.get_opposite(vertex)).second;
    });
    std::ranges::reverse(order);
    std::map<Index, std::vector<Index>> subtrees;
    for (const Index vertex : order) {
      auto& subtree = subtrees[vertex];
      subtree.push_back(vertex);
      if (vertex == root || subtree.size() >= 55) {
        clusters.push_back(subtree);
      } else {
        std::ranges::copy(subtree, std::back_inserter(subtrees[parents[vertex]]));
      }
    }
  }
  return clusters;
}

Clusters run_metis(const NetworkGraph& graph, std::span<const Index> vertices) {
  idx_t vertex_count = vertices.size(), constraint_count = 1, part_count = (vertex_count + kTarget / 2) / kTarget, cut;
  if (part_count < 2) {
    return {{vertices.begin(), vertices.end()}};
  }
  std::vector<idx_t> offsets{0}, adjacency, parts(vertex_count);
  for (const Index vertex : vertices) {
    std::set<idx_t> neighbors;
    graph.visit_edges(vertex, [&](const Edge&, Index neighbor) {
      if (neighbor != vertex && std::ranges::binary_search(vertices, neighbor)) {
        neighbors.insert(std::ranges::lower_bound(vertices, neighbor) - vertices.begin());
      }
    });
    adjacency.insert(adjacency.end(), neighbors.begin(), neighbors.end());
    offsets.push_back(adjacency.size());
  }
  idx_t options[METIS_NOPTIONS];
  METIS_SetDefaultOptions(options);
  options[METIS_OPTION_CONTIG] = 1;
  options[METIS_OPTION_UFACTOR] = 500;
  METIS_PartGraphKway(&vertex_count, &constraint_count, offsets.data(), adjacency.data(), nullptr, nullptr, nullptr,
                      &part_count, nullptr, nullptr, options, &cut, parts.data());
  Clusters clusters(part_count);
  for (idx_t index = 0; index < vertex_count; ++index) {
    clusters[parts[index]].push_back(vertices[index]);
  }
  std::erase_if(clusters, [](const auto& cluster) { return cluster.empty(); });
  return clusters;
}

void compare_algorithms(std::string_view name, const Network& network) {
  const NetworkGraph graph(network);
  const BaseLayout layout = draw_base_layout(network, graph, kTarget);
  std::map<Id, std::vector<Index>> feeders;
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    feeders[layout.vertices[vertex].feeder.id].push_back(vertex);
  }
  for (const auto& [algorithm, run] : {std::pair{"spanning tree", &run_spanning_tree},
                                       {"agglomeration", &run_agglomeration},
                                       {"METIS", &run_metis},
                                       {"hybrid", &run_hybrid}}) {
    std::vector<Index> zones(graph.get_vertex_count()), sizes;
    const auto start = std::chrono::steady_clock::now();
    for (const auto& [id, vertices] : feeders) {
      for (const auto& cluster : run(graph, vertices)) {
        for (const Index vertex : cluster) {
          zones[vertex] = sizes.size();
        }
        sizes.push_back(cluster.size());
      }
    }
    const std::chrono::duration<double, std::milli> elapsed = std::chrono::steady_clock::now() - start;
    const auto cut_count = std::ranges::count_if(graph.edges, [&](const Edge& edge) {
      return edge.is_closed() && zones[edge.vertices[0]] != zones[edge.vertices[1]];
    });
    std::ranges::sort(sizes);
    fmt::print("{:10}{:14} zones {} cuts {} p10 {} max {} ms {:.0f}\n", name, algorithm, sizes.size(), cut_count,
               sizes[sizes.size() / 10], sizes.back(), elapsed.count());
  }
}

std::map<Id, Id> map_nodes_to_zones(const NetworkPlan& plan) {
  std::map<Id, Id> zones;
  for (const auto& feeder : plan.get_feeder_plans()) {
    for (const ZonePlan& zone : feeder->zones) {
      for (const PlanNode& node : zone.nodes) {
        if (node.bus < zone.owned_bus_count) {
          zones[node.id] = zone.id;
        }
      }
    }
  }
  return zones;
}

// Counts the nodes whose zone ID a switching operation changes, with a base layout and with redrawing.
void compare_stability(synthetic::SyntheticGrid grid) {
  Planner planner(grid.network);
  const ElementIndex index(grid.network);
  std::array previous{map_nodes_to_zones(planner.get_plan()), map_nodes_to_zones(planner.get_plan())};
  std::array<long, 2> totals{}, maxima{};
  for (const TopologyChange& change : std::span(grid.switching_operations).first(100)) {
    apply_topology_change(change, index, grid.network);
    const std::array current{map_nodes_to_zones(planner.replan_network(grid.network)),
                             map_nodes_to_zones(plan_network(grid.network))};
    for (const int design : {0, 1}) {
      const long count = std::ranges::count_if(
          current[design], [&](auto entry) { return previous[design][entry.first] != entry.second; });
      totals[design] += count;
      maxima[design] = std::max(maxima[design], count);
    }
    previous = current;
  }
  fmt::print("changed zone IDs: base layout {} (max {}), redrawing {} (max {})\n", totals[0], maxima[0], totals[1],
             maxima[1]);
}

int main(int, char** argv) {
  compare_algorithms("cuvara", synthetic::generate_grid({}).network);
  compare_algorithms("dense", synthetic::generate_grid({.meshing = synthetic::Meshing::kDense}).network);
  compare_algorithms("file", load_network(argv[1]));
  Network lattice;
  Id next_id = 40000;
  for (Id node = 0; node < 40000; ++node) {
    lattice.nodes.push_back({node, 10e3});
    for (const Id neighbor : {node % 200 > 0 ? node - 1 : -1, node - 200}) {
      if (neighbor >= 0) {
        lattice.lines.push_back({.id = next_id++, .from_node = neighbor, .to_node = node, .x1 = 1});
      }
    }
  }
  lattice.sources.push_back({.id = next_id, .node = 0});
  std::ranges::shuffle(lattice.nodes, std::mt19937(1));
  compare_algorithms("lattice", lattice);
  compare_stability(synthetic::generate_grid({}));
}
