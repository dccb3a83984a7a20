#include "power_flow/sparse_lu.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <queue>

#include "power_flow/complex_math.h"

namespace gridse::power_flow {
namespace {

// Relative to the diagonal entry, a smaller pivot is a rounding error.
constexpr double kZeroPivot = 1e-14;

using NeighborSets = std::vector<boost::container::small_flat_set<Index, 4>>;

// Returns the minimum-degree elimination order. Leaves each vertex with its neighbors at the time of its elimination.
std::vector<Index> eliminate_vertices(NeighborSets& neighbors) {
  using DegreeAndVertex = std::pair<std::size_t, Index>;
  std::priority_queue<DegreeAndVertex, std::vector<DegreeAndVertex>, std::greater<>> queue;
  std::vector<Index> order;
  for (Index vertex = 0; vertex < neighbors.size(); ++vertex) {
    if (neighbors[vertex].empty()) {
      order.push_back(vertex);
    } else {
      queue.emplace(neighbors[vertex].size(), vertex);
    }
  }

  std::vector<bool> is_eliminated(neighbors.size());
  while (!queue.empty()) {
    const auto [degree, vertex] = queue.top();
    queue.pop();
    if (is_eliminated[vertex] || degree != neighbors[vertex].size()) continue;
    is_eliminated[vertex] = true;
    order.push_back(vertex);
    for (const Index neighbor : neighbors[vertex]) {
      auto& clique = neighbors[neighbor];
      for (const Index other : neighbors[vertex]) {
        if (other != neighbor) clique.insert(other);
      }
      clique.erase(vertex);
      queue.emplace(clique.size(), neighbor);
    }
  }
  return order;
}

}  // namespace

SparseLu::SparseLu(Index size, std::span<const std::array<Index, 2>> edges)
    : permuted_index_(size), diagonal_(size), pair_offsets_{0} {
  NeighborSets neighbors(size);
  for (const auto [first, second] : edges) {
    if (first == second) continue;
    neighbors[first].insert(second);
    neighbors[second].insert(first);
  }
  const std::vector<Index> order = eliminate_vertices(neighbors);
  for (Index pivot = 0; pivot < size; ++pivot) permuted_index_[order[pivot]] = pivot;
  for (Index pivot = 0; pivot < size; ++pivot) {
    for (const Index neighbor : neighbors[order[pivot]]) pairs_.push_back({.other = permuted_index_[neighbor]});
    pair_offsets_.push_back(static_cast<Index>(pairs_.size()));
    std::ranges::sort(get_pairs(pivot), {}, &EntryPair::other);
  }
}

void SparseLu::add_to_entry(Index row, Index column, Complex value) {
  get_entry(permuted_index_[row], permuted_index_[column]) += value;
}

void SparseLu::factorize_matrix() {
  const std::vector<Complex> original_diagonal = diagonal_;
  for (Index pivot = 0; pivot < diagonal_.size(); ++pivot) {
    const bool is_zero = std::norm(diagonal_[pivot]) <= kZeroPivot * kZeroPivot * std::norm(original_diagonal[pivot]);
    diagonal_[pivot] = is_zero ? 0 : compute_reciprocal(diagonal_[pivot]);
    const std::span<EntryPair> pairs = get_pairs(pivot);
    for (EntryPair& row : pairs) {
      row.lower *= diagonal_[pivot];
      for (const EntryPair& column : pairs) get_entry(row.other, column.other) -= row.lower * column.upper;
    }
  }
}

std::vector<Complex> SparseLu::solve_system(std::span<const Complex> right_side) const {
  const std::size_t size = diagonal_.size();
  std::vector<Complex> permuted(size);
  for (Index index = 0; index < size; ++index) permuted[permuted_index_[index]] = right_side[index];
  for (Index pivot = 0; pivot < size; ++pivot) {
    for (Index offset = pair_offsets_[pivot]; offset < pair_offsets_[pivot + 1]; ++offset) {
      permuted[pairs_[offset].other] -= pairs_[offset].lower * permuted[pivot];
    }
  }
  for (std::size_t pivot = size; pivot-- > 0;) {
    for (Index offset = pair_offsets_[pivot]; offset < pair_offsets_[pivot + 1]; ++offset) {
      permuted[pivot] -= pairs_[offset].upper * permuted[pairs_[offset].other];
    }
    permuted[pivot] *= diagonal_[pivot];
  }
  std::vector<Complex> solution(size);
  for (Index index = 0; index < size; ++index) solution[index] = permuted[permuted_index_[index]];
  return solution;
}

std::span<SparseLu::EntryPair> SparseLu::get_pairs(Index pivot) {
  return std::span(pairs_).subspan(pair_offsets_[pivot], pair_offsets_[pivot + 1] - pair_offsets_[pivot]);
}

Complex& SparseLu::get_entry(Index row, Index column) {
  if (row == column) return diagonal_[row];
  const auto [pivot, other] = std::minmax(row, column);
  EntryPair& pair = *std::ranges::lower_bound(get_pairs(pivot), other, {}, &EntryPair::other);
  return row > column ? pair.lower : pair.upper;
}

}  // namespace gridse::power_flow
