#include "estimation/level/level.h"

#include "estimation/level/gross_error_model.h"
#include "estimation/level/start_point.h"

namespace gridse::estimation {
namespace {

// Damping selects the linearization point only; it is never part of a factor or of a published value.
// A common step of all buses of a zone has this standard deviation, in pu.
constexpr double kDampingSigma = 0.003;
// The same if only the border is damped, which suffices where it determines the other buses.
constexpr double kBorderDampingSigma = 0.004;
// In a local solution, which knows only that the border voltages are physically possible.
constexpr double kLocalBorderSigma = 0.2;
constexpr double kMaximumDampingSigmaPerBus = 0.1;
// The voltage drop that one unmeasured injection causes at the linearization point.
constexpr double kStartInjectionSigma = 0.02;
// One step of the angle across a branch. A factor's is shorter, because no later step corrects its square.
constexpr double kDifferenceStepSigma = 0.15;
constexpr double kFactorDifferenceStepSigma = 0.05;
constexpr double kPlausibilitySigma = 0.3;
// A step below this size leaves an error of about its square times the voltage drop.
constexpr double kLinearizationTolerance = 5e-3;
constexpr int kDampedIterationLimit = 12;

// Bounds the size of null vectors, whose rounding errors would otherwise reach determined unknowns.
constexpr double kUndeterminedSigma = 300;
constexpr double kRefinementSigma = 1;
// A refinement step up to this size may be larger than the previous one.
constexpr double kSafeStep = 0.1;
constexpr double kRefinementDistanceLimit = 0.1;
constexpr double kRelaxation = 3;
constexpr double kLargestDampingScale = 100;
// Voltages are implausible beyond this distance from the start point, relative to it.
constexpr double kPlausibleMagnitudeChange = 0.4;

double compute_damping_weight(double common_sigma, std::size_t bus_count) {
  return 1 / std::min(common_sigma * std::sqrt(static_cast<double>(bus_count)), kMaximumDampingSigmaPerBus);
}

bool is_plausible(Complex voltage, Complex start) {
  const double square = compute_squared_magnitude(voltage);
  return square > compute_squared_magnitude((1 - kPlausibleMagnitudeChange) * start) &&
         square < compute_squared_magnitude((1 + kPlausibleMagnitudeChange) * start);
}

// Appends the index that `group` has among the border's groups, and its counts if it is new there.
void append_border_group(Index group, std::span<const Part> counts, std::vector<Index>& known_groups,
                         std::vector<Index>& border_groups, std::vector<Part>& border_counts) {
  border_groups.push_back(std::ranges::find(known_groups, group) - known_groups.begin());
  if (border_groups.back() < known_groups.size()) return;
  known_groups.push_back(group);
  border_counts.push_back(counts[group]);
}

}  // namespace

Level::Level(Problem problem, StructureCache& cache)
    : problem_(std::move(problem)), structure_(cache.analyze_problem(problem_)) {
  get_tree().prefetch_data();
  fit_voltages_to_readings(problem_);
  start_voltages_ = problem_.voltages;
  find_missing_rows();
}

void Level::prefetch_data() const {
  prefetch_arrays(problem_.voltages, problem_.bus_parts, problem_.parts, problem_.measurements.items);
  get_tree().prefetch_data();
  elimination_.prefetch_data();
  blocks_.rows.prefetch_data();
  if (problem_.measurements.terms) prefetch_arrays(*problem_.measurements.terms);
}

void Level::find_missing_rows() {
  has_missing_flows_ = std::ranges::any_of(
      problem_.children, [](const ChildFactor& child) { return child.factor->has_missing_flows || child.weight < 1; });
  has_unmeasured_injections_ = std::ranges::any_of(
      problem_.children, [](const ChildFactor& child) { return !child.factor->damped_rows.empty(); });
  for (const Measurement& item : problem_.measurements.items) {
    if (item.get_row_count() == 1 || !item.has_missing_row()) continue;
    has_missing_flows_ = true;
    has_unmeasured_injections_ = has_unmeasured_injections_ || item.is_unmeasured_injection();
  }
}

void Level::set_measurement_state(std::size_t index, MeasurementState state, FaultCause cause) {
  Measurement& item = problem_.measurements.items[index];
  item.state = state;
  item.cause = cause;
  structure_.rank_analysis = nullptr;
  find_missing_rows();
}

void Level::set_measurement_weight(std::size_t index, double weight) {
  problem_.measurements.items[index].weights.fill(weight);
}

void Level::set_child_weight(std::size_t child, double weight) {
  problem_.children[child].weight = weight;
  find_missing_rows();
}

void Level::defer_to_parent(std::span<const std::size_t> indices) {
  for (const std::size_t index : indices) problem_.measurements.items[index].needs_substation = true;
  problem_.voltages = start_voltages_;
  StructureCache cache;
  *this = Level(std::move(problem_), cache);
}

FrameAlignment Level::align_child(std::size_t child) const {
  return {*problem_.children[child].factor, problem_.children[child].buses, problem_.voltages, linearization_};
}

void Level::update_rank_analysis() {
  if (!structure_.rank_analysis) structure_.rank_analysis = analyze_rank(problem_, get_tree());
}

void Level::eliminate_blocks(Linearization linearization, double prior_weight, Damping damping) {
  linearization_ = linearization;
  linearize_problem(problem_, linearization, damping, blocks_);
  elimination_.eliminate_interior(get_tree(), blocks_.rows, blocks_.is_active, prior_weight);
}

std::optional<Level::Step> Level::compute_step(std::span<const double> border_steps) const {
  const std::vector<double> steps = elimination_.substitute_back(border_steps);
  std::vector<Complex> voltages = problem_.voltages;
  double squared_distance = 0;
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    const Complex change = voltages[bus] * get_bus_step(steps, bus);
    voltages[bus] += change;
    squared_distance = std::max(squared_distance, compute_squared_magnitude(change));
    if (!is_plausible(voltages[bus], start_voltages_[bus])) return std::nullopt;
  }
  return Step{std::move(voltages), std::sqrt(squared_distance)};
}

