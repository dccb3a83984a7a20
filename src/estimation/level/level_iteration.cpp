// The members of Level that take damped steps.

#include <utility>

#include "estimation/level/group_start.h"
#include "estimation/level/level.h"
#include "estimation/level/start_point.h"

namespace gridse::estimation {
namespace {

// The first four sigmas select the linearization point only.
// A common step of all buses of a zone has this standard deviation, in pu.
constexpr double kDampingSigma = 0.003;
// The same if only the border is damped, which suffices where it determines the other buses.
constexpr double kBorderDampingSigma = 0.004;
constexpr double kMaximumDampingSigmaPerBus = 0.1;
// The voltage drop that one unmeasured injection causes at the linearization point.
constexpr double kStartInjectionSigma = 0.02;
// One step of the angle across a branch. It is also in a factor's damped rows, and so limits published values.
constexpr double kDifferenceStepSigma = 0.05;
// A step below this size leaves an error of about its square times the voltage drop.
constexpr double kLinearizationTolerance = 5e-3;
// A point is kept if the step from it is below these. The first is also the relative error of standard deviations.
constexpr double kAcceptedStep = 0.012;
constexpr double kAcceptedAngleStep = 4e-3;
constexpr double kAcceptedRootStep = 8e-4;
// A flow that is linearized k sigma from its reading acts like a voltage reading with a sigma of 1 / k pu.
constexpr double kMatchedFlowSigmaCount = 8;
constexpr int kDampedIterationLimit = 12;

constexpr double kRefinementSigma = 1;
// A refinement step up to this size may be larger than the previous one.
constexpr double kSafeStep = 0.1;
constexpr double kRefinementDistanceLimit = 0.1;
constexpr double kRelaxation = 3;
constexpr double kLargestDampingScale = 30;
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

}  // namespace

std::optional<Level::Step> Level::compute_step(std::span<const Complex> border_voltages) const {
  std::vector<double> border_steps;
  for (std::size_t position = 0; position < border_voltages.size(); ++position) {
    const Complex step = border_voltages[position] / problem_.voltages[get_border()[position]] - 1.0;
    border_steps.insert(border_steps.end(), {step.real(), step.imag()});
  }
  const ScratchVector<double> steps = substitute_back(border_steps).steps;
  std::vector<Complex> voltages = problem_.voltages;
  double squared_distance = 0;
  double angle = 0;
  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    const Complex change = voltages[bus] * get_bus_step(steps, bus);
    voltages[bus] += change;
    angle = std::max(angle, std::abs(get_bus_step(steps, bus).imag()));
    squared_distance = std::max(squared_distance, compute_squared_magnitude(change));
    if (!is_plausible(voltages[bus], start_voltages_[bus])) return std::nullopt;
  }
  return Step{std::move(voltages), std::sqrt(squared_distance), angle};
}

Level::FirstIterate Level::set_first_iterate() {
  problem_.voltages = start_voltages_;
  const std::optional<RadialSweep>& sweep = *structure_.sweep;
  std::vector<Complex> voltages = sweep ? sweep->compute_voltages(problem_) : collect_measured_voltages(problem_);
  if (!std::ranges::equal(voltages, start_voltages_, is_plausible)) return FirstIterate::kFlat;
  problem_.voltages = std::move(voltages);
  return sweep ? FirstIterate::kRadialSweep : FirstIterate::kMeasuredVoltages;
}

double Level::compute_flow_mismatch() const {
  double square = 0;
  for (auto flow = get_partition().lateral_flows.begin(); const FlowRows& rows : blocks_.laterals.get_flows()) {
    if (!problem_.measurements.items[(flow++)->measurement].is_active()) continue;
    square = std::max(square, compute_squared_magnitude({rows.right_side[0], rows.right_side[1]}));
  }
  for (std::size_t index = 0; const TrunkMeasurement& entry : get_partition().trunk_measurements) {
    const Measurement& item = problem_.measurements.items[entry.measurement];
    const std::size_t block = get_partition().get_measurement_block(index++);
    if (item.is_injection() || !item.is_active()) continue;
    const auto rows = blocks_.rows[block];
    square =
        std::max(square, compute_squared_magnitude({rows[0][rows.column_count - 1], rows[1][rows.column_count - 1]}));
  }
  return std::sqrt(square);
}

bool Level::start_from_groups() {
  std::vector<Complex> first_voltages = problem_.voltages;
  estimate_from_groups(get_partition(), get_tree().pattern, problem_, blocks_);
  eliminate_undamped();
  std::optional<Step> step = compute_step({});
  if (!step || step->distance > kAcceptedStep) {
    problem_.voltages = std::move(first_voltages);
    return false;
  }
  if (step->distance > kGroupStepLimit) {
    problem_.voltages = std::move(step->voltages);
    eliminate_undamped();
  }
  return true;
}

