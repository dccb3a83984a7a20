#pragma once

// The resolution of published values. Their lower bits would be noise, which no codec can compress. They are rounded
// once, before anything is derived from them. The stored format depends on these steps (results/coded_tables.h).

#include <bit>
#include <cmath>
#include <cstdint>

#include "estimation/result.h"

namespace gridse::estimation {

// A standard deviation keeps 8 of the 52 bits of its fraction.
inline constexpr int kDroppedSigmaBitCount = 44;

// Returns 0 for 0.
inline double round_down_to_power_of_two(double number) {
  return std::bit_cast<double>(std::bit_cast<std::uint64_t>(number) & 0x7FF0'0000'0000'0000);
}

// Of the magnitude in per unit, and of the angle in rad. It is finer than that of a current, because the difference of
// neighboring voltages is known much better than either.
inline double get_voltage_step(double u_sigma_pu) { return round_down_to_power_of_two(u_sigma_pu) * 0x1p-12; }

inline double get_current_step(double current_sigma) { return round_down_to_power_of_two(current_sigma) * 0x1p-8; }

inline double round_sigma(double sigma) {
  constexpr std::uint64_t kUnit = std::uint64_t{1} << kDroppedSigmaBitCount;
  return std::bit_cast<double>((std::bit_cast<std::uint64_t>(sigma) + (kUnit / 2)) & ~(kUnit - 1));
}

// Adding 0 turns -0 into 0.
inline double round_to_step(double value, double step) {
  return std::isnormal(step) ? (std::rint(value / step) * step) + 0.0 : value;
}

inline BusEstimate round_bus_estimate(BusEstimate bus) {
  bus.u_sigma_pu = round_sigma(bus.u_sigma_pu);
  bus.u_pu = round_to_step(bus.u_pu, get_voltage_step(bus.u_sigma_pu));
  bus.u_angle = round_to_step(bus.u_angle, get_voltage_step(bus.u_sigma_pu));
  return bus;
}

inline BranchError round_branch_error(Complex current_correction, double current_sigma) {
  const auto sigma = static_cast<float>(round_sigma(current_sigma));
  const auto round_part = [step = get_current_step(sigma)](double part) {
    return static_cast<float>(round_to_step(part, step));
  };
  return {{round_part(current_correction.real()), round_part(current_correction.imag())}, sigma};
}

}  // namespace gridse::estimation
