#pragma once

// The samples of one error are signs, so that they have exactly its variance.

#include <random>

#include "grid/types.h"

namespace gridse::study {

inline constexpr int kSampleCount = 32;

// One bit for each component of each sample.
struct SignSamples {
  [[nodiscard]] double get_sign(int sample, std::size_t component = 0) const {
    return ((bits >> ((2 * sample) + component)) & 1) == 0 ? 1 : -1;
  }

  std::uint64_t bits = 0;
};

// Its sequence is fixed, so that equal requests get equal responses.
class SignGenerator {
 public:
  SignSamples draw_samples() { return {engine_()}; }

 private:
  std::mt19937_64 engine_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

}  // namespace gridse::study
