#pragma once

// Converts between the state of a junction (level/lateral_smoother.h) and the blocks of the trunk's QR.

#include "estimation/level/lateral_smoother.h"

namespace gridse::estimation {

// Less information than this fraction of a voltage's largest entry is rounding error. So is such a part of a variance.
inline constexpr double kNegligibleInformation = 1e-13;

// Returns the inverse of the lower Cholesky factor of `covariance`.
inline Matrix2 compute_whitening(const Matrix2& covariance) {
  const double share = covariance(1, 0) / covariance(0, 0);
  const double second =
      1 / std::sqrt(std::max(covariance(1, 1) - (share * covariance(1, 0)), kNegligibleInformation * covariance(1, 1)));
  return {Matrix2::Entries{1 / std::sqrt(covariance(0, 0)), -share * second, 0, second}};
}

class Junction {
 public:
  // `index` is among the junctions of `partition`.
  Junction(const Problem& problem, const Partition& partition, std::size_t index, double* states)
      : problem_(problem),
        partition_(partition),
        node_(partition.laterals.get_junctions()[index]),
        conductors_(partition.laterals.get_conductors(node_)),
        variables_(partition.tree->pattern
                       .block_variables[partition.get_first_row_block() + partition.trunk_rows.size() + index]),
        state_(states + node_.offset),
        stride_(node_.get_stride()) {}

  // Appends the nonzero rows of a pivoted Cholesky factor of the information on the voltages.
  void append_information(MatrixList<double>& blocks) const {
    const std::size_t size = kUnknownsPerVariable * conductors_.size();
    std::array<std::array<double, kLargestSize + 1>, kLargestSize> rows;  // NOLINT(*-member-init)
    std::array<double, kLargestSize> limits;                              // NOLINT(*-member-init)
    for (std::size_t slot = 0; slot < conductors_.size(); ++slot) {
      for (std::size_t other = 0; other < conductors_.size(); ++other)
        store_block(load_block(get_block(2 * slot, 2 * other), stride_), &rows[2 * slot][2 * other], kLargestSize + 1);
      rows[2 * slot][size] = get_vector(2 * slot)[0];
      rows[(2 * slot) + 1][size] = get_vector(2 * slot)[1];
      limits[2 * slot] = limits[(2 * slot) + 1] =
          kNegligibleInformation * (1 + std::max(rows[2 * slot][2 * slot], rows[(2 * slot) + 1][(2 * slot) + 1]));
    }
    blocks.append_matrix(0, size + 1);
    while (true) {
      std::pair<double, std::size_t> best{0, 0};
      for (std::size_t row = 0; row < size; ++row) {
        if (rows[row][row] > std::max(limits[row], best.first)) best = {rows[row][row], row};
      }
      if (best.first == 0) return;
      const double scale = 1 / std::sqrt(best.first);
      double* const target = blocks.append_rows(1).data;
      for (std::size_t column = 0; column <= size; ++column) target[column] = rows[best.second][column] * scale;
      limits[best.second] = kInfinity;
      for (std::size_t row = 0; row < size; ++row) {
        for (std::size_t column = 0; column <= size; ++column) rows[row][column] -= target[row] * target[column];
      }
    }
  }

  // Appends the whitened balances, and the lower triangle of their whitening by rows of blocks.
  void append_balances(MatrixList<double>& blocks, UninitializedVector<Matrix2>& whitenings) const {
    const std::size_t count = conductors_.size();
    whitenings.resize(whitenings.size() + get_whitening_size());
    Matrix2* const whitening = whitenings.data() + whitenings.size() - get_whitening_size();
    whiten_balances(whitening);
    const MatrixView<double> block =
        blocks.append_matrix(kUnknownsPerVariable * count, (kUnknownsPerVariable * variables_.size()) + 1);
    std::ranges::fill(block.get_entries(), 0.0);
    for (std::size_t slot = 0, end = count; slot < count; ++slot) {
      const auto add_derivative = [&](std::size_t position, const Matrix2& derivative) {
        for (std::size_t row = slot; row < count; ++row)
          add_block(whitening[get_position(row, slot)] * derivative, block[2 * row] + (2 * position),
                    block.column_count);
      };
      // The variables are in the order of their first use.
      const auto find_position = [&](Index variable) -> std::size_t {
        const Index index = partition_.trunk_indices[variable];
        if (end < variables_.size() && variables_[end] == index) return end++;
        return std::ranges::find(variables_, index) - variables_.begin();
      };
      for (std::size_t other = 0; other < count; ++other)
        add_derivative(other, load_block(get_block((2 * slot) + 1, 2 * other), stride_));
      const Row& row = problem_.rows[conductors_[slot].balance_row];
      const auto terms = problem_.get_terms(row);
      for (const Term& term : terms.subspan(1)) {
        if (partition_.is_in_trunk(term))
          add_derivative(find_position(term.variable), Matrix2::create_product(to_vector(term.coefficient)));
      }
      if (row.load_factor != kNoIndex) {
        add_derivative(find_position(row.load_factor), get_current_map(get_row_voltage(row, terms, problem_.values)) *
                                                           Matrix2::create_product(-to_vector(row.base_power)));
      }
      for (std::size_t index = slot; index < count; ++index) {
        const Vector2 residual = whitening[get_position(index, slot)] * load_vector(get_vector((2 * slot) + 1));
        block[2 * index][block.column_count - 1] += residual[0];
        block[(2 * index) + 1][block.column_count - 1] += residual[1];
      }
    }
  }

  [[nodiscard]] std::size_t get_whitening_size() const { return get_position(conductors_.size(), 0); }

