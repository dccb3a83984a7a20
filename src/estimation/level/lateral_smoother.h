#pragma once

// Exact elimination of the laterals (level/partition.h): a Kalman smoother on a tree.
//
// Observations are held as information, and balances and drops as covariances with a multiplier. So a missing reading
// and an exact equation both add zero, and nothing cancels at a short cable. A bus has the unknowns n = (step of V,
// multiplier of its balance), and its branch b = (multiplier of its drop, step of the current J from the bus into it).
// With p the parent's n:
//
//   K n + b = k          K = [information of V, derivative of the balance'; that derivative, -its covariance]
//   n + B b = c + F' p   B = [-covariance of the drop, -impedance; -impedance', information of J]
//
// These are the equations of a ladder network with matrices for admittances. With N = inverse(1 - B K), eliminating the
// node adds F K N F' to the parent's K. F is the identity unless the branch has a ratio or an observation.

#include "estimation/level/partition.h"
#include "estimation/level/posterior.h"
#include "estimation/linear/matrix4.h"

namespace gridse::estimation {

// K and k, or the solution n with its block of the inverse of the whole system's matrix.
template <typename Block>
struct BasicNodeState {
  Matrix4<Block> matrix;
  Vector4<Block> vector;
};
using NodeState = BasicNodeState<Matrix2>;

// Returns what the laterals add to each junction. That is valid until this thread's next call.
std::span<const NodeState> eliminate_laterals(const Problem& problem, const Partition& partition);

// Fills the entries of the laterals' variables and rows, given the solution at each junction. This thread's last call
// of eliminate_laterals must have had the same problem and partition.
void solve_laterals(const Problem& problem, const Partition& partition, std::span<const NodeState> junctions,
                    Detail detail, Posterior& posterior);

}  // namespace gridse::estimation
