#include "estimation/level/level.h"

#include <numeric>

#include "estimation/level/gross_error_model.h"

namespace gridse::estimation {
namespace {

// Damping selects the linearization point only; it is never part of a factor or of a published value.
// A common step of all buses of a zone has this standard deviation, in pu.
constexpr double kDampingSigma = 0.003;
constexpr double kMaximumDampingSigmaPerBus = 0.1;
// The voltage drop that one unmeasured injection causes at the linearization point.
constexpr double kStartInjectionSigma = 0.02;
// One step of the angle across a branch. A factor's is shorter, because no later step corrects its square.
constexpr double kDifferenceStepSigma = 0.15;
constexpr double kFactorDifferenceStepSigma = 0.05;
// The model is almost linear in magnitudes, so their steps may be this many times longer.
constexpr double kMagnitudeStepRatio = 10;
constexpr double kWeakenedConstraintSigma = 0.01;
constexpr double kFeederFlow = 0.3;  // pu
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
// Voltages are implausible beyond this distance from the start point, relative to it.
constexpr double kPlausibleMagnitudeChange = 0.4;

double compute_damping_weight(std::size_t bus_count) {
  return 1 / std::min(kDampingSigma * std::sqrt(static_cast<double>(bus_count)), kMaximumDampingSigmaPerBus);
}

bool is_unmeasured_injection(const Measurement& item) {
  return item.path_impedance > 0 &&
         (item.is_active() ? std::ranges::min(item.weights) == 0 : item.state != MeasurementState::kDeferred);
}

// Returns `item` with each absent or inactive row reading zero, weighted by the voltage that it drops.
Measurement replace_unmeasured_rows(Measurement item, double voltage_weight) {
  const std::array is_measured{item.is_active() && item.weights[0] > 0, item.is_active() && item.weights[1] > 0};
  item.value = {is_measured[0] ? item.value.real() : 0, is_measured[1] ? item.value.imag() : 0};
  for (std::size_t row = 0; row < 2; ++row) {
    if (!is_measured[row]) item.weights[row] = voltage_weight * item.path_impedance;
  }
  return item;
}

// Ties the step of each bus to that of the first, which leaves common scaling and rotation free.
void write_difference_rows(const Problem& problem, std::span<const Index> buses, double weight,
                           MatrixView<double> rows) {
  std::ranges::fill(rows.get_entries(), 0.0);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    if (problem.bus_fragments[buses[0]] != problem.bus_fragments[buses[1 + (row / kUnknownsPerBus)]]) continue;
    const double row_weight = row % kUnknownsPerBus == 0 ? weight / kMagnitudeStepRatio : weight;
    rows[row][row % kUnknownsPerBus] = row_weight;
    rows[row][kUnknownsPerBus + row] = -row_weight;
  }
}

// Constraints are so heavy that they survive the weight. If the child has nothing else, they are what is wrong.
void weaken_rows(const ChildFactor& child, MatrixView<double> rows) {
  for (std::size_t index = 0; index < rows.row_count; ++index) {
    const std::span row(rows[index], rows.column_count);
    const double norm = std::sqrt(std::inner_product(row.begin(), row.end() - 1, row.begin(), 0.0));
    const double weight =
        child.factor->is_mostly_constraints() ? 1 / (1 + (kWeakenedConstraintSigma * norm)) : child.weight;
    for (double& entry : row) entry *= weight;
  }
}

bool has_model_error(const Problem& problem) {
  const MeasurementSet& measurements = problem.measurements;
  std::size_t rejected_count = 0;

  for (const Measurement& item : measurements.items) {
    if (item.state != MeasurementState::kRejected) continue;
    if (item.cause == FaultCause::kClosedSwitch) return true;
    ++rejected_count;
    // Only a large flow reaches other feeders.
    const Complex error = compute_residual(item, measurements.get_terms(item), problem.voltages);
    if (compute_magnitude(error) > kFeederFlow && is_unexplained_error(item, error)) return true;
  }
  return rejected_count > 2 + (measurements.items.size() / 8);
}

double compute_distance(std::span<const Complex> first, std::span<const Complex> second) {
  double largest = 0;
  for (std::size_t bus = 0; bus < first.size(); ++bus)
    largest = std::max(largest, compute_magnitude(first[bus] - second[bus]));
  return largest;
}

SparsityPattern build_pattern(const Problem& problem) {
  SparsityPattern pattern{.bus_count = static_cast<Index>(problem.bus_ids.size())};
  for (const Measurement& item : problem.measurements.items) {
    for (const Term& term : problem.measurements.get_terms(item)) pattern.block_buses.append_index(term.bus);
    pattern.block_buses.finish_list();
  }
  for (const ChildFactor& child : problem.children) pattern.block_buses.append_list(child.buses);
  for (Index bus = 0; bus < pattern.bus_count; ++bus) {
    if (problem.is_border[bus]) pattern.border.push_back(bus);
  }
  return pattern;
}

}  // namespace