  // Replaces the state by the solution. `steps` are those of the trunk, and `covariance` is the joint one of the
  // voltages and the whitened `balances`.
  void write_solution(MatrixView<const double> balances, const Matrix2* whitening, std::span<const double> steps,
                      MatrixView<const double> covariance) const {
    const std::size_t count = conductors_.size();
    std::array<Vector2, kLargestConductorCount> residuals{};
    for (std::size_t slot = 0; slot < count; ++slot) {
      residuals[slot] =
          Vector2{balances[2 * slot][balances.column_count - 1], balances[(2 * slot) + 1][balances.column_count - 1]};
      for (std::size_t position = 0; position < variables_.size(); ++position) {
        residuals[slot] -= load_block(balances[2 * slot] + (2 * position), balances.column_count) *
                           load_vector(&steps[kUnknownsPerVariable * variables_[position]]);
      }
    }
    // Multiplies the odd blocks of `pairs` by the transposed whitening.
    using Pairs = std::array<Matrix2, kLargestSize>;
    const auto apply_whitening = [&](Pairs& pairs) {
      for (std::size_t slot = 0; slot < count; ++slot) {
        Matrix2 sum = whitening[get_position(slot, slot)].transpose() * pairs[(2 * slot) + 1];
        for (std::size_t row = slot + 1; row < count; ++row)
          sum += whitening[get_position(row, slot)].transpose() * pairs[(2 * row) + 1];
        pairs[(2 * slot) + 1] = sum;
      }
    };
    std::array<Pairs, kLargestSize> blocks;  // NOLINT(*-member-init): by column, and then transposed by row
    for (std::size_t column = 0; column < 2 * count; ++column) {
      for (std::size_t row = 0; row < 2 * count; ++row)
        blocks[column][row] = load_block(covariance[2 * row] + (2 * column), covariance.column_count);
      if (column % 2 == 1) blocks[column][column] += -Matrix2::create_identity();
      apply_whitening(blocks[column]);
    }
    for (std::size_t row = 0; row < 2 * count; ++row) {
      Pairs pairs;  // NOLINT(*-member-init)
      for (std::size_t column = 0; column < 2 * count; ++column) pairs[column] = blocks[column][row].transpose();
      apply_whitening(pairs);
      for (std::size_t column = 0; column < 2 * count; ++column)
        store_block(pairs[column].transpose(), get_block(row, column), stride_);
    }
    for (std::size_t slot = 0; slot < count; ++slot) {
      Vector2 multiplier{};
      for (std::size_t row = slot; row < count; ++row)
        multiplier -= whitening[get_position(row, slot)].transpose() * residuals[row];
      store_vector(load_vector(&steps[kUnknownsPerVariable * variables_[slot]]), get_vector(2 * slot));
      store_vector(multiplier, get_vector((2 * slot) + 1));
    }
  }

 private:
  static constexpr std::size_t kLargestSize = kUnknownsPerVariable * kLargestConductorCount;

  // Relative to a variance. A larger floor would hide the stray admittances that fix a floating zero sequence.
  static constexpr double kVarianceRoundingError = 2e-15;

  static std::size_t get_position(std::size_t row, std::size_t column) { return (row * (row + 1) / 2) + column; }

  // The arguments count pairs of unknowns.
  [[nodiscard]] double* get_block(std::size_t row, std::size_t column) const {
    return state_ + (kUnknownsPerVariable * ((row * stride_) + column));
  }
  [[nodiscard]] double* get_vector(std::size_t column) const { return get_block(2 * conductors_.size(), column); }

  // The currents of a delta winding have an exact sum, so a remainder can be a rounding error, and indefinite. Returns
  // it with no eigenvalue below `floor`. A heavier row would turn the rounding of its residual into a large multiplier.
  static Matrix2 raise_eigenvalues(const Matrix2& remainder, double floor) {
    const double mixed = (remainder(0, 1) + remainder(1, 0)) / 2;
    const double radius = std::sqrt(square((remainder(0, 0) - remainder(1, 1)) / 2) + square(mixed));
    const double shift = floor + std::max(radius - (sum_entries(remainder.get_diagonal()) / 2), 0.0);
    return Matrix2::create_symmetric(remainder(0, 0) + shift, mixed, remainder(1, 1) + shift);
  }

  // Inverts the block Cholesky factor of the covariance of the balances, one row at a time.
  void whiten_balances(Matrix2* whitening) const {
    for (std::size_t slot = 0; slot < conductors_.size(); ++slot) {
      const auto get_covariance = [&](std::size_t other) {
        return -load_block(get_block((2 * slot) + 1, (2 * other) + 1), stride_);
      };
      Matrix2* const own = whitening + get_position(slot, 0);
      const double floor = sum_entries(get_covariance(slot).get_diagonal()) * kVarianceRoundingError;
      Matrix2 remainder = get_covariance(slot);
      std::fill_n(own, slot, Matrix2{});
      for (std::size_t row = 0; row < slot; ++row) {
        Matrix2 share{};
        for (std::size_t column = 0; column <= row; ++column)
          share += get_covariance(column) * whitening[get_position(row, column)].transpose();
        remainder += -(share * share.transpose());
        for (std::size_t column = 0; column <= row; ++column)
          own[column] += -(share * whitening[get_position(row, column)]);
      }
      own[slot] = compute_whitening(slot == 0 ? remainder : raise_eigenvalues(remainder, floor));
      for (std::size_t column = 0; column < slot; ++column) own[column] = own[slot] * own[column];
    }
  }

  const Problem& problem_;
  const Partition& partition_;
  const LateralNode& node_;
  std::span<const LateralConductor> conductors_;
  std::span<const Index> variables_;  // of the block of the balances, as indices into the trunk
  double* state_;
  std::size_t stride_;
};

}  // namespace gridse::estimation
