#include "estimation/level/level.h"

#include "estimation/level/gross_error_model.h"
#include "estimation/level/start_point.h"

namespace gridse::estimation {
namespace {

constexpr double kPlausibilitySigma = 0.3;
// Bounds the size of null vectors, whose rounding errors would otherwise reach determined unknowns.
constexpr double kUndeterminedSigma = 1000;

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
  get_partition().prefetch_data();
  get_tree().prefetch_data();
  fit_voltages_to_readings(problem_);
  start_voltages_ = problem_.voltages;
  find_missing_rows();
}

void Level::prefetch_data() const {
  prefetch_arrays(problem_.voltages, problem_.bus_parts, problem_.parts, problem_.measurements.items);
  get_partition().prefetch_data();
  get_tree().prefetch_data();
  elimination_.prefetch_data();
  blocks_.rows.prefetch_data();
  blocks_.laterals.prefetch_data();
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

  structure_.lazy = std::make_shared<LazyAnalysis>();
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

void Level::remove_injection_priors() {
  const auto has_prior = [&](const LateralBus& lateral) {
    return problem_.measurements.items[lateral.injection].has_missing_row();
  };
  if (!has_unmeasured_injections_ || std::ranges::none_of(get_partition().lateral_buses, has_prior)) return;
  structure_.symbolic = structure_.lazy->get_exact_analysis(problem_, *structure_.symbolic);
  eliminate_undamped();
}

FrameAlignment Level::align_child(std::size_t child) const {
  return {*problem_.children[child].factor, problem_.children[child].buses, problem_.voltages, linearization_};
}

void Level::eliminate_blocks(Linearization linearization, double prior_weight, Damping damping) {
  linearization_ = linearization;
  linearize_problem(problem_, get_partition(), linearization, prior_weight, damping, blocks_);
  elimination_.eliminate_interior(get_tree(), blocks_.rows, blocks_.is_active, prior_weight > 0);
}

LinearSteps Level::substitute_back(std::span<const double> border_steps) const {
  const Partition& partition = get_partition();
  const std::vector<double> trunk_steps = elimination_.substitute_back(border_steps);
  const std::size_t lateral_count = partition.lateral_buses.size();

  LinearSteps result{ScratchVector<double>(kUnknownsPerBus * problem_.bus_ids.size()),
                     ScratchVector<NodeSolution>(lateral_count + partition.junction_count)};
  const auto set_step = [&](Index bus, Vector2 step) {
    result.steps[kUnknownsPerBus * bus] = step[0];
    result.steps[(kUnknownsPerBus * bus) + 1] = step[1];
  };
  for (std::size_t index = 0; const Index bus : partition.trunk_buses)
    set_step(bus, to_vector(get_bus_step(trunk_steps, index++)));
  for (std::size_t junction = 0; junction < partition.junction_count; ++junction) {
    const std::size_t block = partition.get_junction_block(junction);
    const auto terms = partition.get_terms(partition.get_junctions()[junction]);
    const Vector2 residuals =
        blocks_.is_active[block] != 0 ? compute_linear_residuals(blocks_.rows[block], terms, result.steps) : Vector2{};
    result.nodes[lateral_count + junction] = {
        to_vector(get_bus_step(result.steps, terms[0].bus)),
        blocks_.laterals.get_junction(junction).row_weights.transpose() * residuals};
  }
  blocks_.laterals.substitute_back(partition, result.nodes);
  for (std::size_t node = 0; node < lateral_count; ++node)
    set_step(partition.lateral_buses[node].bus, result.nodes[node].step);
  return result;
}

void Level::scale_fragments(std::span<const Complex> multipliers) {
  for (std::size_t bus = 0; bus < problem_.voltages.size(); ++bus) {
    problem_.voltages[bus] *= multipliers[problem_.bus_fragments[bus]];
    start_voltages_[bus] *= multipliers[problem_.bus_fragments[bus]];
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

void Level::set_voltages(std::vector<Complex> voltages) {
  start_voltages_ = voltages;
  problem_.voltages = std::move(voltages);
}

BorderFactor Level::build_numerical_factor() const {
  BorderFactor factor{.has_model_error = has_model_error(problem_), .has_missing_flows = has_missing_flows_};
  std::vector<Index> border_positions(problem_.bus_ids.size());
  std::vector<Index> border_parts;
  std::vector<Index> border_fragments;
  const std::vector<Index>& border = get_border();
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
  for (const Measurement& item : problem_.measurements.items) {
    if (item.state == MeasurementState::kDeferred) [[unlikely]] {
      factor.deferred.append_copy(problem_.measurements, item, border_positions);
    }
  }
  return factor;
}

BorderFactor Level::build_factor() const {
  BorderFactor factor = build_numerical_factor();
  const auto generic_rows = get_rank_analysis().get_border_rows();
  factor.has_full_rank = generic_rows.row_count == generic_rows.column_count;
  if (!factor.has_full_rank) factor.generic_rows.assign(generic_rows.data, generic_rows[generic_rows.row_count]);
  if (has_unmeasured_injections_) factor.damped_rows = compute_damped_rows();
  return factor;
}

}  // namespace gridse::estimation