Level::Level(Problem problem, EliminationTreeCache& cache)
    : problem_(std::move(problem)), start_voltages_(problem_.voltages), tree_(cache.get_tree(build_pattern(problem_))) {
  is_block_active_.resize(tree_->block_fronts.size(), true);
  for (std::size_t index = 0; index < problem_.measurements.items.size(); ++index) {
    is_block_active_[index] = problem_.measurements.items[index].is_active();
  }
}

void Level::set_measurement_state(std::size_t index, MeasurementState state, FaultCause cause) {
  Measurement& item = problem_.measurements.items[index];
  item.state = state;
  item.cause = cause;
  is_block_active_[index] = item.is_active();
  is_rank_current_ = false;
}

void Level::set_measurement_weight(std::size_t index, double weight) {
  problem_.measurements.items[index].weights.fill(weight);
}

void Level::set_child_weight(std::size_t child, double weight) { problem_.children[child].weight = weight; }

void Level::defer_to_parent(std::span<const std::size_t> indices) {
  for (const std::size_t index : indices) problem_.measurements.items[index].needs_substation = true;
  problem_.voltages = start_voltages_;
  defer_measurements(problem_);
  EliminationTreeCache cache;
  *this = Level(std::move(problem_), cache);
}

FrameAlignment Level::align_child(std::size_t child) const {
  return {*problem_.children[child].factor, problem_.children[child].buses, problem_.voltages, linearization_};
}

bool Level::has_unmeasured_injections() const {
  return std::ranges::any_of(problem_.measurements.items, is_unmeasured_injection) ||
         std::ranges::any_of(problem_.children,
                             [](const ChildFactor& child) { return !child.factor->damped_rows.empty(); });
}

std::vector<bool> Level::linearize_blocks(Linearization linearization, const Damping& damping,
                                          MatrixList<double>& blocks) const {
  std::vector<bool> is_active = is_block_active_;
  blocks.clear();
  // Returns the block's own rows, after appending it with its difference rows.
  const auto append_block = [&](std::size_t block, std::size_t row_count) {
    const auto buses = tree_->pattern.block_buses[block];
    const std::size_t extra_count =
        damping.difference_weight > 0 && !buses.empty() ? kUnknownsPerBus * (buses.size() - 1) : 0;
    const auto rows = blocks.append_matrix(row_count + extra_count, (kUnknownsPerBus * buses.size()) + 1);
    if (extra_count > 0)
      write_difference_rows(problem_, buses, damping.difference_weight,
                            {rows[row_count], extra_count, rows.column_count});
    return MatrixView<double>{rows.data, row_count, rows.column_count};
  };
  for (std::size_t index = 0; index < problem_.measurements.items.size(); ++index) {
    const Measurement& item = problem_.measurements.items[index];
    const auto terms = problem_.measurements.get_terms(item);
    const auto rows = append_block(index, item.get_row_count());
    if (damping.difference_weight > 0 || (damping.injection_weight > 0 && is_unmeasured_injection(item))) {
      is_active[index] = true;
      linearize_measurement(replace_unmeasured_rows(item, damping.injection_weight), terms, problem_.voltages,
                            linearization, rows);
    } else {
      linearize_measurement(item, terms, problem_.voltages, linearization, rows);
    }
  }
  for (std::size_t index = 0; index < problem_.children.size(); ++index) {
    const ChildFactor& child = problem_.children[index];
    const auto rows = child.factor->get_rows(damping.difference_weight > 0 || damping.injection_weight > 0);
    const auto block = append_block(get_child_block(index), rows.row_count);
    FrameAlignment(*child.factor, child.buses, problem_.voltages, linearization).linearize_factor(rows, block);
    if (child.weight < 1) weaken_rows(child, block);
  }
  return is_active;
}

void Level::analyze_rank() {
  thread_local MatrixList<Residue> blocks;
  blocks.clear();
  for (const Measurement& item : problem_.measurements.items) {
    write_generic_rows(item, problem_.measurements.get_terms(item),
                       blocks.append_matrix(item.get_row_count(), kUnknownsPerBus * item.term_count));
  }
  for (const ChildFactor& child : problem_.children) {
    const std::vector<Residue>& rows = child.factor->generic_rows;
    const std::size_t column_count = child.factor->get_unknown_count();
    std::ranges::copy(rows, blocks.append_matrix(rows.empty() ? 0 : rows.size() / column_count, column_count).data);
  }
  rank_analysis_.eliminate_interior(*tree_, blocks, is_block_active_);
  is_rank_current_ = true;
}

void Level::eliminate_blocks(Linearization linearization, const Damping& damping) {
  const std::vector<bool> is_active = linearize_blocks(linearization, damping, blocks_);
  linearization_ = linearization;
  elimination_.eliminate_interior(*tree_, blocks_, is_active, damping.bus_weight);
}

std::optional<double> Level::apply_step(std::span<const double> border_steps, double step_limit) {
  const std::vector<double> steps = elimination_.substitute_back(border_steps);
  std::vector<Complex> voltages = problem_.voltages;

  for (std::size_t bus = 0; bus < voltages.size(); ++bus) {
    voltages[bus] += voltages[bus] * get_bus_step(steps, bus);
    const double change = (compute_magnitude(voltages[bus]) / compute_magnitude(start_voltages_[bus])) - 1;
    if (std::isnan(change) || std::abs(change) > kPlausibleMagnitudeChange) return std::nullopt;
  }
  const double distance = compute_distance(voltages, problem_.voltages);
  if (distance > step_limit) return std::nullopt;
  problem_.voltages = std::move(voltages);
  return distance;
}