bool Level::find_linearization_point() {
  const std::size_t border_count = get_tree().pattern.border.size();
  // Then the elimination itself is undamped, so that the last one serves as the final one.
  const bool damps_border_only = !has_missing_flows_ && border_count > 0;
  const double weight = damps_border_only ? compute_damping_weight(kBorderDampingSigma, border_count)
                                          : compute_damping_weight(kDampingSigma, problem_.bus_ids.size());
  const Damping damping{.injection_weight = has_unmeasured_injections_ ? 1 / kStartInjectionSigma : 0};
  problem_.voltages = start_voltages_;
  for (int iteration = 0; iteration < kDampedIterationLimit; ++iteration) {
    eliminate_blocks(iteration == 0 ? Linearization::kWithoutCurrents : Linearization::kExact,
                     damps_border_only ? 0 : weight, damping);
    elimination_.eliminate_border(weight);
    std::optional<Step> step = compute_step({});
    if (!step) break;
    if (damps_border_only && iteration > 0 && step->distance < kLinearizationTolerance / 2) {
      elimination_.eliminate_border(1 / kLocalBorderSigma);
      return true;
    }
    problem_.voltages = std::move(step->voltages);
    const bool is_last = iteration + 1 == kDampedIterationLimit;
    if (step->distance < (is_last ? 4 * kLinearizationTolerance : kLinearizationTolerance)) {
      eliminate_undamped();
      return true;
    }
  }
  problem_.voltages = start_voltages_;
  return false;
}

