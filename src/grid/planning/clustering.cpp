#include "grid/planning/clustering.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/disjoint_sets.h"

namespace gridse::grid {
namespace {

// A cluster is complete at this fraction of the target size; its last merge overshoots, so the mean is near the target.
// Above 0.5, so that a subgraph of the target size cannot hold two complete clusters.
constexpr double kCompleteSizeFraction = 0.75;

// Works on members: indices into the subgraph's vertex list. A cluster is identified by its root member.
class Clustering {
 public:
  Clustering(const NetworkGraph& graph, std::span<const Index> vertices)
      : vertices_(vertices), clusters_(vertices.size()), sizes_(vertices.size(), 1), next_members_(vertices.size()) {
    std::iota(next_members_.begin(), next_members_.end(), 0U);
    boost::unordered_flat_map<Index, Index> members_by_vertex(vertices.size());
    for (Index member = 0; member < vertices.size(); ++member) {
      members_by_vertex.emplace(vertices[member], member);
    }
    std::vector<IndexGroups::Entry> closed_pairs;
    std::vector<IndexGroups::Entry> open_pairs;
    for (Index member = 0; member < vertices.size(); ++member) {
      graph.visit_edges(vertices[member], [&](const Edge& edge, Index neighbor) {
        const auto match = members_by_vertex.find(neighbor);
        if (match == members_by_vertex.end()) {
          return;
        }
        if (edge.is_closed_link()) {
          sizes_[merge_clusters(member, match->second)] = 1;
        } else {
          (edge.is_closed() ? closed_pairs : open_pairs).push_back({member, match->second});
        }
      });
    }
    closed_neighbors_ = IndexGroups(vertices.size(), closed_pairs);
    open_neighbors_ = IndexGroups(vertices.size(), open_pairs);
  }

  // Repeatedly removes a bus with one remaining neighbor, and merges its cluster into that neighbor's unless complete.
  void contract_pendant_trees(Index complete_size) {
    std::vector<Index> degrees(vertices_.size());
    // The XOR of a bus's remaining neighbors, which is the neighbor itself once the degree is 1.
    std::vector<Index> neighbor_xors(vertices_.size());
    std::vector<Index> leaves;
    for (Index bus = 0; bus < vertices_.size(); ++bus) {
      if (clusters_.find_root(bus) != bus) {
        continue;
      }
      for (const auto& [neighbor, edge_count] : count_cut_edges(bus, closed_neighbors_)) {
        ++degrees[bus];
        neighbor_xors[bus] ^= neighbor;
      }
      if (degrees[bus] == 1) {
        leaves.push_back(bus);
      }
    }
    for (std::size_t next = 0; next < leaves.size(); ++next) {
      const Index leaf = leaves[next];
      if (degrees[leaf] == 0) {
        continue;
      }
      const Index parent = neighbor_xors[leaf];
      if (get_cluster_size(leaf) < complete_size) {
        merge_clusters(leaf, parent);
      }
      neighbor_xors[parent] ^= leaf;
      if (--degrees[parent] == 1) {
        leaves.push_back(parent);
      }
    }
  }

  // Afterwards, every cluster has at least `min_size` buses or no neighbor.
  void merge_small_clusters(Index min_size) {
    for (Index member = 0; member < vertices_.size(); ++member) {
      if (clusters_.find_root(member) != member) {
        continue;
      }
      while (get_cluster_size(member) < min_size && (merge_with_best_neighbor(member, closed_neighbors_) ||
                                                     merge_with_best_neighbor(member, open_neighbors_))) {
      }
    }
  }

  std::vector<std::vector<Index>> list_clusters() {
    std::vector<std::vector<Index>> clusters(vertices_.size());
    for (Index member = 0; member < vertices_.size(); ++member) {
      clusters[clusters_.find_root(member)].push_back(vertices_[member]);
    }
    std::erase_if(clusters, [](const auto& cluster) { return cluster.empty(); });
    return clusters;
  }

 private:
  using EdgeCounts = std::vector<std::pair<Index, Index>>;

  Index get_cluster_size(Index member) { return sizes_[clusters_.find_root(member)]; }

  // Returns the root of the union.
  Index merge_clusters(Index first, Index second) {
    const Index size = get_cluster_size(first) + get_cluster_size(second);
    if (clusters_.merge_sets(first, second)) {
      std::swap(next_members_[first], next_members_[second]);
      sizes_[clusters_.find_root(first)] = size;
    }
    return clusters_.find_root(first);
  }

  // Returns each adjacent cluster with the number of edges to it. The next call invalidates the result.
  const EdgeCounts& count_cut_edges(Index root, const IndexGroups& neighbors) {
    adjacent_roots_.clear();
    Index member = root;
    do {
      for (const Index neighbor : neighbors[member]) {
        if (const Index neighbor_root = clusters_.find_root(neighbor); neighbor_root != root) {
          adjacent_roots_.push_back(neighbor_root);
        }
      }
      member = next_members_[member];
    } while (member != root);

    std::ranges::sort(adjacent_roots_);
    edge_counts_.clear();
    for (const Index adjacent_root : adjacent_roots_) {
      if (edge_counts_.empty() || edge_counts_.back().first != adjacent_root) {
        edge_counts_.emplace_back(adjacent_root, 0);
      }
      ++edge_counts_.back().second;
    }
    return edge_counts_;
  }

  // Many shared edges make a merge compact, and a small partner keeps the sizes even. Returns false without a neighbor.
  bool merge_with_best_neighbor(Index member, const IndexGroups& neighbors) {
    const EdgeCounts& edge_counts = count_cut_edges(clusters_.find_root(member), neighbors);
    if (edge_counts.empty()) {
      return false;
    }
    const auto compute_rating = [&](const auto& entry) {
      return static_cast<double>(entry.second) / sizes_[entry.first];
    };
    merge_clusters(member, std::ranges::max_element(edge_counts, {}, compute_rating)->first);
    return true;
  }

  std::span<const Index> vertices_;
  IndexGroups closed_neighbors_;
  IndexGroups open_neighbors_;
  DisjointSets clusters_;
  std::vector<Index> sizes_;         // valid at roots
  std::vector<Index> next_members_;  // a circular list per cluster
  std::vector<Index> adjacent_roots_;
  EdgeCounts edge_counts_;
};

}  // namespace

std::vector<std::vector<Index>> cluster_vertices(const NetworkGraph& graph, std::span<const Index> vertices,
                                                 Index target_size) {
  const auto complete_size = static_cast<Index>(
      std::min(std::ceil(kCompleteSizeFraction * target_size), static_cast<double>(vertices.size())));
  Clustering clustering(graph, vertices);
  clustering.contract_pendant_trees(complete_size);
  // The thresholds are complete_size / 2^shift, rounded up.
  for (auto shift = std::bit_width(complete_size); shift-- > 0;) {
    clustering.merge_small_clusters(((complete_size - 1) >> shift) + 1);
  }
  return clustering.list_clusters();
}

}  // namespace gridse::grid
