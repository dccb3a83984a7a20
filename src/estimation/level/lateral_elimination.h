#pragma once

// Exact elimination of the laterals (level/partition.h) in 2 by 2 blocks: a Kalman smoother on a tree.
//
// Once its children are eliminated, a bus with the step x has one balance equation and one quadratic cost:
//
//   A x + E (parent's x - x) = r - error, with the covariance S        x' L x / 2 - h' x, from voltage readings
//
// Eliminating the bus adds to A, r, S, L and h of its parent. Errors of injections are held as covariances and voltage
// readings as information, so a zero injection or a bus without a voltage reading adds zero, and nothing cancels at a
// short cable. An unmeasured injection would add infinity, which is why it belongs to the trunk.
//
// The way down yields x and the multiplier y = inverse(S) error. An injection's residual is its variance times y.

#include "estimation/level/partition.h"
#include "estimation/linear/matrix2.h"

namespace gridse::estimation {

struct NodeSolution {
  Vector2 step;
  Vector2 multiplier;
};

struct NodeCovariance {
  Matrix2 step;
  Matrix2 cross;  // the derivative of y by h
  Matrix2 multiplier;
};

// A junction's rows are `whitening` times the weighted rows of its measurement, whose errors include the laterals'.
struct JunctionScaling {
  Matrix2 whitening;
  Matrix2 row_weights;  // from the balance equation to the rows
};

class LateralElimination {
 public:
  // Linearizes and eliminates with the row prior_weight * x = 0 for each unknown x. Appends one block per junction.
  void eliminate_laterals(const Problem& problem, const Partition& partition, Linearization linearization,
                          double prior_weight, MatrixList<double>& blocks);
  // Adds the laterals to the linearized `rows` of the next junction, whose measurement is `item`.
  // Must follow eliminate_laterals on the same thread, once for each junction.
  void complete_junction(const Measurement& item, Complex voltage, Linearization linearization,
                         MatrixView<double> rows);

  [[nodiscard]] const JunctionScaling& get_junction(std::size_t junction) const { return junctions_[junction]; }
  // Both fill the entries of the lateral buses from those of the junctions.
  void substitute_back(const Partition& partition, std::span<NodeSolution> nodes) const;
  void propagate_covariances(const Partition& partition, std::span<NodeCovariance> nodes) const;

  void prefetch_data() const { prefetch_arrays(conditionals_, junctions_); }

 private:
  struct Sums;
  // A bus's solution as a function of its parent's.
  struct Conditional {
    NodeSolution offset;
    Matrix2 step_by_step;
    Matrix2 step_by_multiplier;
    Matrix2 multiplier_by_step;
    Matrix2 multiplier_by_multiplier;
    NodeCovariance covariance;
  };

  static Buffer<Sums>& get_workspace();
  static Conditional eliminate_bus(const Measurement& item, Linearization linearization, const Sums& sums,
                                   Sums& parent);

  UninitializedVector<Conditional> conditionals_;
  UninitializedVector<JunctionScaling> junctions_;
};

}  // namespace gridse::estimation
