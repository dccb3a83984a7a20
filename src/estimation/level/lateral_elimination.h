#pragma once

// Exact elimination of the laterals (level/partition.h) in 2 by 2 blocks: a Kalman smoother on a tree.
//
// Once its children are eliminated, a bus with the step x has one balance equation and one quadratic cost:
//
//   A x + E (parent's x - x) = r - error, with the covariance S        x' L x / 2 - h' x, from other readings
//
// Eliminating the bus adds to A, r, S, L and h of its parent. Errors of injections are held as covariances and voltage
// readings as information, so a zero injection or a bus without a voltage reading adds zero, and nothing cancels at a
// short cable. An unmeasured injection would add infinity, so it needs a prior.
//
// The way down yields x and the multiplier y = inverse(S) error. An injection's residual is its variance times y.

#include "estimation/level/partition.h"
#include "estimation/linear/matrix2.h"

namespace gridse::estimation {

struct NodeSolution {
  Vector2 step;
  Vector2 multiplier;
};

// The 4 by 4 matrix Z = [step, cross'; cross, -multiplier].
struct NodeCovariance {
  Matrix2 step;
  Matrix2 cross;  // the derivative of y by h
  Matrix2 multiplier;

  // Returns the two blocks of Z [by_step, by_multiplier]'.
  [[nodiscard]] std::pair<Matrix2, Matrix2> multiply_transposed(const Matrix2& by_step,
                                                                const Matrix2& by_multiplier) const {
    return {(by_step * step + by_multiplier * cross).transpose(),
            (by_step * cross.transpose() - by_multiplier * multiplier).transpose()};
  }
};

// A junction's rows are `whitening` times the weighted rows of its measurement, whose errors include the laterals'.
struct JunctionScaling {
  Matrix2 whitening;
  Matrix2 row_weights;  // from the balance equation to the rows
};

struct LateralWeights {
  double prior = 0;      // of the row x = 0 for each unknown that is not on the border
  double injection = 0;  // of the voltage that an unmeasured injection drops
};

// The weighted rows of a LateralFlow: difference (x - parent's x) + common parent's x = right_side.
struct FlowRows {
  Matrix2 difference;
  Matrix2 common;
  Vector2 right_side;
};

class LateralElimination {
 public:
  // Linearizes and eliminates. Appends one block per trunk bus.
  void eliminate_laterals(const Problem& problem, const Partition& partition, Linearization linearization,
                          LateralWeights weights, MatrixList<double>& blocks);
  // Adds the laterals to the linearized `rows` of the next junction, whose measurement is `item`.
  // Must follow eliminate_laterals on the same thread, once for each junction.
  void complete_junction(const Measurement& item, Complex voltage, Linearization linearization,
                         MatrixView<double> rows);

  [[nodiscard]] const JunctionScaling& get_junction(std::size_t junction) const { return junctions_[junction]; }
  [[nodiscard]] std::span<const FlowRows> get_flows() const { return flows_; }
  // Both fill the entries of the lateral buses from those of the junctions.
  void substitute_back(const Partition& partition, std::span<NodeSolution> nodes) const;
  void propagate_covariances(const Partition& partition, std::span<NodeCovariance> nodes) const;

  // Returns the covariance of the left sides of `rows`, which belong to the branch above `node`.
  [[nodiscard]] Matrix2 compute_flow_covariance(const FlowRows& rows, Index node, const NodeCovariance& parent) const {
    const Conditional& own = conditionals_[node];
    const Matrix2 by_step = rows.common + rows.difference * (own.step_by_step - Matrix2::create_identity());
    const Matrix2 by_multiplier = rows.difference * own.step_by_multiplier;
    const auto [first, second] = parent.multiply_transposed(by_step, by_multiplier);
    return rows.difference * own.covariance.step * rows.difference.transpose() + by_step * first +
           by_multiplier * second;
  }

  void prefetch_data() const { prefetch_arrays(conditionals_, junctions_, flows_); }

 private:
  struct Sums;
  struct Cost;
  struct Workspace;
  // A bus's solution as a function of its parent's.
  struct Conditional {
    NodeSolution offset;
    Matrix2 step_by_step;
    Matrix2 step_by_multiplier;
    Matrix2 multiplier_by_step;
    Matrix2 multiplier_by_multiplier;
    NodeCovariance covariance;
  };

  static Workspace& get_workspace();
  static void add_voltage_readings(const Problem& problem, const Partition& partition, double prior_weight);
  static void linearize_branches(const Problem& problem, const Partition& partition);
  void add_flow_readings(const Problem& problem, const Partition& partition, Linearization linearization);
  void eliminate_bus(const LateralBus& lateral, std::size_t node, const Measurement& item, Linearization linearization,
                     Workspace& workspace);

  UninitializedVector<Conditional> conditionals_;
  UninitializedVector<JunctionScaling> junctions_;
  UninitializedVector<FlowRows> flows_;
};

}  // namespace gridse::estimation
