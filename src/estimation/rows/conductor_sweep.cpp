#include "estimation/rows/conductor_sweep.h"

#include <Eigen/QR>
#include <boost/container/small_vector.hpp>
#include <map>
#include <ranges>

#include "estimation/error_model/constants.h"

namespace gridse::estimation {
namespace {

// A coil's coefficients are near 1, so a smaller pivot is the rounding error of a dependent coil.
constexpr double kDependentCoilPivot = 1e-6;
// Below this voltage, in pu, a leg takes the current of an impedance.
constexpr double kLowestSweepVoltage = 0.5;

Complex compute_leg_current(Complex power, Complex voltage) {
  return std::conj(power) * voltage / std::max(compute_squared_magnitude(voltage), square(kLowestSweepVoltage));
}

}  // namespace

ConductorSweep::ConductorSweep(const grid::FeederPlan& plan, const FeederTree& tree)
    : plan_(&plan), tree_(&tree), no_load_voltages_(tree.vertices.size()), load_angles_(tree.vertices.size()) {
  const std::vector<Index> vertex_nodes = collect_nodes();
  collect_wires();
  span_nodes(vertex_nodes);
  for (Node& node : nodes_) invert_coils(node);
}

std::vector<Index> ConductorSweep::collect_nodes() {
  std::vector<std::optional<Id>> ids(tree_->vertices.size());
  for (Index zone = 0; const grid::ZonePlan& zone_plan : plan_->zones) {
    for (Index bus = 0; bus < zone_plan.buses.size(); ++bus) {
      const grid::PlanConductor& conductor = zone_plan.couplings->conductors[bus];
      if (!zone_plan.buses[bus].is_energized || conductor.is_neutral) continue;
      ids[tree_->bus_vertices[zone][bus]] = zone_plan.buses[bus].id;
      no_load_voltages_[tree_->bus_vertices[zone][bus]] = conductor.no_load_voltage;
      load_angles_[tree_->bus_vertices[zone][bus]] = conductor.load_angle;
    }
    ++zone;
  }
  std::vector<Index> vertex_nodes(ids.size(), kNoIndex);
  std::map<Id, Index> indices;
  for (Index vertex = 0; vertex < ids.size(); ++vertex) {
    if (!ids[vertex]) continue;
    vertex_nodes[vertex] = indices.try_emplace(*ids[vertex], nodes_.size()).first->second;
    nodes_.resize(indices.size());
    nodes_[vertex_nodes[vertex]].vertices.push_back(vertex);
  }
  return vertex_nodes;
}

void ConductorSweep::collect_wires() {
  std::map<std::tuple<Id, grid::BranchKind, std::uint8_t>, Index> indices;
  for (Index zone = 0; const grid::ZonePlan& zone_plan : plan_->zones) {
    std::vector<Index>& zone_indices = wire_indices_.emplace_back(zone_plan.branches.size(), kNoIndex);
    const auto is_neutral = [&](const grid::BranchEnd& end) {
      return zone_plan.couplings->conductors[*end.bus].is_neutral;
    };
    for (Index index = 0; index < zone_plan.branches.size(); ++index) {
      const grid::PlanBranch& branch = zone_plan.branches[index];
      const grid::PlanWire& wire = zone_plan.couplings->wires[index];
      if (wire.impedances.empty() || std::ranges::any_of(branch.ends, is_neutral)) continue;
      const auto [entry, is_new] = indices.try_emplace({branch.id, branch.kind, wire.number}, wires_.size());
      if (is_new) wires_.push_back({zone, index});
      zone_indices[index] = entry->second;
    }
    ++zone;
  }
}

// The nodes are in the order of their first vertices, so the roots are those of the feeder's tree.
void ConductorSweep::span_nodes(std::span<const Index> vertex_nodes) {
  const auto get_node = [&](const Wire& wire, Index end) {
    return vertex_nodes[tree_->bus_vertices[wire.zone][get_wire(wire).coils[end][0].index]];
  };
  std::vector<std::vector<Index>> node_wires(nodes_.size());
  for (Index wire = 0; wire < wires_.size(); ++wire) {
    for (const Index end : {0, 1}) node_wires[get_node(wires_[wire], end)].push_back(wire);
  }
  std::vector<Index> parents(nodes_.size(), kNoIndex);  // a root is its own
  std::vector<Index> order;
  const auto add_children = [&](Index node) {
    for (const Index wire : node_wires[node]) {
      const Index end = get_node(wires_[wire], 0) == node ? 1 : 0;
      const Index child = get_node(wires_[wire], end);
      if (parents[child] == kNoIndex) order.push_back(child);
      if (parents[child] != kNoIndex && parents[child] != node) continue;
      parents[child] = node;
      wires_[wire].child_end = end;
      nodes_[child].wires.push_back(wire);
    }
  };
  for (Index root = 0, next = 0; root < nodes_.size(); ++root) {
    if (parents[root] == kNoIndex) order.push_back(parents[root] = root);
    while (next < order.size()) add_children(order[next++]);
  }
  std::vector<Node> nodes = std::exchange(nodes_, {});
  for (const Index node : order) nodes_.push_back(std::move(nodes[node]));
}

void ConductorSweep::invert_coils(Node& node) const {
  if (node.wires.empty()) return;
  Eigen::MatrixXcd coils = Eigen::MatrixXcd::Zero(std::ssize(node.wires), std::ssize(node.vertices));
  for (Eigen::Index row = 0; row < coils.rows(); ++row) {
    const Wire& wire = wires_[node.wires[row]];
    for (const auto& [bus, coefficient] : get_wire(wire).coils[wire.child_end]) {
      const auto column = std::ranges::find(node.vertices, tree_->bus_vertices[wire.zone][bus]) - node.vertices.begin();
      if (column < coils.cols()) coils(row, column) = coefficient;
    }
  }
  const Eigen::MatrixXcd inverse = Eigen::CompleteOrthogonalDecomposition<Eigen::MatrixXcd>()
                                       .setThreshold(kDependentCoilPivot)
                                       .compute(coils)
                                       .pseudoInverse();
  const auto entries = inverse.reshaped<Eigen::RowMajor>();
  node.inverse.assign(entries.begin(), entries.end());
}

ConductorSweep::State ConductorSweep::create_state(double load_level) const {
  State state{no_load_voltages_, std::vector<Complex>(wires_.size())};
  for (const Node& node : nodes_) {
    for (const Index vertex : node.vertices) {
      const double angle = load_level * (load_angles_[vertex] - load_angles_[node.vertices[0]]);
      if (node.wires.empty() && std::abs(angle) < kNonlinearStep) state.voltages[vertex] *= create_rotor(angle);
    }
  }
  return state;
}

Complex ConductorSweep::sum_voltages(Index zone, const grid::PlanTerms& terms, const State& state) const {
  Complex sum;
  for (const auto& [bus, coefficient] : terms) sum += coefficient * state.voltages[tree_->bus_vertices[zone][bus]];
  return sum;
}

// A large admittance to the zero sequence would amplify the error of the last sweep. So each current is that without
// load, scaled by its own conductor's voltage.
void ConductorSweep::add_admittance_currents(Index zone, const State& state, std::span<Complex> currents) const {
  const grid::ZonePlan& plan = plan_->zones[zone];
  const std::vector<Index>& vertices = tree_->bus_vertices[zone];
  for (const grid::PlanPin& pin : plan.couplings->pins) {
    const Index vertex = vertices[pin.bus];
    if (pin.bus >= plan.owned_bus_count || no_load_voltages_[vertex] == Complex()) continue;
    Complex current;
    for (const auto& [bus, admittance] : pin.admittances)
      current += admittance * plan.couplings->conductors[bus].no_load_voltage;
    currents[vertex] += current * state.voltages[vertex] / no_load_voltages_[vertex];
  }
  for (Index index = 0; const grid::PlanAppliance& appliance : plan.appliances) {
    const grid::PlanTerms& terms = plan.couplings->legs[index++].voltage;
    if (appliance.kind != grid::ApplianceKind::kShunt || !appliance.is_connected) continue;
    const Complex current = appliance.admittance * sum_voltages(zone, terms, state);
    for (const auto& [bus, coefficient] : terms) currents[vertices[bus]] += std::conj(coefficient) * current;
  }
}

void ConductorSweep::update_currents(const Node& node, std::span<Complex> leaving_currents, State& state) const {
  for (std::size_t column = 0; column < node.wires.size(); ++column) {
    const Wire& wire = wires_[node.wires[column]];
    Complex supply;
    for (std::size_t row = 0; row < node.vertices.size(); ++row)
      supply += std::conj(node.inverse[(row * node.wires.size()) + column]) * leaving_currents[node.vertices[row]];
    const double drop = compute_magnitude(get_wire(wire).impedances[0].coefficient * supply);
    if (drop > kNonlinearStep) supply *= kNonlinearStep / drop;
    state.currents[node.wires[column]] = wire.child_end == 1 ? supply : -supply;
    for (const auto& [bus, coefficient] : get_wire(wire).coils[1 - wire.child_end])
      leaving_currents[tree_->bus_vertices[wire.zone][bus]] += std::conj(coefficient) * supply;
  }
}

void ConductorSweep::update_voltages(const Node& node, State& state) const {
  boost::container::small_vector<Complex, 4> errors;
  for (const Index index : node.wires) {
    const Wire& wire = wires_[index];
    const grid::PlanWire& model = get_wire(wire);
    Complex error = sum_voltages(wire.zone, model.coils[0], state) - sum_voltages(wire.zone, model.coils[1], state);
    for (const auto& [branch, impedance] : model.impedances) error -= impedance * get_current(wire.zone, branch, state);
    errors.push_back(wire.child_end == 1 ? error : -error);
  }
  for (const Complex* entry = node.inverse.data(); const Index vertex : node.vertices) {
    for (const Complex error : errors) state.voltages[vertex] += *entry++ * error;
  }
}

void ConductorSweep::run_sweep(std::span<const Injection> injections, std::span<const Complex> extra_powers,
                               State& state) const {
  std::vector<Complex> leaving_currents(state.voltages.size());
  for (Index zone = 0; zone < plan_->zones.size(); ++zone) add_admittance_currents(zone, state, leaving_currents);
  for (const auto& [zone, appliance, power] : injections) {
    const grid::PlanTerms& terms = plan_->zones[zone].couplings->legs[appliance].voltage;
    const Complex current = compute_leg_current(power, sum_voltages(zone, terms, state));
    for (const auto& [bus, coefficient] : terms)
      leaving_currents[tree_->bus_vertices[zone][bus]] -= std::conj(coefficient) * current;
  }
  for (std::size_t vertex = 0; vertex < extra_powers.size(); ++vertex)
    leaving_currents[vertex] -= compute_leg_current(extra_powers[vertex], state.voltages[vertex]);
  for (const Node& node : std::views::reverse(nodes_)) update_currents(node, leaving_currents, state);
  for (const Node& node : nodes_) update_voltages(node, state);
}

}  // namespace gridse::estimation
