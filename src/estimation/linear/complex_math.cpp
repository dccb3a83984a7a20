#include "estimation/linear/complex_math.h"

#include <array>
#include <bit>
#include <numbers>
#include <numeric>
#include <vector>

#include "estimation/median.h"

namespace gridse::estimation {

double compute_angle(Complex value) {
  // atan(k / 8), for k from 0 to 8.
  static constexpr std::array kAnchors{0.0,
                                       0.12435499454676144,
                                       0.24497866312686414,
                                       0.35877067027057225,
                                       0.4636476090008061,
                                       0.5585993153435624,
                                       0.6435011087932844,
                                       0.7188299996216245,
                                       0.7853981633974483};
  const double real = std::abs(value.real());
  const double imaginary = std::abs(value.imag());
  const auto [smaller, larger] = std::minmax(real, imaginary);
  const double ratio = smaller / larger;
  if (std::isnan(ratio)) return larger == 0 ? 0 : ratio;
  const auto anchor = static_cast<int>((16 * ratio) + 1) / 2;
  // The tangent of the remaining angle is at most 1/16.
  const double tangent = ((8 * smaller) - (anchor * larger)) / ((8 * larger) + (anchor * smaller));
  double series = 0;
  for (const double coefficient : {1.0 / 11, 1.0 / 9, 1.0 / 7, 1.0 / 5, 1.0 / 3, 1.0})
    series = coefficient - (series * (tangent * tangent));
  double angle = kAnchors[anchor] + (series * tangent);
  if (imaginary > real) angle = (std::numbers::pi / 2) - angle;
  return std::copysign(value.real() < 0 ? std::numbers::pi - angle : angle, value.imag());
}

Complex create_rotor(double angle) {
  const double part = wrap_angle(angle) / 8;
  // The Taylor series of the cosine and of the sine over the angle.
  double cosine = 1;
  double sine = 1;
#pragma GCC unroll 7
  for (int order = 14; order > 0; order -= 2) {
    cosine = 1 - (cosine * (square(part) * (1.0 / (order * (order - 1)))));
    sine = 1 - (sine * (square(part) * (1.0 / (order * (order + 1)))));
  }
  Complex rotor(cosine, sine * part);
  for (int count = 0; count < 3; ++count) rotor *= rotor;
  return rotor;
}

double wrap_angle(double angle) {
  return std::abs(angle) <= std::numbers::pi ? angle : std::remainder(angle, 2 * std::numbers::pi);
}

double compute_logarithm(double value) {
  if (!(value > 0 && std::isfinite(value))) return std::log(value);  // which is exact for these
  constexpr unsigned kFractionBitCount = 52;
  constexpr std::uint64_t kHalfBits = std::bit_cast<std::uint64_t>(0.5);
  const auto bits = std::bit_cast<std::uint64_t>(value);
  int exponent = static_cast<int>(bits >> kFractionBitCount) - static_cast<int>(kHalfBits >> kFractionBitCount);
  // The call of frexp would take as long as the rest.
  const double fraction =
      std::numbers::sqrt2 *
      (std::isnormal(value) ? std::bit_cast<double>((bits & ((std::uint64_t{1} << kFractionBitCount) - 1)) | kHalfBits)
                            : std::frexp(value, &exponent));
  const double ratio = (fraction - 1) / (fraction + 1);
  double series = 0;
  for (const double coefficient : {1.0 / 9, 1.0 / 7, 1.0 / 5, 1.0 / 3, 1.0})
    series = coefficient + (series * square(ratio));
  return (2 * ratio * series) + ((exponent - 0.5) * std::numbers::ln2);
}

double compute_exponential(double exponent) {
  constexpr double kLimit = 700;
  if (!(std::abs(exponent) < kLimit)) return exponent < 0 ? 0 : exponent * std::numeric_limits<double>::infinity();
  const auto power = static_cast<std::int64_t>((exponent * std::numbers::log2e) + std::copysign(0.5, exponent));
  const double remainder = exponent - (static_cast<double>(power) * std::numbers::ln2);
  double series = 1.0 / 362880;
  for (const double coefficient : {1.0 / 40320, 1.0 / 5040, 1.0 / 720, 1.0 / 120, 1.0 / 24, 1.0 / 6, 0.5, 1.0, 1.0})
    series = coefficient + (series * remainder);
  // The calls of lround and ldexp would take longer than the rest.
  constexpr std::int64_t kExponentUnit = std::int64_t{1} << 52U;
  return series * std::bit_cast<double>(std::bit_cast<std::int64_t>(1.0) + (power * kExponentUnit));
}

double add_logarithms(double first, double second) {
  const auto [smaller, larger] = std::minmax(first, second);
  return smaller > larger - 40 ? larger + compute_logarithm(1 + compute_exponential(smaller - larger)) : larger;
}

Complex compute_median_rotor(std::span<const Complex> rotors) {
  const Complex center = normalize(std::accumulate(rotors.begin(), rotors.end(), Complex()));
  std::vector<double> angles;
  for (const Complex rotor : rotors) angles.push_back(compute_angle(rotor * std::conj(center)));
  return angles.empty() ? center : center * create_rotor(compute_median(angles));
}

}  // namespace gridse::estimation
