#include "estimation/level/down_pass.h"

namespace gridse::estimation {
namespace {

// Above this standard deviation, the noise in a linear step is large enough for its square to matter.
constexpr double kWeakSigma = 0.01;
// The covariance describes the linear estimate. A magnitude further from it than this many standard deviations has
// followed the square of a barely determined angle, and its standard deviation grows to match.
constexpr double kNonlinearitySigmaCount = 3;
// Further steps would change no magnitude by more than about 2e-5 pu.
constexpr RefinementOptions kWeakLevelRefinement{.tolerance = 1e-3, .iteration_limit = 4, .relaxes_damping = false};

// Returns the mean ratio of the given border voltages to the linearization point, for each group; 1 without a
// border.
std::vector<Complex> compute_border_ratios(const Level& level, std::span<const Index> bus_groups,
                                           std::size_t group_count, std::span<const Complex> border_voltages) {
  const Problem& problem = level.get_problem();
  std::vector<Complex> ratios(group_count, 1);
  std::vector<double> counts(ratios.size());
  for (std::size_t position = 0; position < border_voltages.size(); ++position) {
    const Index bus = level.get_border()[position];
    const Index group = bus_groups[bus];
    ratios[group] += (border_voltages[position] / problem.voltages[bus] - ratios[group]) / ++counts[group];
  }
  return ratios;
}

// Back-substitution through the map of frame_alignment.h and its inverse.
std::vector<Complex> substitute_voltages(const Level& level, std::span<const Complex> border_voltages) {
  const Problem& problem = level.get_problem();
  std::vector<Complex> rotors = compute_border_ratios(level, problem.bus_parts, problem.parts.size(), border_voltages);
  std::vector<Complex> offsets;
  for (Complex& rotor : rotors) {
    rotor /= compute_magnitude(rotor);
    offsets.emplace_back(1, -compute_angle(rotor));
  }
  std::vector<Complex> voltages = problem.voltages;
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) voltages[bus] *= rotors[problem.bus_parts[bus]];

  std::vector<double> border_steps;
  border_steps.reserve(kUnknownsPerBus * border_voltages.size());
  for (std::size_t position = 0; position < border_voltages.size(); ++position) {
    const Index bus = level.get_border()[position];
    const Complex step = border_voltages[position] / voltages[bus] - offsets[problem.bus_parts[bus]];
    border_steps.insert(border_steps.end(), {step.real(), step.imag()});
  }
  const ScratchVector<double> steps = level.substitute_back(border_steps).steps;
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    voltages[bus] *= offsets[problem.bus_parts[bus]] + get_bus_step(steps, bus);
  }
  return voltages;
}

// Back-substitution with step control, for a level with barely determined buses.
std::vector<Complex> iterate_voltages(Level level, std::span<const Complex> border_voltages) {
  const Problem& problem = level.get_problem();
  level.scale_fragments(compute_border_ratios(level, problem.bus_fragments, problem.fragments.size(), border_voltages));
  level.refine_voltages(border_voltages, kWeakLevelRefinement);
  return problem.voltages;
}

std::vector<BusSolution> solve_buses(const Level& level, const Correction& correction, const Posterior& posterior,
                                     std::span<const Complex> voltages, const Posterior& polar_posterior) {
  const Problem& problem = level.get_problem();
  const std::vector<Index>& border = level.get_border();
  std::vector<StatusReason> reasons(problem.parts.size(), StatusReason::kUnderdetermined);
  for (std::size_t part = 0; part < reasons.size(); ++part) {
    if (problem.parts[part].magnitude_count == 0) reasons[part] = StatusReason::kNoVoltageReading;
    if (problem.parts[part].reading_count == 0) reasons[part] = StatusReason::kNoReadings;
  }
  std::vector<Residue> border_null_vector;
  border_null_vector.reserve(kUnknownsPerBus * border.size());
  for (std::size_t position = 0; position < border.size(); ++position) {
    const BusSolution& bus = correction.buses[position];
    border_null_vector.insert(border_null_vector.end(), {bus.null_magnitude, bus.null_angle});
    reasons[problem.bus_parts[border[position]]] = bus.reason_if_undetermined;
  }
  const Partition& partition = level.get_partition();
  std::vector<Id> trunk_ids(partition.trunk_buses.size());
  std::ranges::transform(partition.trunk_buses, trunk_ids.begin(), [&](Index bus) { return problem.bus_ids[bus]; });
  const auto null_vector = level.get_rank_analysis().extend_null_vector(border_null_vector, trunk_ids);

  const bool is_linear =
      &posterior == &polar_posterior && !level.has_unmeasured_injections() && !has_weak_buses(posterior);
  const auto variances = polar_posterior.get_variances();
  std::vector<BusSolution> buses;
  buses.reserve(voltages.size());
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    const std::size_t first = kUnknownsPerBus * bus;
    const double scale = compute_magnitude(problem.voltages[bus]);
    const double change = compute_magnitude(voltages[bus]) - scale;
    // Either linear estimate alone can be displaced by the alignment of the factors.
    const double nonlinearity = is_linear ? 0
                                          : std::min(std::abs(change - (scale * posterior.get_steps()[first])),
                                                     std::abs(change - (scale * polar_posterior.get_steps()[first])));
    buses.emplace_back() = {.voltage = voltages[bus],
                            .magnitude_sigma = std::max(std::sqrt(variances[first]) * scale,
                                                        std::abs(nonlinearity) / kNonlinearitySigmaCount),
                            .angle_sigma = std::sqrt(variances[first + 1]),
                            .null_magnitude = null_vector[kUnknownsPerBus * partition.trunk_indices[bus]],
                            .null_angle = null_vector[(kUnknownsPerBus * partition.trunk_indices[bus]) + 1],
                            .reason_if_undetermined = reasons[problem.bus_parts[bus]]};
  }
  for (std::size_t position = 0; position < border.size(); ++position) {
    buses[border[position]] = correction.buses[position];
  }
  return buses;
}

