#include "estimation/error_model/load_profile.h"

#include <vector>

#include "estimation/error_model/constants.h"
#include "estimation/linear/complex_math.h"
#include "estimation/median.h"

namespace gridse::estimation {

// The defaults enter as further samples, which decide where few appliances are metered.
LoadProfile fit_load_profile(std::span<const Complex> ratios) {
  thread_local std::vector<double> samples;
  samples.assign(2, kDefaultLoadLevel);
  for (const Complex ratio : ratios) samples.push_back(ratio.real());
  const double level = compute_median(samples);

  // Nine in ten deviations are within two standard deviations.
  samples.assign(1, square(2 * kDefaultLoadSpread));
  for (const Complex ratio : ratios) samples.push_back(compute_squared_magnitude(ratio - level));
  const double deviation = std::sqrt(select_rank(samples, 9 * samples.size() / 10));
  const double spread = std::clamp(deviation / 2, kSmallestLoadSpread, kArbitraryLoadRatio / 2);
  const double upper_quartile = std::sqrt(select_rank(samples, 3 * samples.size() / 4));
  const double sample_count = static_cast<double>(ratios.size()) + square(kDefaultLoadSpread / kSmallestLoadSpread);
  return {level, spread, std::sqrt((square(spread) / sample_count) + square(kSectionLevelSigma)),
          std::max(upper_quartile, std::abs(level)) < kArbitraryLoadRatio};
}

}  // namespace gridse::estimation
