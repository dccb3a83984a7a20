#include "estimation/level/voltage_channels.h"

#include <numbers>

#include "estimation/error_model/faults.h"
#include "estimation/level/linear_system.h"

namespace gridse::estimation {
namespace {

// More sensors check each other. A zone leaves those of a fragment with fewer to its coordinator, which solves once
// without each.
constexpr std::size_t kZoneSensorLimit = 2;
constexpr std::size_t kCoordinatorSensorLimit = 4;
// With this variance a reading has no influence.
constexpr double kOmittedVariance = 1e4;

bool is_used_voltage(const Row& row) {
  return row.kind == RowKind::kVoltage && row.is_delivered(0) && !row.is_rejected() && !row.is_weightless();
}

// Returns the variance R of each of `channel_count` rows that leaves each phase the posterior `variance`, if the others
// predict it with `difference_variance` + R / (channel_count - 1).
double spread_variance(double variance, double difference_variance, std::size_t channel_count) {
  const auto other_count = static_cast<double>(channel_count - 1);
  const double half = ((variance * (other_count + 1)) - (other_count * difference_variance)) / 2;
  return half + std::sqrt(square(half) + (other_count * variance * difference_variance));
}

// Appends each of `channels` with its covering variance to `variances`. `has_one_rival` says that the fragment has one
// other sensor. A contradiction then widens both, and the posterior has only half of the variance of each.
void test_sensor(Problem& problem, const std::shared_ptr<const Partition>& partition, std::span<const Index> channels,
                 bool has_one_rival, std::vector<std::pair<Index, double>>& variances) {
  Problem reduced = problem;
  for (const Index index : channels) reduced.rows[index].total_variance[0] = kOmittedVariance;
  LinearSystem system;
  Posterior posterior;
  system.eliminate(reduced, partition);
  system.solve(reduced, {}, Detail::kAll, posterior);
  bool is_checked = true;
  for (const Index index : channels) {
    const Row& row = problem.rows[index];
    const double variance = std::abs(posterior.rows[index].covariance(0, 0));
    is_checked &= variance < square(kVisibleSigmaCount) * row.variance[0];
    const double error = posterior.rows[index].residual[0];
    const bool is_disputed = has_one_rival && square(error) > variance + row.variance[0];
    const double covering_variance =
        compute_covering_variance(row, (is_disputed ? std::numbers::sqrt2 : 1) * error, variance);
    const double row_variance = spread_variance(covering_variance, std::abs(row.predicted_variance), channels.size());
    // The share of its prediction that the other channels have contributed.
    const double coupling = std::clamp(1 - (row.predicted_variance / variance), 0.0, 1.0);
    variances.emplace_back(index, std::lerp(covering_variance, row_variance, coupling));
  }
  for (const Index index : channels) problem.rows[index].is_checked = is_checked;
}

// Returns for each voltage sensor the indices of its rows that are used.
std::vector<std::vector<Index>> list_voltage_sensors(const Problem& problem) {
  std::vector<std::vector<Index>> sensors;
  for (Index index = 0; index < problem.rows.size(); ++index) {
    if (!is_used_voltage(problem.rows[index])) continue;
    if (sensors.empty() || !is_next_channel(problem, problem.rows[sensors.back().back()], problem.rows[index]))
      sensors.emplace_back();
    sensors.back().push_back(index);
  }
  return sensors;
}

}  // namespace

void cover_common_voltage_faults(Problem& problem, const std::shared_ptr<const Partition>& partition) {
  if (problem.variables.empty() || problem.variables[0].conductor == 0 || problem.settings.is_plain ||
      !problem.settings.covers_voltage_faults)
    return;
  const bool is_deferring =
      problem.children.empty() && std::ranges::count(problem.rows, RowKind::kBoundary, &Row::kind) > 0;
  const std::vector<std::vector<Index>> sensors = list_voltage_sensors(problem);
  std::vector<std::size_t> sensor_counts(problem.fragments.size());
  for (const std::vector<Index>& channels : sensors) ++sensor_counts[problem.get_fragment(problem.rows[channels[0]])];
  std::vector<std::pair<Index, double>> variances;
  for (const std::vector<Index>& channels : sensors) {
    const Index fragment = problem.get_fragment(problem.rows[channels[0]]);
    if (channels.size() == 1 || problem.rows[channels[0]].prior_odds == 0 ||
        problem.fragments[fragment].voltage_reading_count > 1 ||
        sensor_counts[fragment] > (is_deferring ? kZoneSensorLimit : kCoordinatorSensorLimit))
      continue;
    if (is_deferring) {
      for (const Index index : channels) problem.rows[index].is_checked = false;
    } else {
      test_sensor(problem, partition, channels, sensor_counts[fragment] == 2, variances);
    }
  }
  for (const auto& [index, variance] : variances) {
    Row& row = problem.rows[index];
    widen_voltage(row,
                  std::max(variance, compute_covering_variance(row, row.prediction_error, row.predicted_variance)));
  }
}

}  // namespace gridse::estimation