std::vector<Verdict> test_measurements(const Level& level, const Correction& correction, const Posterior& posterior) {
  const std::vector<Measurement>& items = level.get_problem().measurements.items;
  std::vector<Verdict> verdicts(items.size());
  auto deferred = correction.verdicts.begin();
  for (std::size_t index = 0; index < items.size(); ++index) {
    const Measurement& item = items[index];
    if (item.state == MeasurementState::kDeferred) {
      verdicts[index] = *deferred++;
    } else if (!item.is_constraint() || !item.is_active()) {
      const ResidualStatistics& statistics = posterior.get_residual_statistics(index);
      verdicts[index] = {.state = item.state,
                         .cause = item.cause,
                         .residual_variances = {statistics.covariance(0, 0), statistics.covariance(1, 1)},
                         .linear_cost = statistics.residuals.squaredNorm(),
                         .chi_square = statistics.compute_chi_square()};
      // Differences between linearization points make it seem that flows check a part's only voltage reading.
      const Problem& problem = level.get_problem();
      const Part& part = problem.parts[problem.bus_parts[item.bus]];
      if (item.kind == MeasurementKind::kMagnitude && part.magnitude_count == 1)
        verdicts[index].residual_variances = {};
    }
  }
  return verdicts;
}

// Residual tests use `posterior`, and standard deviations `polar_posterior`.
LevelSolution build_solution(const Level& level, const Correction& correction, const Posterior& posterior,
                             std::span<const Complex> voltages, const Posterior& polar_posterior) {
  LevelSolution solution{solve_buses(level, correction, posterior, voltages, polar_posterior),
                         test_measurements(level, correction, posterior)};
  const std::vector<ChildFactor>& children = level.get_problem().children;
  solution.corrections.reserve(children.size());
  for (std::size_t index = 0; index < children.size(); ++index) {
    const ChildFactor& child = children[index];
    Correction& answer = solution.corrections.emplace_back();
    answer.exact = posterior.select_child_solution(index);
    answer.polar = &polar_posterior == &posterior ? answer.exact : polar_posterior.select_child_solution(index);
    answer.buses.reserve(child.buses.size());
    for (const Index bus : child.buses) answer.buses.push_back(solution.buses[bus]);
    const auto first = solution.verdicts.begin() + child.first_measurement;
    answer.verdicts.assign(first, first + std::ssize(child.factor->deferred.items));
  }
  return solution;
}

}  // namespace

bool has_weak_buses(const Posterior& posterior) {
  return std::ranges::any_of(posterior.get_variances(),
                             [](double variance) { return variance > kWeakSigma * kWeakSigma; });
}

Level eliminate_polar_factors(Level level) {
  level.eliminate_undamped(Linearization::kPolarFactors);
  return level;
}

LevelSolution describe_solved_level(const Level& level) {
  const Level polar = eliminate_polar_factors(level);
  return build_solution(level, {}, Posterior::solve_locally(level), level.get_problem().voltages,
                        Posterior::solve_locally(polar));
}

LevelSolution solve_level(const Level& level, const Correction& correction) {
  level.prefetch_data();
  return solve_level(level, correction, Posterior(level, correction.exact));
}

LevelSolution solve_level(const Level& level, const Correction& correction, const Posterior& posterior) {
  const std::vector<Complex> border_voltages = extract_voltages(correction.buses);
  const bool is_weak = has_weak_buses(posterior);
  const bool has_children = !level.get_problem().children.empty();
  const bool is_root = has_children && border_voltages.empty();
  // No correction moves the root's solution away from the linearization point.
  const std::vector<Complex> voltages = is_weak || (level.has_unmeasured_injections() && !is_root)
                                            ? iterate_voltages(level, border_voltages)
                                            : substitute_voltages(level, border_voltages);
  if (correction.polar == correction.exact && !(is_weak && has_children))
    return build_solution(level, correction, posterior, voltages, posterior);
  if (!has_children) return build_solution(level, correction, posterior, voltages, Posterior(level, correction.polar));
  const Level polar = eliminate_polar_factors(level);
  return build_solution(level, correction, posterior, voltages, Posterior(polar, correction.polar));
}

}  // namespace gridse::estimation
