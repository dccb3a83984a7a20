#include "estimation/report/tap_diagnosis.h"

#include "common/disjoint_sets.h"
#include "estimation/level/posterior.h"
#include "estimation/median.h"

namespace gridse::estimation {
namespace {

constexpr double kSmallestErrorSteps = 0.25;
constexpr double kLargestErrorSteps = 4.5;
constexpr double kSpreadSigmaCount = 3;
constexpr double kWholeStepSigmaCount = 3;

// The voltage residuals of buses that no tap changer separates.
struct Side {
  std::vector<double> residuals;
  double precision = 0;

  // Returns their common value, if they have one. Of two middle values it takes the one nearer to zero.
  [[nodiscard]] std::optional<double> find_offset() const {
    if (residuals.empty()) return std::nullopt;
    std::vector<double> values = residuals;
    if (values.size() % 2 == 0) values.push_back(0);
    const double offset = compute_median(values);
    for (double& value : values) value = std::abs(value - offset);
    const double typical_sigma = std::sqrt(static_cast<double>(residuals.size()) / precision);
    if (compute_median(values) > kSpreadSigmaCount * typical_sigma) return std::nullopt;
    return offset;
  }
};

// Returns how much more reactive power the sensors of `entry` read toward its to end than the estimate has.
double compute_reactive_excess(const FeederEvidence& evidence, const FeederEvidence::ClosedBranch& entry) {
  const std::array voltages{evidence.voltages[entry.from], evidence.voltages[entry.to]};
  double excess = 0;
  for (const auto& [branch, sensor, reading] : evidence.branch_readings) {
    if (branch != entry.branch || sensor->kind != grid::SensorKind::kBranchPower || !reading.is_usable(1)) continue;
    const auto& admittances = branch->admittance[sensor->end];
    const Complex power =
        voltages[sensor->end] * std::conj(admittances[0] * voltages[0] + admittances[1] * voltages[1]);
    excess += (sensor->end == 0 ? 1 : -1) * (reading.value[1] - power.imag());
  }
  return excess;
}

}  // namespace

std::optional<Suspicion> find_wrong_tap(const FeederEvidence& evidence, bool is_suspect) {
  if (!is_suspect && evidence.rejections.empty()) return std::nullopt;
  DisjointSets groups(evidence.buses.size());
  for (const auto& [branch, from, to] : evidence.closed_branches) {
    if (branch->tap_step == 0) groups.merge_sets(from, to);
  }
  std::vector<Side> sides(evidence.buses.size());
  for (const auto& [vertex, magnitude, variance] : evidence.voltage_readings) {
    const double residual = (magnitude / compute_magnitude(evidence.voltages[vertex])) - 1;
    if (!evidence.buses[vertex].is_energized || !std::isfinite(residual)) continue;
    Side& side = sides[groups.find_root(vertex)];
    side.residuals.push_back(residual);
    side.precision += 1 / variance;
  }

  std::optional<Suspicion> suspicion;
  double largest_excess = 0;
  for (const FeederEvidence::ClosedBranch& entry : evidence.closed_branches) {
    const Side& from = sides[groups.find_root(entry.from)];
    const Side& to = sides[groups.find_root(entry.to)];
    const double tap_step = std::abs(entry.branch->tap_step);
    if (tap_step == 0) continue;
    const std::optional<double> from_offset = from.find_offset();
    const std::optional<double> to_offset = to.find_offset();
    if (!from_offset || !to_offset) continue;
    const double steps = (*to_offset - *from_offset) / tap_step;
    const double sigma = std::sqrt((1 / from.precision) + (1 / to.precision)) / tap_step;
    const bool is_whole =
        std::abs(steps - std::round(steps)) < std::max(kSmallestErrorSteps, kWholeStepSigmaCount * sigma);
    const bool has_offset = std::abs(steps) > std::max(kSmallestErrorSteps, kSuspectSigmaCount * sigma) &&
                            std::abs(steps) < kLargestErrorSteps && (is_suspect || is_whole);
    // Of parallel transformers, the one that raises the voltage more than reported exports more reactive power.
    const double circulation =
        compute_reactive_excess(evidence, entry) / (tap_step * compute_magnitude(entry.branch->admittance[1][0]));
    const double excess = std::abs(circulation) * (circulation * steps > 0 ? 1 : 0.7);
    const bool has_circulation = is_suspect && excess > kSmallestErrorSteps && excess < kLargestErrorSteps;
    if ((has_offset || has_circulation) && (!suspicion || excess > largest_excess)) {
      largest_excess = excess;
      suspicion = {SuspectReason::kTapPosition, entry.branch->id};
    }
  }
  return suspicion;
}

}  // namespace gridse::estimation
