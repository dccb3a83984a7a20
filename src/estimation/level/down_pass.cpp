#include "estimation/level/down_pass.h"

#include "estimation/level/frame_alignment.h"
#include "estimation/level/posterior.h"

namespace gridse::estimation {
namespace {

// An angle step with a larger standard deviation is mostly noise, whose square must not add to the magnitude.
constexpr double kNoisyAngleSigma = 0.01;
// A larger difference between two levels' second-order terms comes from a barely determined bus, and is not spread.
constexpr double kBorderMismatchLimit = 1e-3;

// Inverts the map of frame_alignment.h, then spreads the second-order difference to the given border voltages over the
// interior, so that the flows through short cables at the border stay consistent.
std::vector<Complex> compute_voltages(const Level& level, const Correction& correction, std::span<const double> steps,
                                      std::span<const double> sigmas) {
  const Problem& problem = level.get_problem();
  const std::vector<double> rotations = compute_rotations(problem, steps);
  std::vector<Complex> rotors(rotations.size());
  std::ranges::transform(rotations, rotors.begin(), [](double angle) { return std::polar(1.0, angle); });
  const auto get_origin = [&](std::size_t bus) { return rotors[problem.bus_parts[bus]] * problem.voltages[bus]; };

  std::vector<Complex> voltages(problem.bus_ids.size());
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    const std::size_t angle = (kUnknownsPerBus * bus) + 1;
    const Complex ratio(1 + steps[angle - 1], steps[angle] - rotations[problem.bus_parts[bus]]);
    const double signal = ratio.imag() / compute_magnitude({1, sigmas[angle] / kNoisyAngleSigma});
    voltages[bus] = get_origin(bus) * ratio * (compute_magnitude({ratio.real(), signal}) / compute_magnitude(ratio));
  }

  const std::vector<Index>& border = level.get_tree().pattern.border;
  std::vector<double> border_steps = correction.steps;
  for (std::size_t position = 0; position < border.size(); ++position) {
    const Complex mismatch =
        (correction.buses[position].voltage - voltages[border[position]]) / get_origin(border[position]);
    if (compute_magnitude(mismatch) > kBorderMismatchLimit) return voltages;
    border_steps[kUnknownsPerBus * position] += mismatch.real();
    border_steps[(kUnknownsPerBus * position) + 1] += mismatch.imag();
  }
  const std::vector<double> matched = level.get_elimination().substitute_back(border_steps);
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    const std::size_t first = kUnknownsPerBus * bus;
    voltages[bus] += get_origin(bus) * Complex(matched[first] - steps[first], matched[first + 1] - steps[first + 1]);
  }
  return voltages;
}

std::vector<BusSolution> solve_buses(const Level& level, const Correction& correction, const Posterior& posterior) {
  const Problem& problem = level.get_problem();
  const std::vector<Index>& border = level.get_tree().pattern.border;
  std::vector<StatusReason> reasons(problem.parts.size(), StatusReason::kUnderdetermined);
  for (std::size_t part = 0; part < reasons.size(); ++part) {
    if (problem.parts[part].magnitude_count == 0) reasons[part] = StatusReason::kNoVoltageReading;
    if (problem.parts[part].reading_count == 0) reasons[part] = StatusReason::kNoReadings;
  }
  std::vector<Residue> border_null_vector;
  for (std::size_t position = 0; position < border.size(); ++position) {
    const BusSolution& bus = correction.buses[position];
    border_null_vector.insert(border_null_vector.end(), {bus.null_magnitude, bus.null_angle});
    reasons[problem.bus_parts[border[position]]] = bus.reason_if_undetermined;
  }
  const auto null_vector = level.get_rank_analysis().extend_null_vector(border_null_vector, problem.bus_ids);
  const std::vector<double> sigmas = posterior.compute_sigmas();
  const std::vector<Complex> voltages = compute_voltages(level, correction, posterior.get_steps(), sigmas);

  std::vector<BusSolution> buses(voltages.size());
  for (std::size_t bus = 0; bus < buses.size(); ++bus) {
    const std::size_t first = kUnknownsPerBus * bus;
    buses[bus] = {.voltage = voltages[bus],
                  .magnitude_sigma = sigmas[first] * compute_magnitude(problem.voltages[bus]),
                  .angle_sigma = sigmas[first + 1],
                  .null_magnitude = null_vector[first],
                  .null_angle = null_vector[first + 1],
                  .reason_if_undetermined = reasons[problem.bus_parts[bus]]};
  }
  for (std::size_t position = 0; position < border.size(); ++position) {
    buses[border[position]] = correction.buses[position];
  }
  return buses;
}

std::vector<Verdict> judge_measurements(const Level& level, const Correction& correction, const Posterior& posterior) {
  const std::vector<Measurement>& items = level.get_problem().measurements.items;
  std::vector<Verdict> verdicts(items.size());
  auto deferred = correction.verdicts.begin();
  for (std::size_t index = 0; index < items.size(); ++index) {
    const Measurement& item = items[index];
    if (item.state == MeasurementState::kDeferred) {
      verdicts[index] = *deferred++;
    } else if (!item.is_constraint() || !item.is_active()) {
      const ResidualStatistics statistics = posterior.compute_residual_statistics(index);
      verdicts[index] = {.state = item.state,
                         .cause = item.cause,
                         .residual_variances = {statistics.covariance(0, 0), statistics.covariance(1, 1)},
                         .linear_cost = statistics.residuals.squaredNorm(),
                         .chi_square = statistics.compute_chi_square()};
    }
  }
  return verdicts;
}

}  // namespace

LevelSolution solve_level(const Level& level, const Correction& correction) {
  const Posterior posterior(level, correction.steps, correction.covariance_root);
  LevelSolution solution{solve_buses(level, correction, posterior), judge_measurements(level, correction, posterior)};
  const std::vector<ChildFactor>& children = level.get_problem().children;
  for (std::size_t index = 0; index < children.size(); ++index) {
    const ChildFactor& child = children[index];
    Correction& answer = solution.corrections.emplace_back(posterior.build_child_correction(index));
    for (const Index bus : child.buses) answer.buses.push_back(solution.buses[bus]);
    const auto first = solution.verdicts.begin() + child.first_measurement;
    answer.verdicts.assign(first, first + std::ssize(child.factor->deferred.items));
  }
  return solution;
}

}  // namespace gridse::estimation
