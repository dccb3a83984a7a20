#pragma once

// Balanced per-unit models of the power-grid-model branch components and of shunts.
//
//   from --( N : 1 )--+--[ y ]--+-- to        y  series admittance, on the to-side base
//                    h/2       h/2            h  total shunt admittance, on the to-side base
//                     |         |             N  complex ratio
//
// Every function requires a validated element. Rated voltages are those of its nodes, in V line to line.

#include <array>
#include <numbers>
#include <optional>

#include "grid/components.h"

namespace gridse::grid {

// Independent of the branch's statuses.
struct BranchModel {
  Complex series_admittance;
  Complex shunt_admittance;
  Complex ratio{1, 0};
  // Relative change of |ratio| when tap_pos increases by one; 0 without a tap changer.
  double tap_step = 0;
  // i_n in A for a line, else sn in VA.
  std::optional<double> rating;
  // The largest relative change of |ratio| by any other tap_pos; empty without a tap changer.
  std::optional<double> tap_range;
};

// The current into the branch at end i is the sum over j of matrix[i][j] * U(end j). End 0 is the from end.
using AdmittanceMatrix = std::array<std::array<Complex, 2>, 2>;

constexpr double compute_base_impedance(double u_rated) { return u_rated * u_rated / kBasePower; }
constexpr double compute_base_current(double u_rated) { return kBasePower / (std::numbers::sqrt3 * u_rated); }

// The model of a link whose nodes are not merged.
inline constexpr BranchModel kLinkModel{.series_admittance = {1e8, 1e8}};

BranchModel compute_line_model(const Line& line, double u_rated, double frequency_hz);
BranchModel compute_generic_branch_model(const GenericBranch& branch, double u_rated_to);
BranchModel compute_transformer_model(const Transformer& transformer, double u_rated_from, double u_rated_to);
// The leg from the node of transformer.sides[side] to the star point, which is rated like the node of side 0.
BranchModel compute_leg_model(const ThreeWindingTransformer& transformer, std::size_t side, double u_rated_side,
                              double u_rated_star);

// The row and the column of an open end are zero. A branch with one closed end still draws its charging current.
AdmittanceMatrix compute_admittance_matrix(const BranchModel& model, bool is_from_closed, bool is_to_closed);

Complex compute_shunt_admittance(const Shunt& shunt, double u_rated);

}  // namespace gridse::grid
