#include "synthetic/generator/power_flow.h"

#include <fmt/format.h>

#include <boost/pending/disjoint_sets.hpp>
#include <stdexcept>

#include "synthetic/numerics/portable_math.h"

namespace gridse::synthetic {
namespace {

constexpr double kVoltageTolerance = 1e-11;
constexpr int kMaxIterationCount = 200;
// A resistive line has a solution up to a first-order voltage drop of 0.25 pu.
constexpr std::array kSheddingLimitsPu{0.2, 0.1, 0.0};
constexpr double kSheddingFactor = 0.8;
constexpr int kMaxSheddingStepCount = 40;

SparseLu analyze_pattern(std::size_t node_count, std::span<const PowerFlow::Branch> branches) {
  std::vector<std::array<Index, 2>> edges;
  for (const PowerFlow::Branch& branch : branches) edges.push_back(branch.nodes);
  return {static_cast<Index>(node_count), edges};
}

Complex compute_source_admittance(const grid::Source& source) {
  const Complex direction(source.rx_ratio, -1);
  return direction * (source.sk / kBasePower / compute_magnitude(direction));
}

}  // namespace

PowerFlow::PowerFlow(const grid::Network& network, const grid::ElementIndex& index,
                     std::span<const BorderGenerator> border_generators)
    : network_(network),
      index_(index),
      border_generators_(border_generators),
      branches_(make_branches()),
      admittance_matrix_(analyze_pattern(network.nodes.size(), branches_)),
      source_currents_(network.nodes.size()) {
  for (const grid::Source& source : network.sources) {
    source_currents_[index.get_element(source.node).index] +=
        compute_source_admittance(source) * source.u_ref.value_or(1);
  }
  for (const auto& load : network.sym_loads) load_nodes_.push_back(index.get_element(load.node).index);
  for (const auto& generator : network.sym_generators) {
    generator_nodes_.push_back(index.get_element(generator.node).index);
  }
  factorize_admittance_matrix();
}

void PowerFlow::set_topology(const grid::TopologyChange& deviation) {
  if (deviation == deviation_) return;
  const auto update_branch = [this](Id id, const grid::ElementChange& change) {
    const grid::ElementLocation element = index_.get_element(id);
    branches_[get_branch_index(element)] = make_branch(element, change);
  };
  for (const grid::ElementChange& change : deviation_) update_branch(change.id, {});
  for (const grid::ElementChange& change : deviation) update_branch(change.id, change);
  deviation_ = deviation;
  factorize_admittance_matrix();
}

std::vector<Complex> PowerFlow::compute_voltages(const OperatingPoint& point) const {
  if (std::optional<std::vector<Complex>> voltages = find_voltages(point)) return std::move(*voltages);
  throw std::runtime_error(fmt::format("the power flow did not converge in {} iterations", kMaxIterationCount));
}

std::vector<Complex> PowerFlow::solve_with_load_shedding(OperatingPoint& point) const {
  for (const double max_change_pu : kSheddingLimitsPu) {
    if (std::optional<std::vector<Complex>> voltages = find_voltages(point)) return std::move(*voltages);
    shed_load(max_change_pu, point);
  }
  return compute_voltages(point);
}

void PowerFlow::shed_load(double max_change_pu, OperatingPoint& point) const {
  const std::vector<Complex> no_load_voltages = admittance_matrix_.solve_system(make_right_side(point).at_no_load);
  bool has_shed = true;
  for (int step = 0; has_shed && step < kMaxSheddingStepCount; ++step) {
    has_shed = false;
    const std::vector<Complex> voltages = iterate_voltages(make_right_side(point), no_load_voltages);
    const auto reduce_powers = [&](const std::vector<Index>& nodes, std::vector<Complex>& powers) {
      for (Index index = 0; index < nodes.size(); ++index) {
        if (compute_magnitude(voltages[nodes[index]] - no_load_voltages[nodes[index]]) <= max_change_pu) continue;
        powers[index] *= kSheddingFactor;
        has_shed = true;
      }
    };
    reduce_powers(load_nodes_, point.load_powers);
    reduce_powers(generator_nodes_, point.generator_powers);
  }
}

PowerFlow::RightSide PowerFlow::make_right_side(const OperatingPoint& point) const {
  std::vector<Complex> injections(network_.nodes.size());
  for (Index load = 0; load < load_nodes_.size(); ++load) {
    injections[load_nodes_[load]] -= point.load_powers[load] / kBasePower;
  }
  for (Index generator = 0; generator < generator_nodes_.size(); ++generator) {
    injections[generator_nodes_[generator]] += point.generator_powers[generator] / kBasePower;
  }

  std::vector<Complex> no_load_right_side = source_currents_;
  for (const BorderGenerator& border : border_generators_) {
    injections[generator_nodes_[border.generator]] = 0;
    no_load_right_side[generator_nodes_[border.generator]] = border.nominal_voltage * point.border_voltage_factor;
  }
  return {std::move(no_load_right_side), std::move(injections)};
}

std::vector<Complex> PowerFlow::iterate_voltages(const RightSide& right_side, std::span<const Complex> voltages) const {
  std::vector<Complex> currents = right_side.at_no_load;
  for (Index node = 0; node < voltages.size(); ++node) {
    if (voltages[node] == 0.0) continue;
    currents[node] += std::conj(right_side.injected_powers[node] * compute_reciprocal(voltages[node]));
  }
  return admittance_matrix_.solve_system(currents);
}

std::optional<std::vector<Complex>> PowerFlow::find_voltages(const OperatingPoint& point) const {
  const RightSide right_side = make_right_side(point);
  std::vector<Complex> voltages = admittance_matrix_.solve_system(right_side.at_no_load);
  for (int iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    const std::vector<Complex> previous = std::exchange(voltages, iterate_voltages(right_side, voltages));
    if (std::ranges::equal(voltages, previous, [](Complex first, Complex second) {
          return std::norm(first - second) < kVoltageTolerance * kVoltageTolerance;
        })) {
      const Complex rotation = make_unit_phasor(point.source_angle);
      for (Complex& voltage : voltages) voltage *= rotation;
      return voltages;
    }
  }
  return std::nullopt;
}

void PowerFlow::derive_border_powers(std::span<const Complex> voltages, OperatingPoint& point) const {
  for (const BorderGenerator& border : border_generators_) {
    const Branch& line = branches_[border.line];
    point.generator_powers[border.generator] =
        voltages[line.nodes[1]] * std::conj(line.compute_current(1, voltages)) * kBasePower;
  }
}

Index PowerFlow::get_branch_index(grid::ElementLocation element) const {
  return element.index + (element.component == grid::Component::kLine ? 0 : static_cast<Index>(network_.lines.size()));
}

PowerFlow::Branch PowerFlow::make_branch(grid::ElementLocation element, const grid::ElementChange& change) const {
  const auto get_rated_voltage = [this](Id node) { return network_.nodes[index_.get_element(node).index].u_rated; };
  const auto connect_branch = [&](const auto& branch, const grid::BranchModel& model) {
    const bool is_from_closed = change.statuses[0].value_or(branch.from_status);
    const bool is_to_closed = change.statuses[1].value_or(branch.to_status);
    return Branch{.nodes = {index_.get_element(branch.from_node).index, index_.get_element(branch.to_node).index},
                  .is_closed = is_from_closed && is_to_closed,
                  .admittance = grid::compute_admittance_matrix(model, is_from_closed, is_to_closed)};
  };
  if (element.component == grid::Component::kLine) {
    const grid::Line& line = network_.lines[element.index];
    return connect_branch(line, grid::compute_line_model(line, get_rated_voltage(line.to_node), network_.frequency_hz));
  }
  grid::Transformer transformer = network_.transformers[element.index];
  if (change.tap_pos) transformer.tap_pos = change.tap_pos;
  return connect_branch(transformer,
                        grid::compute_transformer_model(transformer, get_rated_voltage(transformer.from_node),
                                                        get_rated_voltage(transformer.to_node)));
}

std::vector<PowerFlow::Branch> PowerFlow::make_branches() const {
  std::vector<Branch> branches;
  branches.reserve(network_.lines.size() + network_.transformers.size());
  for (Index line = 0; line < network_.lines.size(); ++line) {
    branches.push_back(make_branch({grid::Component::kLine, line}, {}));
  }
  for (Index transformer = 0; transformer < network_.transformers.size(); ++transformer) {
    branches.push_back(make_branch({grid::Component::kTransformer, transformer}, {}));
  }
  return branches;
}

std::vector<bool> PowerFlow::find_energized_nodes() const {
  const auto supply = static_cast<Index>(network_.nodes.size());  // an extra vertex that joins all sources
  boost::disjoint_sets_with_storage<> islands(supply + 1);
  for (const grid::Source& source : network_.sources) islands.union_set(supply, index_.get_element(source.node).index);
  for (const BorderGenerator& border : border_generators_)
    islands.union_set(supply, generator_nodes_[border.generator]);
  for (const Branch& branch : branches_) {
    if (branch.is_closed) islands.union_set(branch.nodes[0], branch.nodes[1]);
  }
  std::vector<bool> is_energized(supply);
  for (Index node = 0; node < supply; ++node) is_energized[node] = islands.find_set(node) == islands.find_set(supply);
  return is_energized;
}

void PowerFlow::factorize_admittance_matrix() {
  // The equation of a de-energized node or a border node is U = its right side.
  std::vector<bool> is_unknown = find_energized_nodes();
  for (const BorderGenerator& border : border_generators_) is_unknown[generator_nodes_[border.generator]] = false;
  admittance_matrix_.clear_entries();
  for (Index node = 0; node < is_unknown.size(); ++node) {
    if (!is_unknown[node]) admittance_matrix_.add_to_entry(node, node, 1);
  }
  for (const Branch& branch : branches_) {
    for (const Index end : {0, 1}) {
      if (!is_unknown[branch.nodes[end]]) continue;
      admittance_matrix_.add_to_entry(branch.nodes[end], branch.nodes[0], branch.admittance[end][0]);
      admittance_matrix_.add_to_entry(branch.nodes[end], branch.nodes[1], branch.admittance[end][1]);
    }
  }
  for (const grid::Shunt& shunt : network_.shunts) {
    const Index node = index_.get_element(shunt.node).index;
    admittance_matrix_.add_to_entry(node, node, grid::compute_shunt_admittance(shunt, network_.nodes[node].u_rated));
  }
  for (const grid::Source& source : network_.sources) {
    const Index node = index_.get_element(source.node).index;
    admittance_matrix_.add_to_entry(node, node, compute_source_admittance(source));
  }
  admittance_matrix_.factorize_matrix();
}

}  // namespace gridse::synthetic
