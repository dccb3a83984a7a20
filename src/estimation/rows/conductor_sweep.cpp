#include "estimation/rows/conductor_sweep.h"

#include <Eigen/QR>
#include <boost/container/small_vector.hpp>
#include <map>

#include "estimation/error_model/constants.h"
#include "estimation/linear/prefetch.h"

namespace gridse::estimation {
namespace {

// A coil's coefficients are near 1, so a smaller pivot is the rounding error of a dependent coil.
constexpr double kDependentCoilPivot = 1e-6;
// A smaller entry of their inverse is a rounding error too.
constexpr double kNegligibleEntry = 1e-12;
// Below this voltage, in pu, a leg takes the current of an impedance.
constexpr double kLowestSweepVoltage = 0.5;

Complex compute_leg_current(Complex power, Complex voltage) {
  return std::conj(power) * voltage * (1 / std::max(compute_squared_magnitude(voltage), square(kLowestSweepVoltage)));
}

// Adds the conjugate transpose of `form` times `factor` to `values`.
void add_adjoint(ConductorSweep::Form form, Complex factor, std::span<Complex> values) {
  for (const auto& [index, coefficient] : form) values[index] += std::conj(coefficient) * factor;
}

}  // namespace

class ConductorSweep::Compiler {
 public:
  Compiler(const grid::FeederPlan& plan, const FeederTree& tree, ConductorSweep& sweep)
      : plan_(&plan), tree_(&tree), sweep_(&sweep), load_angles_(tree.vertices.size()) {}

  void compile_sweep() {
    const std::vector<Index> vertex_nodes = collect_nodes();
    collect_wires();
    span_nodes(vertex_nodes);
    number_wires();
    for (const Node& node : nodes_) add_block(node);
    for (Index zone = 0; zone < plan_->zones.size(); ++zone) add_appliances(zone);
    std::map<std::pair<Id, grid::BranchKind>, Index> first_vertices;
    for (Index index = 0; const FeederTree::Vertex& vertex : tree_->vertices) {
      sweep_->first_wires_.push_back(
          vertex.branch == nullptr
              ? index
              : first_vertices.try_emplace({vertex.branch->id, vertex.branch->kind}, index).first->second);
      ++index;
    }
  }

 private:
  struct PlannedWire {
    Index zone = 0;
    Index branch = 0;
    Index child_end = 0;  // if it is in the tree
  };

  struct Node {
    std::vector<Index> vertices;
    std::vector<Index> wires;  // to its parent
  };

  [[nodiscard]] const grid::PlanWire& get_wire(const PlannedWire& wire) const {
    return plan_->zones[wire.zone].couplings->wires[wire.branch];
  }

