#pragma once

// Per-conductor models of branches, in per unit of kBasePower / 3 and of each node's u_rated / sqrt(3).
//
// Every branch has one form. With V the voltages of its pins, J its series currents and I the currents into the pins,
//
//   A V = Z J          one drop equation for each wire or core
//   I   = A^H J + Y V
//
// If A = [T, -1], this is the hybrid two-port V_to = T V_from - Z J. Keeping both halves of A also covers delta coils,
// for which T does not exist, and does not depend on the direction of supply. The models are independent of statuses
// and open conductors.

#include <Eigen/Core>

#include "grid/wiring.h"

namespace gridse::grid {

inline constexpr double kPhaseBasePower = kBasePower / kPhaseCount;
// The terminal number of the star point of a three-winding transformer. It has one conductor per core.
inline constexpr std::uint8_t kStarTerminal = 3;

struct Pin {
  std::uint8_t terminal = 0;
  Conductor conductor = kGround;

  bool operator==(const Pin&) const = default;
};

struct ConductorModel {
  std::vector<Pin> pins;       // all different, and none is ground
  Eigen::MatrixXcd incidence;  // A
  Eigen::MatrixXcd impedance;  // Z
  Eigen::MatrixXcd shunt;      // Y

  // Returns the matrix from V to I, which is not finite if Z is singular.
  [[nodiscard]] Eigen::MatrixXcd compute_admittance() const;
};

// `location` is that of a branch, in a validated network. Throws InputError if the branch lacks
// zero-sequence parameters.
ConductorModel compute_conductor_model(const Network& network, const ElementIndex& index, ElementLocation location);

// Returns the positive-sequence admittance behind which a source has its u_ref.
Complex compute_source_admittance(const Source& source);

// Both return the admittance matrix over the legs of the element's wiring.
Eigen::MatrixXcd compute_leg_admittance(const Shunt& shunt, const Wiring& wiring, bool has_wiring, double u_rated);
Eigen::MatrixXcd compute_leg_admittance(const Source& source, const Wiring& wiring, double u_rated);

// Returns the voltage, in per unit, to which the specified power or the u_ref of an appliance's leg refers.
double get_rated_leg_voltage(const Wiring& wiring, Leg leg, double u_rated);

// Returns the unit phasor of a phase in a positive-sequence system.
Complex get_phase_rotation(std::size_t phase);

}  // namespace gridse::grid