bool Level::find_linearization_point() {
  const FirstIterate first = set_first_iterate();
  return (first == FirstIterate::kMeasuredVoltages && has_groups(problem_) && start_from_groups()) ||
         take_damped_steps(first);
}

bool Level::take_damped_steps(FirstIterate first) {
  const std::size_t border_count = get_border().size();
  // Then the elimination itself is undamped, so that the last one serves as the final one.
  const bool damps_border_only = !has_missing_flows_ && border_count > 0;
  const double weight = damps_border_only ? compute_damping_weight(kBorderDampingSigma, border_count)
                                          : compute_damping_weight(kDampingSigma, problem_.bus_ids.size());
  const Damping damping{.injection_weight = has_unmeasured_injections_ ? 1 / kStartInjectionSigma : 0};
  Linearization linearization =
      first == FirstIterate::kRadialSweep ? Linearization::kExact : Linearization::kWithoutCurrents;
  // Factors in their own angle frames are linear.
  double tolerance = first == FirstIterate::kMeasuredVoltages ? kSafeStep : kLinearizationTolerance;
  for (int iteration = 0; iteration < kDampedIterationLimit; ++iteration) {
    eliminate_blocks(std::exchange(linearization, Linearization::kExact), damps_border_only ? 0 : weight, damping);
    elimination_.eliminate_border(weight);
    std::optional<Step> step = compute_step({});
    if (!step) break;
    if (damps_border_only && linearization_ == Linearization::kExact && step->angle < kAcceptedAngleStep &&
        step->distance < kAcceptedStep && (iteration > 0 || compute_flow_mismatch() < kMatchedFlowSigmaCount)) {
      elimination_.eliminate_border(1 / kLocalBorderSigma);
      return true;
    }
    problem_.voltages = std::move(step->voltages);
    if (iteration + 1 == kDampedIterationLimit) tolerance *= 4;
    if (step->distance < std::exchange(tolerance, kLinearizationTolerance)) {
      eliminate_undamped();
      return true;
    }
    if (iteration > 0 || border_count > 0 || has_unmeasured_injections_ || problem_.children.empty()) continue;
    // The factors are almost linear, so one step usually suffices however long it is.
    eliminate_undamped();
    step = compute_step({});
    if (step && step->distance < kAcceptedRootStep) return true;
  }
  problem_.voltages = start_voltages_;
  return false;
}

void Level::refine_voltages(std::span<const Complex> border_voltages, const RefinementOptions& options) {
  double scale = 1;
  // The first step must reach the border's voltages, however far they are.
  double previous_step = border_voltages.empty() ? 0 : std::numeric_limits<double>::infinity();
  double distance = 0;
  bool is_contracting = true;
  for (int iteration = 0; iteration < options.iteration_limit; ++iteration) {
    eliminate_blocks(Linearization::kExact, scale / kRefinementSigma, {scale / kDifferenceStepSigma});
    std::optional<Step> step = compute_step(border_voltages);
    if (step && step->distance > std::max(previous_step, kSafeStep)) step.reset();
    if (step) {
      problem_.voltages = std::move(step->voltages);
      if (step->distance < options.tolerance) return;
      previous_step = step->distance;
      distance += step->distance;
    }
    // As the damping falls, steps shrink along determined directions and grow along barely determined ones.
    is_contracting = is_contracting && step && distance < kRefinementDistanceLimit && options.relaxes_damping;
    scale = is_contracting ? scale / kRelaxation : std::max(scale * kRelaxation, 1.0);
    if (scale > kLargestDampingScale) return;
  }
}

void Level::eliminate_for_step(double prior_weight, bool damps_branches) {
  eliminate_blocks(Linearization::kExact, prior_weight, {damps_branches ? 1 / kDifferenceStepSigma : 0});
}

double Level::apply_step(std::span<const Complex> border_voltages) {
  std::optional<Step> step = compute_step(border_voltages);
  if (!step) return std::numeric_limits<double>::infinity();
  set_voltages(std::move(step->voltages));
  return step->distance;
}

std::vector<double> Level::compute_damped_rows() const {
  Blocks blocks;
  linearize_problem(problem_, get_partition(), Linearization::kExact, 0, {1 / kDifferenceStepSigma}, blocks);
  Elimination damped;
  damped.eliminate_interior(get_tree(), blocks.rows, blocks.is_active);
  return damped.get_border_rows();
}

}  // namespace gridse::estimation
