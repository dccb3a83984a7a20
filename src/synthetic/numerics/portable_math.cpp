#include "synthetic/numerics/portable_math.h"

#include <array>
#include <numbers>
#include <numeric>

namespace gridse::synthetic {
namespace {

using std::numbers::ln2;
using std::numbers::pi;

// Power series coefficients, ascending. The argument reductions below make the first omitted term negligible.
using Series = std::array<double, 14>;

// Coefficient k is 1 / (first_order + k * order_step)!.
constexpr Series make_inverse_factorial_series(int first_order, int order_step) {
  Series series{};
  int order = first_order;
  for (double& coefficient : series) {
    coefficient = 1;
    for (int factor = 2; factor <= order; ++factor) coefficient /= factor;
    order += order_step;
  }
  return series;
}

// Coefficient k is 1 / (2k + 1).
constexpr Series make_inverse_odd_series() {
  Series series{};
  for (Index k = 0; k < series.size(); ++k) series[k] = 1.0 / (2 * k + 1);
  return series;
}

constexpr Series kExponentialSeries = make_inverse_factorial_series(0, 1);
constexpr Series kCosineSeries = make_inverse_factorial_series(0, 2);  // in -x^2
constexpr Series kSineSeries = make_inverse_factorial_series(1, 2);    // sin(x) / x, in -x^2
constexpr Series kArctangentSeries = make_inverse_odd_series();        // atan(x) / x in -x^2, atanh(x) / x in x^2

double evaluate_series(const Series& series, double x) {
  return std::accumulate(series.rbegin(), series.rend(), 0.0,
                         [x](double sum, double coefficient) { return sum * x + coefficient; });
}

// Requires |x| <= 1.
double compute_arctangent(double x) {
  x /= 1 + std::sqrt(1 + x * x);  // halves the angle
  x /= 1 + std::sqrt(1 + x * x);
  return 4 * x * evaluate_series(kArctangentSeries, -x * x);
}

}  // namespace

double compute_log(double x) {
  int exponent = 0;
  double mantissa = std::frexp(x, &exponent);
  if (mantissa < std::numbers::sqrt2 / 2) {
    mantissa *= 2;
    --exponent;
  }
  const double ratio = (mantissa - 1) / (mantissa + 1);
  return exponent * ln2 + 2 * ratio * evaluate_series(kArctangentSeries, ratio * ratio);
}

double compute_exp(double x) {
  const double exponent = std::rint(x / ln2);
  return std::ldexp(evaluate_series(kExponentialSeries, x - exponent * ln2), static_cast<int>(exponent));
}

Complex make_unit_phasor(double angle) {
  const double x = wrap_angle(angle);
  return {evaluate_series(kCosineSeries, -x * x), x * evaluate_series(kSineSeries, -x * x)};
}

double compute_angle(Complex phasor) {
  const double x = phasor.real();
  const double y = phasor.imag();
  if (std::abs(y) > std::abs(x)) return std::copysign(pi / 2, y) - compute_arctangent(x / y);
  if (x == 0) return 0;
  return compute_arctangent(y / x) + (x < 0 ? std::copysign(pi, y) : 0);
}

double wrap_angle(double angle) { return angle - 2 * pi * std::rint(angle / (2 * pi)); }

}  // namespace gridse::synthetic
