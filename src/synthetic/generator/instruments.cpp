#include "synthetic/generator/instruments.h"

#include <algorithm>

namespace gridse::synthetic {
namespace {

// The values at severity 1.
constexpr double kGainTolerance = 0.005;  // relative, and in rad
constexpr double kPersistentFaultProbability = 0.005;
constexpr double kOutageProbability = 0.01;

constexpr Index kMinOutageSnapshotCount = 60;
constexpr Index kMaxOutageSnapshotCount = 300;
constexpr double kHeldDriftInSigmas = 3;

constexpr double kUnmeteredCustomerProbability = 0.5;
constexpr double kForecastRelativeSigma = 0.3;
constexpr double kMinForecastSigma = 50;
// Sigmas of the lognormal common errors, which are drawn anew for each hold interval.
constexpr double kLoadForecastSigma = 0.12;
constexpr double kSolarForecastSigma = 0.3;

}  // namespace

Instrument draw_instrument(const grid::Sensor& sensor, const SensorSite& site, const Conditions& conditions,
                           std::uint64_t seed) {
  Instrument instrument{.site = site};
  if (site.is_customer) {
    Random random(seed, RandomPurpose::kCustomerMeter, 0, site.node);
    instrument.polling_group = random.draw_index(kPollingGroupCount);
    if (conditions.has_effect(Effect::kForecast) && random.draw_bernoulli(kUnmeteredCustomerProbability)) {
      instrument.is_installed = sensor.component == grid::Component::kSymPowerSensor;
      instrument.origin = grid::Origin::kPseudo;
      return instrument;
    }
    if (conditions.has_effect(Effect::kHeld)) instrument.origin = grid::Origin::kHeld;
  } else {
    Random random(seed, RandomPurpose::kTolerances, 0, sensor.id);
    const double tolerance = kGainTolerance * conditions.get_severity(Effect::kBias);
    instrument.gain = 1 + random.draw_uniform(-tolerance, tolerance);
    instrument.gain *= make_unit_phasor(random.draw_uniform(-tolerance, tolerance));
  }
  Random random(seed, RandomPurpose::kPersistentFault, 0, sensor.id);
  if (random.draw_bernoulli(kPersistentFaultProbability * conditions.get_severity(Effect::kFaulty))) {
    instrument.persistent_fault = draw_persistent_fault_kind(sensor, random);
  }
  return instrument;
}

std::int64_t compute_polling_index(Index polling_group, std::int64_t snapshot_index) {
  const std::int64_t initial_age = polling_group * kHoldSnapshotCount / kPollingGroupCount;
  return snapshot_index - (snapshot_index + initial_age) % kHoldSnapshotCount;
}

void set_held_sigmas(const grid::Sensor& sensor, std::int64_t age, grid::SensorValues& values) {
  const double factor =
      std::sqrt(1 + kHeldDriftInSigmas * kHeldDriftInSigmas * static_cast<double>(age) / kHoldSnapshotCount);
  const auto widen_sigma = [factor](std::optional<double> sigma) {
    return sigma ? std::optional(quantize_value(*sigma * factor, 1e3)) : std::nullopt;
  };
  values.sigma = widen_sigma(sensor.phases[0].sigma);
  std::ranges::transform(sensor.phases[0].component_sigma, values.component_sigma.begin(), widen_sigma);
}

grid::SensorValues make_forecast(const grid::Sensor& sensor, Complex nominal_power, std::uint64_t seed,
                                 std::int64_t snapshot_index) {
  const bool is_solar = sensor.measured_terminal_type == grid::TerminalType::kGenerator;
  Random random(seed, RandomPurpose::kForecastError, snapshot_index / kHoldSnapshotCount, is_solar ? 1 : 0);
  const Complex power = nominal_power * random.draw_lognormal(1, is_solar ? kSolarForecastSigma : kLoadForecastSigma);
  const double sigma = std::ceil(std::max(kForecastRelativeSigma * compute_magnitude(power), kMinForecastSigma));
  return {.measured = {std::rint(power.real()), std::rint(power.imag())}, .component_sigma = {sigma, sigma}};
}

// Each stream divides time into intervals of its own length, and is down in each with the same probability.
bool is_stream_down(const Conditions& conditions, std::uint64_t seed, Index stream_index,
                    std::uint64_t snapshot_index) {
  Random random(seed, RandomPurpose::kOutageLength, 0, stream_index);
  const Index length = kMinOutageSnapshotCount + random.draw_index(kMaxOutageSnapshotCount - kMinOutageSnapshotCount);
  const std::uint64_t interval_index = (snapshot_index + random.draw_index(length)) / length;
  return Random(seed, RandomPurpose::kOutage, interval_index, stream_index)
      .draw_bernoulli(kOutageProbability * conditions.get_severity(Effect::kOutages));
}

}  // namespace gridse::synthetic
