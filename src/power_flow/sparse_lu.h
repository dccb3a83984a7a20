#pragma once

// LU factorization, without pivoting, of a complex matrix with a symmetric sparsity pattern.
//
// A bus admittance matrix that includes its sources is close to diagonally dominant and needs no pivoting. The
// arithmetic has a fixed order, whereas the results of supernodal libraries depend on the CPU's cache size and BLAS.

#include <array>
#include <span>
#include <vector>

#include "grid/types.h"

namespace gridse::power_flow {

class SparseLu {
 public:
  // Analyzes the pattern. Entries (i, j) and (j, i) may be nonzero for each edge {i, j}. The matrix starts as zero.
  SparseLu(Index size, std::span<const std::array<Index, 2>> edges);

  // Requires that the entry is on the diagonal or belongs to an edge.
  void add_to_entry(Index row, Index column, Complex value);
  // Replaces the entries with the factors. A variable with a zero pivot, such as the last one of an island without a
  // path to ground, is 0 in every solution.
  void factorize_matrix();
  // Requires factorize_matrix() after the last change.
  [[nodiscard]] std::vector<Complex> solve_system(std::span<const Complex> right_side) const;

 private:
  // The entries (other, pivot) and (pivot, other) of the permuted matrix, with other > pivot.
  struct EntryPair {
    Index other = 0;
    Complex lower;
    Complex upper;
  };

  // Both take permuted indices.
  std::span<EntryPair> get_pairs(Index pivot);
  Complex& get_entry(Index row, Index column);

  std::vector<Index> permuted_index_;
  std::vector<Complex> diagonal_;  // holds the reciprocals of the pivots after factorization
  std::vector<Index> pair_offsets_;
  std::vector<EntryPair> pairs_;  // ordered by (pivot, other)
};

}  // namespace gridse::power_flow
