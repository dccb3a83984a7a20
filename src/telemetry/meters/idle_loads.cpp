#include "telemetry/meters/idle_loads.h"

#include <numeric>

#include "estimation/error_model/constants.h"
#include "estimation/median.h"
#include "power_flow/specified_powers.h"

namespace gridse::telemetry {
namespace {

// The lower limit of the usual ratio of a week's peak to the specified power, because most loads may be idle together.
constexpr double kSmallestUsualPeakRatio = 0.25;
// The standard deviation of a power that is 0 or 1 with equal probabilities.
constexpr double kRestartSigmaShare = 0.5;

// A week's peak counts up to this multiple of the median daily peak, so a load that ran on few days is still idle.
constexpr double kMaxDailyPeakRatio = 2;

// Magnitudes of active powers, in W.
struct WeeklyPeak {
  Id id = 0;
  double power = 0;
  double specified_power = 0;  // 0 if it has none
};

std::map<Id, double> find_peak_powers(const MeteredWeek& week) {
  std::map<Id, std::vector<double>> daily_peaks;
  for (const MeteredDay& day : week) {
    for (const auto& [id, hours] : day) {
      double& peak = daily_peaks[id].emplace_back();
      for (const MeteredHour& hour : hours) peak = std::max<double>(peak, std::abs(hour.p));
    }
  }
  std::map<Id, double> peaks;
  for (auto& [id, powers] : daily_peaks) {
    const double weekly_peak = std::ranges::max(powers);
    peaks[id] = std::min(weekly_peak, kMaxDailyPeakRatio * estimation::compute_median(powers));
  }
  return peaks;
}

// `peaks` are those of all loads, or of all generators.
void set_idle_sigmas(std::span<const WeeklyPeak> peaks, std::map<Id, double>& sigmas) {
  // As in the estimator, the default level decides where few appliances are metered.
  std::vector<double> ratios(2, estimation::kDefaultLoadLevel);
  std::vector<double> powers;
  for (const WeeklyPeak& peak : peaks) {
    if (peak.specified_power > 0) ratios.push_back(peak.power / peak.specified_power);
    if (peak.power > 0) powers.push_back(peak.power);
  }
  const double usual_ratio = std::clamp(estimation::compute_median(ratios), kSmallestUsualPeakRatio, 1.0);
  const double usual_power = powers.empty() ? 0 : estimation::compute_median(powers);
  for (const WeeklyPeak& peak : peaks) {
    const double expected_power =
        peak.specified_power == 0 && peak.power == 0 ? usual_power : usual_ratio * peak.specified_power;
    // The square leaves the ordinary scatter of the ratios almost no effect.
    const double deficit = expected_power - peak.power;
    if (deficit > 0) sigmas[peak.id] = kRestartSigmaShare * deficit * deficit / expected_power;
  }
}

}  // namespace

std::map<Id, double> compute_idle_sigmas(const MeteredWeek& week, const grid::Network& network) {
  std::map<Id, double> sigmas = find_peak_powers(week);
  std::array<std::vector<WeeklyPeak>, 2> peaks;  // of loads and of generators
  grid::visit_equipment(network, [&](grid::Component component, const auto& elements) {
    for (const auto& element : elements) {
      if constexpr (requires { element.p_specified; }) {
        const auto entry = sigmas.find(element.id);
        if (entry == sigmas.end()) continue;
        const power_flow::LegPowers legs = power_flow::list_leg_powers(network, element);
        const double specified_power = std::abs(std::accumulate(legs.begin(), legs.end(), Complex()).real());
        peaks.at(component >= grid::Component::kSymGenerator ? 1 : 0)
            .push_back({element.id, entry->second, std::isfinite(specified_power) ? specified_power : 0});
      }
    }
  });
  for (auto& [id, sigma] : sigmas) sigma = 0;
  for (const std::vector<WeeklyPeak>& list : peaks) set_idle_sigmas(list, sigmas);
  return sigmas;
}

}  // namespace gridse::telemetry
