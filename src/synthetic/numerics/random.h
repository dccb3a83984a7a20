#pragma once

// A counter-based random number generator (SplitMix64). A stream is a pure function of its key, so any process can
// draw the numbers of one (seed, purpose, snapshot, element) without drawing the others. The distributions are defined
// here because those of <random> differ between standard libraries.

#include <cstdint>
#include <numbers>
#include <utility>
#include <vector>

#include "grid/types.h"
#include "synthetic/numerics/portable_math.h"

namespace gridse::synthetic {

// Separates the streams, so that enabling one option does not change the numbers that another one draws.
enum class RandomPurpose : std::uint8_t {
  kLayout,
  kIdentifiers,
  kTies,
  kSensors,
  kSwitching,
  kUnreportedSwitching,
  kLoadPhase,
  kLoadFluctuation,
  kNoise,
  kGrossError,
  kSensorDropout,
  kStreamDropout,
  kRegionSeed,
  kBorderNodes,
  kTolerances,
  kWrongTap,
  kCapacitors,
  kCustomerMeter,
  kForecastError,
  kPersistentFault,
  kPersistentFaultSize,
  kSpike,
  kOutageLength,
  kOutage,
  kFrameJitter,
  kPhases,
};

class Random {
 public:
  Random(std::uint64_t seed, RandomPurpose purpose, std::uint64_t snapshot_index = 0, std::uint64_t element_index = 0) {
    for (const std::uint64_t word : {seed, static_cast<std::uint64_t>(purpose), snapshot_index, element_index}) {
      state_ ^= word;
      state_ = draw_bits();
    }
  }

  std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15U;
    bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
    bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
    return bits ^ (bits >> 31U);
  }

  // Uniform on [lower, upper).
  double draw_uniform(double lower = 0, double upper = 1) {
    return lower + (upper - lower) * static_cast<double>(draw_bits() >> 11U) * 0x1p-53;
  }

  // Uniform on [0, count). Requires count > 0.
  Index draw_index(std::size_t count) { return static_cast<Index>(draw_bits() % count); }

  bool draw_bernoulli(double probability) { return draw_uniform() < probability; }
  double draw_sign() { return draw_bernoulli(0.5) ? 1 : -1; }
  Complex draw_unit_phasor() { return make_unit_phasor(draw_uniform(-std::numbers::pi, std::numbers::pi)); }

  // Returns two independent standard normal values as the real and imaginary parts (Marsaglia's polar method).
  Complex draw_normal_pair() {
    while (true) {
      const Complex point{draw_uniform(-1, 1), draw_uniform(-1, 1)};
      const double norm = std::norm(point);
      if (norm > 0 && norm < 1) return point * std::sqrt(-2 * compute_log(norm) / norm);
    }
  }

  double draw_lognormal(double median, double log_sigma) {
    return median * compute_exp(log_sigma * draw_normal_pair().real());
  }

  template <typename Range>
  auto draw_element(const Range& range) {
    return range[draw_index(range.size())];
  }

  template <typename Element>
  void shuffle_elements(std::vector<Element>& elements) {
    for (std::size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[draw_index(count)]);
    }
  }

 private:
  std::uint64_t state_ = 0;
};

}  // namespace gridse::synthetic
