#pragma once

// Reduces the phase-to-ground voltages of one sensor to a balanced reading (journal/phase-voltages.md).

#include <boost/container/static_vector.hpp>
#include <complex>
#include <numbers>
#include <optional>

#include "grid/reading.h"

namespace gridse::grid {

// Adding `phase * kPhaseShift` to the angles of a positive-sequence system aligns them with phase a.
inline constexpr double kPhaseShift = 2 * std::numbers::pi / 3;

// Unlike std::polar, this accepts the negative magnitude that a faulty sensor may report.
inline std::complex<double> make_phasor(double magnitude, double angle) {
  return {magnitude * std::cos(angle), magnitude * std::sin(angle)};
}

struct PhaseVoltage {
  std::size_t phase = 0;
  double magnitude = 0;  // pu
  std::optional<double> angle;
};
using PhaseVoltages = boost::container::static_vector<PhaseVoltage, 3>;

// `voltages` is not empty, and `variance` is that of each. The result is the positive sequence, also during an earth
// fault, which displaces all phases alike, and behind a blown fuse, which lowers one.
Reading combine_phase_voltages(const PhaseVoltages& voltages, double variance);

}  // namespace gridse::grid
