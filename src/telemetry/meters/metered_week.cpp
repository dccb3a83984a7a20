#include "telemetry/meters/metered_week.h"

#include <bit>

#include "telemetry/meters/idle_loads.h"

namespace gridse::telemetry {
namespace {

using protocol::kDayKindCount;
using protocol::kDaysPerWeek;
using protocol::kHoursPerDay;

// A day of another kind counts only if there is no other, except that each day of the weekend informs the other.
constexpr double kOtherWeekendDayWeight = 0.3;
constexpr double kOtherKindWeight = 1e-3;
// Few days cannot show how much a load varies between days. So this many further ones are assumed, which deviate by
// these shares of the hour's power and of the load's mean power.
constexpr double kAssumedDayCount = 2;
constexpr double kAssumedHourShare = 0.3;
constexpr double kAssumedMeanShare = 0.15;
// The further deviation of a prior that rests on days of another kind, relative to the larger of those powers.
constexpr double kOtherKindShare = 0.5;
// An interval's mean hides the variation within it, which is taken to equal that between the intervals.
constexpr double kInstantVarianceFactor = 2;
constexpr double kSmallestSigmaW = 1;

double square(double value) { return value * value; }

double get_day_weight(int kind, int weekday) {
  const int other_kind = protocol::get_day_kind(weekday);
  if (other_kind == kind) return 1;
  return kind > 0 && other_kind > 0 ? kOtherWeekendDayWeight : kOtherKindWeight;
}

// `hours` has one hour of each day of the week.
std::optional<calibration::LoadEntry> compute_prior(Id id, int kind, const std::array<MeteredHour, kDaysPerWeek>& hours,
                                                    double mean_power, double idle_sigma) {
  std::array<double, kDaysPerWeek> weights{};
  for (int day = 0; day < kDaysPerWeek; ++day) weights.at(day) = hours.at(day).day == 0 ? 0 : get_day_weight(kind, day);
  const auto add_up = [&](const auto& get_value) {
    double sum = 0;
    for (int day = 0; day < kDaysPerWeek; ++day) sum += weights.at(day) * get_value(hours.at(day), weights.at(day));
    return sum;
  };
  const double total = add_up([](const MeteredHour&, double) { return 1.0; });
  if (total == 0) return std::nullopt;
  const double p = add_up([](const MeteredHour& hour, double) { return hour.p; }) / total;
  const double day_count = square(total) / add_up([](const MeteredHour&, double weight) { return weight; });
  const double between_days = add_up([p](const MeteredHour& hour, double) { return square(hour.p - p); }) / total;
  const double assumed = square(kAssumedHourShare * p) + square(kAssumedMeanShare * mean_power);
  // The last factor adds the error of the mean.
  double variance = ((day_count * between_days) + (kAssumedDayCount * assumed)) / (day_count - 1 + kAssumedDayCount) *
                    (1 + (1 / day_count));
  variance +=
      kInstantVarianceFactor * add_up([](const MeteredHour& hour, double) { return square(hour.deviation); }) / total;
  if (std::ranges::max(weights) == kOtherKindWeight) {
    variance += square(kOtherKindShare * std::max(std::abs(p), mean_power));
  }
  variance += square(idle_sigma);
  // Nothing gives a scale for this load, so it keeps the prior of one without a profile.
  if (variance == 0) return std::nullopt;
  const double q_total = add_up([](const MeteredHour& hour, double) { return std::isnan(hour.q) ? 0.0 : 1.0; });
  const double q_sum = add_up([](const MeteredHour& hour, double) { return std::isnan(hour.q) ? 0 : hour.q; });
  return calibration::LoadEntry{id, round_mantissa(p), q_total > 0 ? round_mantissa(q_sum / q_total) : 0, q_total > 0,
                                round_mantissa(std::max(std::sqrt(variance), kSmallestSigmaW))};
}

}  // namespace

float round_mantissa(double value) {
  constexpr std::uint32_t kUnit = 1U << 15;
  const auto bits = std::bit_cast<std::uint32_t>(static_cast<float>(value));
  return std::isnan(value) ? std::numeric_limits<float>::quiet_NaN()
                           : std::bit_cast<float>((bits + (kUnit / 2)) & ~(kUnit - 1));
}

std::vector<std::vector<calibration::LoadEntry>> compute_load_priors(const MeteredWeek& week,
                                                                     const grid::Network& network) {
  std::vector<std::vector<calibration::LoadEntry>> priors(std::size_t{kDayKindCount} * kHoursPerDay);
  for (const auto& [id, idle_sigma] : compute_idle_sigmas(week, network)) {
    std::array<std::array<MeteredHour, kDaysPerWeek>, kHoursPerDay> hours{};
    double power_sum = 0;
    int hour_count = 0;
    for (int day = 0; day < kDaysPerWeek; ++day) {
      const auto entry = week.at(day).find(id);
      for (int hour = 0; entry != week.at(day).end() && hour < kHoursPerDay; ++hour) {
        const MeteredHour& metered = hours.at(hour).at(day) = entry->second.at(hour);
        power_sum += std::abs(metered.p);
        hour_count += metered.day == 0 ? 0 : 1;
      }
    }
    for (int slot = 0; slot < std::ssize(priors); ++slot) {
      if (const auto prior = compute_prior(id, slot / kHoursPerDay, hours.at(slot % kHoursPerDay),
                                           power_sum / hour_count, idle_sigma)) {
        priors[slot].push_back(*prior);
      }
    }
  }
  return priors;
}

}  // namespace gridse::telemetry
