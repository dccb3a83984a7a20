#pragma once

#include <cstdint>

namespace gridse::estimation {

// An element of the prime field of order 2^61 - 1. Its arithmetic is exact, so rank needs no tolerance.
struct Residue {
  static constexpr unsigned kBitCount = 61;
  static constexpr std::uint64_t kModulus = (std::uint64_t{1} << kBitCount) - 1;

  std::uint64_t value = 0;

  // Returns a pseudo-random element that depends only on `key` and `salt`.
  static Residue draw_generic(std::int32_t key, std::uint32_t salt) {
    std::uint64_t state = (std::uint64_t{salt} << 32U) + static_cast<std::uint32_t>(key);
    for (int round = 0; round < 3; ++round) {
      state = (state + 0x0123'4567'89ab'cdefU) * 0x9e37'79b9'7f4a'7c15U;
      state ^= state >> 29U;
    }
    return {state >> 4U};
  }

  [[nodiscard]] bool is_zero() const { return value == 0; }
  bool operator==(const Residue&) const = default;

  friend Residue operator+(Residue left, Residue right) {
    const std::uint64_t sum = left.value + right.value;
    return {sum >= kModulus ? sum - kModulus : sum};
  }
  friend Residue operator-(Residue left, Residue right) { return left + Residue{kModulus - right.value}; }
  Residue operator-() const { return Residue{} - *this; }
  friend Residue operator*(Residue left, Residue right) {
    const __uint128_t product = static_cast<__uint128_t>(left.value) * right.value;
    return Residue{static_cast<std::uint64_t>(product) & kModulus} +
           Residue{static_cast<std::uint64_t>(product >> kBitCount)};
  }

  // Returns first * second + third * fourth, with one reduction.
  static Residue add_products(Residue first, Residue second, Residue third, Residue fourth) {
    const __uint128_t sum =
        (static_cast<__uint128_t>(first.value) * second.value) + (static_cast<__uint128_t>(third.value) * fourth.value);
    const std::uint64_t folded =
        (static_cast<std::uint64_t>(sum) & kModulus) + static_cast<std::uint64_t>(sum >> kBitCount);
    return Residue{folded & kModulus} + Residue{folded >> kBitCount};
  }

  [[nodiscard]] Residue compute_inverse() const {
    Residue inverse{1};
    Residue power = *this;
    for (std::uint64_t exponent = kModulus - 2; exponent != 0; exponent >>= 1U) {
      if ((exponent & 1U) != 0) inverse = inverse * power;
      power = power * power;
    }
    return inverse;
  }
};

}  // namespace gridse::estimation
