#include "estimation/level/level.h"

#include "estimation/level/frame_alignment.h"

namespace gridse::estimation {
namespace {

// Damping selects the linearization point only; it is never part of a factor or of a published value.
// A common step of all buses of a zone has this standard deviation, in pu.
constexpr double kDampingSigma = 0.01;
constexpr double kMaximumDampingSigmaPerBus = 0.1;
constexpr double kPlausibilitySigma = 0.3;
// A step below this size leaves an error of about its square times the voltage drop.
constexpr double kLinearizationTolerance = 5e-3;
constexpr int kDampedIterationLimit = 12;
constexpr int kConvergenceIterationLimit = 30;
// Voltages are implausible beyond this distance from the start point, relative to it.
constexpr double kPlausibleMagnitudeChange = 0.4;

double compute_damping_weight(std::size_t bus_count) {
  return 1 / std::min(kDampingSigma * std::sqrt(static_cast<double>(bus_count)), kMaximumDampingSigmaPerBus);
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

void Level::set_child_active(std::size_t child, bool is_active) {
  is_block_active_[get_child_block(child)] = is_active;
  is_rank_current_ = false;
}

void Level::linearize_blocks(Linearization linearization) {
  blocks_.clear();
  for (const Measurement& item : problem_.measurements.items) {
    linearize_measurement(item, problem_.measurements.get_terms(item), problem_.voltages, linearization,
                          blocks_.append_matrix(item.get_row_count(), (kUnknownsPerBus * item.term_count) + 1));
  }
  for (const ChildFactor& child : problem_.children) {
    const auto rows = child.factor->get_rows();
    FrameAlignment(*child.factor, child.buses, problem_.voltages)
        .linearize_factor(blocks_.append_matrix(rows.row_count, rows.column_count));
  }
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

void Level::eliminate_with_prior(double weight, bool fix_free_unknowns) {
  std::vector<double> weights(kUnknownsPerBus * problem_.bus_ids.size(), weight);
  if (fix_free_unknowns) {
    if (!is_rank_current_) analyze_rank();
    for (const std::size_t unknown : rank_analysis_.get_free_unknowns()) weights[unknown] = kConstraintWeight;
  }
  elimination_.eliminate_interior(*tree_, blocks_, is_block_active_, weights);
}

std::optional<double> Level::apply_step(double border_weight) {
  const std::vector<double> steps =
      elimination_.substitute_back(DampedBorder(elimination_.get_border_rows(), border_weight).compute_values());
  double largest_step = 0;
  for (std::size_t bus = 0; bus < problem_.voltages.size(); ++bus) {
    const Complex step(steps[kUnknownsPerBus * bus], steps[(kUnknownsPerBus * bus) + 1]);
    problem_.voltages[bus] += problem_.voltages[bus] * step;
    largest_step = std::max(largest_step, compute_magnitude(step));
    const double change = compute_magnitude(problem_.voltages[bus] / start_voltages_[bus]) - 1;
    if (std::isnan(change) || std::abs(change) > kPlausibleMagnitudeChange) return std::nullopt;
  }
  return largest_step;
}

bool Level::find_linearization_point() {
  const double weight = compute_damping_weight(problem_.bus_ids.size());
  problem_.voltages = start_voltages_;
  for (int iteration = 0; iteration < kDampedIterationLimit; ++iteration) {
    linearize_blocks(iteration == 0 ? Linearization::kWithoutCurrents : Linearization::kExact);
    eliminate_with_prior(weight, false);
    const std::optional<double> step = apply_step(weight);
    if (!step) break;
    const bool is_last = iteration + 1 == kDampedIterationLimit;
    if (*step < (is_last ? 4 * kLinearizationTolerance : kLinearizationTolerance)) return true;
  }
  problem_.voltages = start_voltages_;
  return false;
}

void Level::converge_to_optimum(double tolerance) {
  const std::vector<Complex> damped_voltages = problem_.voltages;
  std::optional<double> step;
  for (int iteration = 0; iteration < kConvergenceIterationLimit; ++iteration) {
    if (iteration > 0) eliminate_undamped();
    step = apply_step(1 / kDampingSigma);
    if (!step || *step < tolerance) break;
  }
  if (!step || *step > kLinearizationTolerance) problem_.voltages = damped_voltages;
  eliminate_undamped();
}

void Level::eliminate_undamped() {
  linearize_blocks(Linearization::kExact);
  eliminate_with_prior(0, true);
}

void Level::eliminate_at_start() {
  problem_.voltages = start_voltages_;
  linearize_blocks(Linearization::kWithoutCurrents);
  eliminate_with_prior(1 / kPlausibilitySigma, false);
}

void Level::relinearize(std::vector<Complex> voltages, std::span<const BorderFactor* const> factors) {
  problem_.voltages = std::move(voltages);
  for (std::size_t child = 0; child < factors.size(); ++child) problem_.children[child].factor = factors[child];
  eliminate_undamped();
}

BorderFactor Level::build_factor() const {
  BorderFactor factor;
  std::vector<Index> border_positions(problem_.bus_ids.size());
  std::unordered_map<Index, Index> part_indices;
  for (const Index bus : tree_->pattern.border) {
    border_positions[bus] = static_cast<Index>(factor.bus_ids.size());
    factor.bus_ids.push_back(problem_.bus_ids[bus]);
    factor.voltages.push_back(problem_.voltages[bus]);
    factor.start_voltages.push_back(start_voltages_[bus]);
    factor.bus_fragments.push_back(problem_.bus_fragments[bus]);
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

}  // namespace gridse::estimation
