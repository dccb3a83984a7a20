#pragma once

// Exact elimination of the laterals (level/partition.h): a Kalman smoother on a tree.
//
// Observations are held as information, and balances and drops as covariances with a multiplier. So a missing reading
// and an exact equation both add zero, and nothing cancels at a short cable. A bus has the unknowns n = (step of V,
// multiplier of its balance), and its branch b = (multiplier of its drop, step of J). With p the parent's n:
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
struct NodeState {
  Matrix4 matrix;
  Vector4 vector;
};

class LateralSmoother {
 public:
  // Returns what the laterals add to each junction. That is valid until this thread's next call of either method.
  std::span<const NodeState> eliminate_laterals(const Problem& problem, const Partition& partition);
  // Fills the entries of the laterals' variables and rows, given the solution at each junction.
  void solve_laterals(const Problem& problem, const Partition& partition, std::span<const NodeState> junctions,
                      Detail detail, Posterior& posterior) const;

  void prefetch_data() const { prefetch_arrays(conditionals_, couplings_); }

 private:
  // n = node_offset + N F' p and b = branch_offset - K N F' p.
  struct NodeConditional {
    Matrix4 gain;        // N
    Matrix4 admittance;  // K N
    Matrix4 impedance;   // N B
    Vector4 node_offset;
    Vector4 branch_offset;
  };
  // For a node that is not plain. An observation of a flow at the bus's end couples V and J. Substituting `shear` b for
  // b removes that term.
  struct Coupling {
    Matrix4 parent;  // F
    Matrix4 shear;
  };

  static Coupling add_flow_observations(const Problem& problem, const Partition& partition, const LateralNode& node,
                                        NodeState& bus, NodeState& branch, NodeState& parent);
  static void solve_branch(const Problem& problem, const Partition& partition, const LateralNode& node,
                           const NodeConditional& conditional, const Coupling* coupling, const NodeState& parent,
                           const NodeState& input, Posterior& posterior);

  UninitializedVector<NodeConditional> conditionals_;
  std::vector<Coupling> couplings_;
};

}  // namespace gridse::estimation