void Level::refine_voltages(std::span<const Complex> border_voltages, const RefinementOptions& options) {
  double scale = damping_scale_;
  double previous_step = std::numeric_limits<double>::infinity();
  double distance = 0;
  bool is_contracting = true;
  for (int iteration = 0; iteration < options.iteration_limit; ++iteration) {
    std::vector<double> border_steps;
    for (std::size_t position = 0; position < border_voltages.size(); ++position) {
      const Complex step = border_voltages[position] / problem_.voltages[get_tree().pattern.border[position]] - 1.0;
      border_steps.insert(border_steps.end(), {step.real(), step.imag()});
    }
    eliminate_blocks(Linearization::kExact, scale / kRefinementSigma, {scale / kDifferenceStepSigma});
    std::optional<Step> step = compute_step(border_steps);
    if (step && step->distance > std::max(previous_step, kSafeStep)) step.reset();
    if (step) {
      problem_.voltages = std::move(step->voltages);
      if (step->distance < options.tolerance) return;
      previous_step = step->distance;
      distance += step->distance;
    }
    // As the damping falls, steps shrink along determined directions and grow along barely determined ones.
    is_contracting = is_contracting && step && distance < kRefinementDistanceLimit && options.relaxes_damping;
    scale = is_contracting ? scale / kRelaxation : std::clamp(scale * kRelaxation, 1.0, kLargestDampingScale);
  }
}

void Level::scale_fragments(std::span<const Complex> multipliers) {
  for (std::size_t bus = 0; bus < problem_.voltages.size(); ++bus) {
    problem_.voltages[bus] *= multipliers[problem_.bus_fragments[bus]];
  }
}

void Level::eliminate_undamped(Linearization linearization) {
  eliminate_blocks(linearization, has_unmeasured_injections_ ? 1 / kUndeterminedSigma : 0, {});
  elimination_.eliminate_border(1 / kLocalBorderSigma);
}

void Level::eliminate_at_start() {
  problem_.voltages = start_voltages_;
  eliminate_blocks(Linearization::kWithoutCurrents, 1 / kPlausibilitySigma, {});
  elimination_.eliminate_border(1 / kLocalBorderSigma);
}

void Level::relinearize(std::vector<Complex> voltages, std::span<const BorderFactor* const> factors,
                        double damping_scale) {
  damping_scale_ = damping_scale;
  start_voltages_ = voltages;
  problem_.voltages = std::move(voltages);
  for (std::size_t child = 0; child < factors.size(); ++child) problem_.children[child].factor = factors[child];
  eliminate_undamped();
}

BorderFactor Level::build_factor() const {
  BorderFactor factor{.has_model_error = has_model_error(problem_), .has_missing_flows = has_missing_flows_};
  std::vector<Index> border_positions(problem_.bus_ids.size());
  std::vector<Index> border_parts;
  std::vector<Index> border_fragments;
  const std::vector<Index>& border = get_tree().pattern.border;
  [&](auto&... vectors) { (vectors.reserve(border.size()), ...); }(
      factor.bus_ids, factor.voltages, factor.start_voltages, factor.bus_parts, factor.bus_fragments);
  for (const Index bus : border) {
    border_positions[bus] = static_cast<Index>(factor.bus_ids.size());
    factor.bus_ids.push_back(problem_.bus_ids[bus]);
    factor.voltages.push_back(problem_.voltages[bus]);
    factor.start_voltages.push_back(start_voltages_[bus]);
    append_border_group(problem_.bus_fragments[bus], problem_.fragments, border_fragments, factor.bus_fragments,
                        factor.fragments);
    append_border_group(problem_.bus_parts[bus], problem_.parts, border_parts, factor.bus_parts, factor.parts);
  }
  factor.rows = elimination_.get_border_rows();
  const auto generic_rows = get_rank_analysis().get_border_rows().get_entries();
  factor.generic_rows.assign(generic_rows.begin(), generic_rows.end());
  for (const Measurement& item : problem_.measurements.items) {
    if (item.state == MeasurementState::kDeferred) {
      factor.deferred.append_copy(problem_.measurements, item, border_positions);
    }
  }
  return factor;
}

std::vector<double> Level::compute_damped_rows() const {
  if (!has_unmeasured_injections()) return {};
  Blocks blocks;
  linearize_problem(problem_, Linearization::kExact, {damping_scale_ / kFactorDifferenceStepSigma}, blocks);
  Elimination damped;
  damped.eliminate_interior(get_tree(), blocks.rows, blocks.is_active, 0);
  return damped.get_border_rows();
}

}  // namespace gridse::estimation
