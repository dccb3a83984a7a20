#pragma once

// The equations of one node of a lateral (level/lateral_smoother.h). A Block is a Matrix2, or a LaneMatrix with a node
// in each lane.

#include "estimation/level/lateral_smoother.h"

namespace gridse::estimation {

// The upper triangle and the vector of a state, beginning with the entries of the voltage.
template <typename Real>
using PackedState = std::array<Real, 16>;

template <typename Block>
PackedState<typename Block::Scalar> pack_state(const BasicNodeState<Block>& state) {
  const auto& [own, mixed, unused, other] = state.matrix;
  const auto& [top, bottom] = state.vector;
  return {own(0, 0),   own(0, 1),   own(1, 1),   top[0],      top[1],      other(0, 0), other(0, 1),
          other(1, 1), mixed(0, 0), mixed(1, 0), mixed(0, 1), mixed(1, 1), bottom[0],   bottom[1]};
}

template <typename Block>
BasicNodeState<Block> unpack_state(const PackedState<typename Block::Scalar>& packed) {
  const auto get_vector = [&](std::size_t first) { return typename Block::Vector{packed[first], packed[first + 1]}; };
  const Block mixed = Block::create_from_columns(get_vector(8), get_vector(10));
  return {{Block::create_symmetric(packed[0], packed[1], packed[2]), mixed, mixed.transpose(),
           Block::create_symmetric(packed[5], packed[6], packed[7])},
          {get_vector(3), get_vector(12)}};
}

// A row's covariance, and its product with the transposed map from the row's error to that of the node's equation.
template <typename Block>
struct RowError {
  Block covariance;
  Block response;

  // The row's multiplier is -map' times the equation's, whose covariance is minus its `block` of the inverse matrix.
  [[nodiscard]] Block::Vector compute_residual(const Block::Vector& multiplier) const {
    return -(response * multiplier);
  }
  [[nodiscard]] Block compute_covariance(const Block& block) const {
    return covariance + response.transform_covariance(block);
  }
};

template <typename Pair>
struct alignas(64) VoltageInput {
  Pair voltage;
  Pair target;  // the magnitude, and the residual of the angle
  Pair variance;

  // Returns the residual and its derivative.
  [[nodiscard]] auto linearize() const {
    const auto magnitude = compute_square_roots(voltage.compute_squared_magnitude());
    return std::pair(Pair{target.first - magnitude, target.second}, differentiate_polar_form(voltage, magnitude));
  }
};

template <typename Pair>
struct alignas(64) NodeInput {
  // Of the balance. The current is the sum of all that leave the bus.
  Pair voltage;
  Pair admittance;
  Pair current;
  Pair power;
  Pair power_variance;
  // Of the drop row. `voltages` is the sum of their terms.
  Pair own_coefficient;
  Pair to_voltage;
  Pair voltages;
  Pair impedance;
  Pair branch_current;
  Pair drop_variance;
  Pair error_variances;  // the error sizes times the squared tolerances
};

// Returns K and k without the observations.
template <typename Real, typename Block = LaneMatrix<Real>>
BasicNodeState<Block> linearize_bus(const NodeInput<LanePair<Real>>& input, RowError<Block>& error) {
  const LanePair<Real> factor = input.voltage * (1 / input.voltage.compute_squared_magnitude());
  const Block map = Block::create_conjugate_product(factor);
  const Block derivative =
      Block::create_product(input.admittance) + Block::create_conjugate_product(factor * input.current);
  error = {Block::create_symmetric(input.power_variance.first, Real{}, input.power_variance.second),
           map.scale_columns(input.power_variance).transpose()};
  return {{Block{}, derivative.transpose(), derivative, -(map * error.response)},
          {LanePair<Real>(), map * input.power - input.current}};
}

// Returns B and c without the observations.
template <typename Real, typename Block = LaneMatrix<Real>>
BasicNodeState<Block> linearize_branch(NodeInput<LanePair<Real>> input, const Real& extra_resistance,
                                       RowError<Block>& error) {
  const auto [impedance_variance, ratio_variance] = input.error_variances;
  input.drop_variance.first += compute_ratio_shape<Real>(input.to_voltage, ratio_variance);
  const Block covariance =
      compute_impedance_shape<Real>(input.to_voltage.conjugate() * input.impedance * input.branch_current,
                                    impedance_variance)
          .add_diagonal(input.drop_variance);
  input.impedance.first += extra_resistance;

  const Real scale = 1 / input.own_coefficient.compute_squared_magnitude();
  const LanePair<Real> inverse = input.own_coefficient.conjugate() * scale;
  const Block map =
      Block::create_product(inverse * input.to_voltage * (1 / input.to_voltage.compute_squared_magnitude()));
  error = {covariance, covariance * map.transpose()};
  const Block impedance = Block::create_product(-input.impedance * scale);
  return {{-(map * error.response).mirror_triangle(), impedance, impedance.transpose(), Block{}},
          {-(inverse * (input.voltages + input.impedance * input.branch_current)), LanePair<Real>()}};
}

// n = N (F' p + node_offset) and b = branch_offset - K N F' p. Below, `input` is F' p.
template <typename Block>
struct NodeConditional {
  using State = BasicNodeState<Block>;

  Matrix4<Block> gain;        // N
  Matrix4<Block> admittance;  // K N
  Vector4<Block> node_offset;
  Vector4<Block> branch_offset;

  static NodeConditional eliminate_node(const State& bus, const State& branch) {
    const Matrix4<Block> gain = (branch.matrix * bus.matrix).subtract_from_identity().invert();
    const Matrix4<Block> admittance = (bus.matrix * gain).mirror_triangle();
    return {gain, admittance, branch.vector - branch.matrix * bus.vector,
            gain.transpose() * bus.vector - admittance * branch.vector};
  }

  [[nodiscard]] State solve_bus(const State& input, const State& branch) const {
    return {gain * (input.matrix * gain.transpose() - branch.matrix), gain * (input.vector + node_offset)};
  }
  [[nodiscard]] Matrix4<Block> compute_remainder(const State& input) const {
    return (input.matrix * admittance).subtract_from_identity();
  }
  [[nodiscard]] State solve_branch(const State& input) const {
    return {Matrix4<Block>{} - admittance * compute_remainder(input), branch_offset - admittance * input.vector};
  }
};

}  // namespace gridse::estimation