  // Returns the node of each vertex, or kNoIndex.
  std::vector<Index> collect_nodes() {
    std::vector<std::optional<Id>> ids(tree_->vertices.size());
    for (Index zone = 0; const grid::ZonePlan& zone_plan : plan_->zones) {
      for (Index bus = 0; bus < zone_plan.buses.size(); ++bus) {
        const grid::PlanConductor& conductor = zone_plan.couplings->conductors[bus];
        if (!zone_plan.buses[bus].is_energized || conductor.is_neutral) continue;
        ids[tree_->bus_vertices[zone][bus]] = zone_plan.buses[bus].id;
        sweep_->no_load_voltages_[tree_->bus_vertices[zone][bus]] = conductor.no_load_voltage;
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

  void collect_wires() {
    std::map<std::tuple<Id, grid::BranchKind, std::uint8_t>, Index> indices;
    for (Index zone = 0; const grid::ZonePlan& zone_plan : plan_->zones) {
      std::vector<Index>& zone_indices = sweep_->zones_[zone].wires;
      zone_indices.assign(zone_plan.branches.size(), kNoIndex);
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
  void span_nodes(std::span<const Index> vertex_nodes) {
    const auto get_node = [&](const PlannedWire& wire, Index end) {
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

  void number_wires() {
    std::vector<Index> numbers(wires_.size(), kNoIndex);
    Index count = 0;
    for (const Node& node : nodes_) {
      for (const Index wire : node.wires) numbers[wire] = count++;
    }
    for (Zone& zone : sweep_->zones_) {
      for (Index& wire : zone.wires) wire = wire == kNoIndex ? count : std::min(numbers[wire], count);
    }
  }

  // Returns the index of the form. `indices` maps those of `terms`.
  Index append_form(const grid::PlanTerms& terms, std::span<const Index> indices) {
    for (const auto& [index, coefficient] : terms) sweep_->terms_.push_back({indices[index], coefficient});
    sweep_->form_starts_.push_back(sweep_->terms_.size());
    return sweep_->form_starts_.size() - 2;
  }

  // Returns the pseudo-inverse of the map from the voltages of `node` to those of its coils.
  [[nodiscard]] Eigen::MatrixXcd invert_coils(const Node& node) const {
    Eigen::MatrixXcd coils = Eigen::MatrixXcd::Zero(std::ssize(node.wires), std::ssize(node.vertices));
    for (Eigen::Index row = 0; row < coils.rows(); ++row) {
      const PlannedWire& wire = wires_[node.wires[row]];
      for (const auto& [bus, coefficient] : get_wire(wire).coils[wire.child_end]) {
        const auto column =
            std::ranges::find(node.vertices, tree_->bus_vertices[wire.zone][bus]) - node.vertices.begin();
        if (column < coils.cols()) coils(row, column) = coefficient;
      }
    }
    if (coils.rows() == coils.cols() && coils.isUnitary(kNegligibleEntry)) return coils.adjoint();
    return Eigen::CompleteOrthogonalDecomposition<Eigen::MatrixXcd>()
        .setThreshold(kDependentCoilPivot)
        .compute(coils)
        .pseudoInverse();
  }

  void add_block(const Node& node) {
    if (node.wires.empty()) {
      for (const Index vertex : node.vertices)
        sweep_->root_angles_.emplace_back(vertex, load_angles_[vertex] - load_angles_[node.vertices[0]]);
      return;
    }
    const Eigen::MatrixXcd inverse = invert_coils(node);
    for (Eigen::Index column = 0; column < inverse.cols(); ++column) {
      const PlannedWire& wire = wires_[node.wires[column]];
      const grid::PlanWire& model = get_wire(wire);
      grid::PlanTerms supply;
      for (Index row = 0; row < node.vertices.size(); ++row) {
        if (compute_magnitude(inverse(row, column)) > kNegligibleEntry)
          supply.push_back({row, std::conj(inverse(row, column))});
      }
      append_form(supply, node.vertices);
      append_form(model.coils[1 - wire.child_end], tree_->bus_vertices[wire.zone]);
      append_form(model.coils[wire.child_end], tree_->bus_vertices[wire.zone]);
      append_form(model.impedances, sweep_->zones_[wire.zone].wires);
      sweep_->wires_.push_back({compute_squared_magnitude(model.impedances[0].coefficient), wire.child_end == 1,
                                column + 1 == inverse.cols()});
    }
  }

  void add_appliances(Index zone) {
    const grid::ZonePlan& plan = plan_->zones[zone];
    const std::vector<Index>& vertices = tree_->bus_vertices[zone];
    // A large admittance to the zero sequence would amplify the error of the last sweep. So each current is that
    // without load, scaled by its own conductor's voltage.
    for (const grid::PlanPin& pin : plan.couplings->pins) {
      const Index vertex = vertices[pin.bus];
      if (pin.bus >= plan.owned_bus_count || sweep_->no_load_voltages_[vertex] == Complex()) continue;
      for (const auto& [bus, admittance] : pin.admittances) {
        sweep_->ground_admittances_[vertex] +=
            admittance * plan.couplings->conductors[bus].no_load_voltage / sweep_->no_load_voltages_[vertex];
      }
    }
    sweep_->zones_[zone].first_leg = sweep_->form_starts_.size() - 1;
    for (Index index = 0; const grid::PlanAppliance& appliance : plan.appliances) {
      const Index form = append_form(plan.couplings->legs[index++].voltage, vertices);
      if (appliance.kind == grid::ApplianceKind::kShunt && appliance.is_connected)
        sweep_->shunts_.push_back({form, appliance.admittance});
    }
    sweep_->zones_[zone].first_channel = sweep_->form_starts_.size() - 1;
    for (const grid::PlanChannel& channel : plan.couplings->channels) append_form(channel.voltage, vertices);
  }

  const grid::FeederPlan* plan_;
  const FeederTree* tree_;
  ConductorSweep* sweep_;
  std::vector<double> load_angles_;  // by vertex
  std::vector<PlannedWire> wires_;
  std::vector<Node> nodes_;  // parents before children
};

ConductorSweep::ConductorSweep(const grid::FeederPlan& plan, const FeederTree& tree)
    : zones_(plan.zones.size()), no_load_voltages_(tree.vertices.size()), ground_admittances_(tree.vertices.size()) {
  Compiler(plan, tree, *this).compile_sweep();
}

ConductorSweep::State ConductorSweep::create_state(double load_level) const {
  prefetch_arrays(Prefetch::kNow, terms_, form_starts_, wires_, ground_admittances_);
  State state{no_load_voltages_, std::vector<Complex>(wires_.size() + 1)};
  for (const auto& [vertex, angle] : root_angles_) {
    if (std::abs(load_level * angle) < kNonlinearStep) state.voltages[vertex] *= create_rotor(load_level * angle);
  }
  return state;
}

void ConductorSweep::update_currents(std::span<Complex> leaving_currents, State& state) const {
  for (std::size_t wire = wires_.size(); wire-- > 0;) {
    Complex supply = sum_terms(get_form(wire, kSupply), leaving_currents);
    const double squared_drop = wires_[wire].squared_impedance * compute_squared_magnitude(supply);
    if (squared_drop > square(kNonlinearStep)) supply *= kNonlinearStep / std::sqrt(squared_drop);
    state.currents[wire] = wires_[wire].is_child_at_to_end ? supply : -supply;
    add_adjoint(get_form(wire, kParentCoil), supply, leaving_currents);
  }
}

void ConductorSweep::update_voltages(State& state) const {
  boost::container::small_vector<Complex, 4> errors;
  for (std::size_t wire = 0; wire < wires_.size(); ++wire) {
    const Complex drop = sum_terms(get_form(wire, kImpedances), state.currents);
    errors.push_back(sum_terms(get_form(wire, kParentCoil), state.voltages) -
                     sum_terms(get_form(wire, kChildCoil), state.voltages) -
                     (wires_[wire].is_child_at_to_end ? drop : -drop));
    if (!wires_[wire].ends_block) continue;
    for (std::size_t member = wire + 1 - errors.size(); const Complex error : errors)
      add_adjoint(get_form(member++, kSupply), error, state.voltages);
    errors.clear();
  }
}

void ConductorSweep::run_sweep(std::span<const Injection> injections, std::span<const Complex> extra_powers,
                               State& state) const {
  std::vector<Complex> leaving_currents(state.voltages.size());
  for (std::size_t vertex = 0; vertex < state.voltages.size(); ++vertex)
    leaving_currents[vertex] = ground_admittances_[vertex] * state.voltages[vertex];
  for (const auto& [form, admittance] : shunts_)
    add_adjoint(get_form(form), admittance * sum_terms(get_form(form), state.voltages), leaving_currents);
  for (const auto& [voltage, power] : injections)
    add_adjoint(voltage, -compute_leg_current(power, sum_terms(voltage, state.voltages)), leaving_currents);
  for (std::size_t vertex = 0; vertex < extra_powers.size(); ++vertex)
    leaving_currents[vertex] -= compute_leg_current(extra_powers[vertex], state.voltages[vertex]);
  update_currents(leaving_currents, state);
  update_voltages(state);
}

}  // namespace gridse::estimation
