#pragma once

#include <complex>
#include <cstdint>

namespace gridse {

// External identifier: a power-grid-model component ID, a zone ID or a feeder ID.
using Id = std::int32_t;
// Position in a vector.
using Index = std::uint32_t;
using Complex = std::complex<double>;

// Three-phase base power of the per-unit system, in VA.
inline constexpr double kBasePower = 1e6;

}  // namespace gridse