bool Level::find_linearization_point() {
  const double weight = compute_damping_weight(problem_.bus_ids.size());
  problem_.voltages = start_voltages_;
  for (int iteration = 0; iteration < kDampedIterationLimit; ++iteration) {
    eliminate_blocks(iteration == 0 ? Linearization::kWithoutCurrents : Linearization::kExact,
                     {weight, 0, 1 / kStartInjectionSigma});
    const std::optional<double> step =
        apply_step(DampedBorder(elimination_.get_border_rows(), weight).compute_values(), 1);
    if (!step) break;
    const bool is_last = iteration + 1 == kDampedIterationLimit;
    if (*step < (is_last ? 4 * kLinearizationTolerance : kLinearizationTolerance)) return true;
  }
  problem_.voltages = start_voltages_;
  return false;
}

void Level::refine_voltages(std::span<const Complex> border_voltages, const RefinementOptions& options) {
  Damping damping{damping_scale_ / kRefinementSigma, damping_scale_ / kDifferenceStepSigma};
  double previous_step = std::numeric_limits<double>::infinity();
  double distance = 0;
  bool is_contracting = true;
  for (int iteration = 0; iteration < options.iteration_limit; ++iteration) {
    std::vector<double> border_steps;
    for (std::size_t position = 0; position < border_voltages.size(); ++position) {
      const Complex step = border_voltages[position] / problem_.voltages[tree_->pattern.border[position]] - 1.0;
      border_steps.insert(border_steps.end(), {step.real(), step.imag()});
    }
    eliminate_blocks(Linearization::kExact, damping);
    const std::optional<double> step = apply_step(border_steps, std::max(previous_step, kSafeStep));
    if (step && *step < options.tolerance && iteration > 0) return;
    previous_step = step.value_or(previous_step);
    // As the damping falls, steps shrink along determined directions and grow along barely determined ones.
    distance += step.value_or(0);
    is_contracting = is_contracting && step && distance < kRefinementDistanceLimit && options.relaxes_damping;
    if (is_contracting) {
      damping = {damping.bus_weight / kRelaxation, damping.difference_weight / kRelaxation};
    } else {
      damping = {std::clamp(damping.bus_weight * kRelaxation, 1 / kPlausibilitySigma, 1 / kDampingSigma),
                 std::clamp(damping.difference_weight * kRelaxation, 1 / kDifferenceStepSigma, 1 / kDampingSigma)};
    }
  }
}

void Level::scale_fragments(std::span<const Complex> multipliers) {
  for (std::size_t bus = 0; bus < problem_.voltages.size(); ++bus) {
    problem_.voltages[bus] *= multipliers[problem_.bus_fragments[bus]];
  }
}

void Level::eliminate_undamped(Linearization linearization) {
  if (!is_rank_current_) analyze_rank();
  eliminate_blocks(linearization, {has_unmeasured_injections() ? 1 / kUndeterminedSigma : 0});
}

void Level::eliminate_at_start() {
  problem_.voltages = start_voltages_;
  eliminate_blocks(Linearization::kWithoutCurrents, {1 / kPlausibilitySigma});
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
  BorderFactor factor{.has_model_error = has_model_error(problem_)};
  std::vector<Index> border_positions(problem_.bus_ids.size());
  std::unordered_map<Index, Index> part_indices;
  std::unordered_map<Index, Index> fragment_indices;
  for (const Index bus : tree_->pattern.border) {
    border_positions[bus] = static_cast<Index>(factor.bus_ids.size());
    factor.bus_ids.push_back(problem_.bus_ids[bus]);
    factor.voltages.push_back(problem_.voltages[bus]);
    factor.start_voltages.push_back(start_voltages_[bus]);
    const auto [fragment, is_first] =
        fragment_indices.try_emplace(problem_.bus_fragments[bus], factor.fragments.size());
    if (is_first) factor.fragments.push_back(problem_.fragments[fragment->first]);
    factor.bus_fragments.push_back(fragment->second);
    const auto [entry, is_new] = part_indices.try_emplace(problem_.bus_parts[bus], factor.parts.size());
    if (is_new) factor.parts.push_back(problem_.parts[entry->first]);
    factor.bus_parts.push_back(entry->second);
  }
  const auto rows = elimination_.get_border_rows().get_entries();
  factor.rows.assign(rows.begin(), rows.end());
  const auto generic_rows = rank_analysis_.get_border_rows().get_entries();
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
  MatrixList<double> blocks;
  const std::vector<bool> is_active =
      linearize_blocks(Linearization::kExact, {0, damping_scale_ / kFactorDifferenceStepSigma}, blocks);
  Elimination damped;
  damped.eliminate_interior(*tree_, blocks, is_active, 0);
  const auto rows = damped.get_border_rows().get_entries();
  return {rows.begin(), rows.end()};
}

}  // namespace gridse::estimation
