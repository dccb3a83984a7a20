#pragma once

// Exact elimination of the laterals (level/laterals.h): a Kalman smoother on a tree.
//
// Observations are held as information, and balances and drops as covariances with a multiplier. So a missing reading
// and an exact equation both add zero, and nothing cancels at a short cable. Each conductor of a node has the unknowns
// n = (step of V, multiplier of its balance), and its wire b = (multiplier of its drop, step of the current J from the
// node into it). With p the parent's n:
//
//   K n + b = k          K = [information of V, derivative of the balances'; that derivative, -their covariance]
//   n + B b = c + F' p   B = [-covariance of the drops, -impedances; -impedances', information of J]
//
// These are the equations of a ladder network with matrices for admittances. With N = inverse(1 - B K), eliminating the
// node adds F K N F' to the parent's K. F only selects conductors, unless the branch is coupled.
//
// A state is a symmetric matrix and one further row: K and k, or the node's block of the inverse of the whole system's
// matrix and the solution n.

#include "estimation/level/partition.h"
#include "estimation/level/posterior.h"

namespace gridse::estimation {

// Returns all states, of which those of the junctions have K and k. They are valid until this thread's next call.
double* eliminate_laterals(const Problem& problem, const Partition& partition);

// Fills the entries of the laterals' variables and rows. This thread's last call of eliminate_laterals must have had
// the same problem and partition, and the states of the junctions must have been replaced by their solutions.
void solve_laterals(const Problem& problem, const Partition& partition, Detail detail, Posterior& posterior);

// Returns the map from an error of the power of a balance to that of its current.
inline Matrix2 get_current_map(Complex voltage) {
  return Matrix2::create_conjugate_product(invert_conjugate(to_vector(voltage)));
}

}  // namespace gridse::estimation
