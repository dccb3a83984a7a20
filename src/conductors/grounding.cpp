#include "conductors/grounding.h"

#include "common/disjoint_sets.h"
#include "conductors/conductor_network.h"

namespace gridse::conductors {
namespace {

using grid::Component;

// Relative to the largest of its terms, a smaller sum is rounding error.
constexpr double kNegligibleSum = 1e-9;

class GroundTracer {
 public:
  GroundTracer(const grid::Network& network, const grid::ElementIndex& index, const power_flow::Circuit& circuit)
      : network_(network),
        index_(index),
        circuit_(circuit),
        ground_(circuit.get_conductor_count()),
        sets_(ground_ + 1) {}

  void add_element(grid::ElementLocation location, Id id) {
    const power_flow::ElementRange& range = circuit_.get_range(location);
    const std::span ports = circuit_.get_ports(range);
    switch (location.component) {
      case Component::kLine:
      case Component::kAsymLine:
      case Component::kLink:
        add_wires(location, grid::get_wiring(network_, id, 2));
        break;
      case Component::kGenericBranch:
      case Component::kTransformer:
      case Component::kThreeWindingTransformer:
        add_windings(location);
        break;
      case Component::kSource:
      case Component::kShunt:
        if (location.component == Component::kShunt && !can_ground(range)) break;
        for (const power_flow::Port& port : ports) join_conductors(port.conductors[0], port.conductors[1]);
        break;
      default:
        break;
    }
  }

  std::vector<bool> list_flags() {
    std::vector<bool> flags(ground_);
    for (Index conductor = 0; conductor < ground_; ++conductor)
      flags[conductor] = sets_.find_root(conductor) == sets_.find_root(ground_);
    return flags;
  }

 private:
  void join_conductors(Index first, Index second) {
    sets_.merge_sets(std::min(first, ground_), std::min(second, ground_));
  }

  [[nodiscard]] Index get_conductor(grid::ElementLocation branch, grid::Pin pin) const {
    return pin.conductor == grid::kGround ? ground_
                                          : circuit_.ports[find_circuit_port(circuit_, branch, pin)].conductors[0];
  }

  // Whether the shunt has a zero sequence that is not capacitive.
  [[nodiscard]] bool can_ground(const power_flow::ElementRange& range) const {
    Complex sum;
    for (Index column = 0; column < range.port_count; ++column) sum += circuit_.get_admittance(range, 0, column);
    return sum.imag() <= 0 && std::abs(sum) > kNegligibleSum * std::abs(circuit_.get_admittance(range, 0, 0));
  }

  void add_wires(grid::ElementLocation location, const grid::Wiring& wiring) {
    for (std::size_t wire = 0; wire < wiring.terminals[0].size(); ++wire) {
      join_conductors(get_conductor(location, {0, wiring.terminals[0][wire].first}),
                      get_conductor(location, {1, wiring.terminals[1][wire].first}));
    }
  }

  // A coil ends at ground unless its coefficients add up to 0. A branch without coils, such as an autotransformer,
  // joins all of its conductors.
  void add_windings(grid::ElementLocation location) {
    const grid::ConductorModel model = grid::compute_conductor_model(network_, index_, location);
    for (const grid::Pin pin : model.pins) {
      if (model.incidence.rows() == 0)
        join_conductors(get_conductor(location, pin), get_conductor(location, model.pins[0]));
    }
    for (const auto& row : model.incidence.rowwise()) {
      for (std::uint8_t terminal = 0; terminal < grid::kStarTerminal; ++terminal) {
        Complex sum;
        std::optional<Index> first;
        for (Eigen::Index column = 0; column < row.size(); ++column) {
          if (model.pins[column].terminal != terminal || row(column) == 0.0) continue;
          const Index conductor = get_conductor(location, model.pins[column]);
          join_conductors(conductor, *(first = first.value_or(conductor)));
          sum += row(column);
        }
        if (first && std::abs(sum) > kNegligibleSum * row.cwiseAbs().maxCoeff()) join_conductors(*first, ground_);
      }
    }
  }

  const grid::Network& network_;
  const grid::ElementIndex& index_;
  const power_flow::Circuit& circuit_;
  Index ground_;  // an extra member of the sets
  DisjointSets sets_;
};

}  // namespace

std::vector<bool> find_grounded_conductors(const grid::Network& network, const grid::ElementIndex& index,
                                           const power_flow::Circuit& circuit) {
  GroundTracer tracer(network, index, circuit);
  grid::visit_equipment(network, [&](Component component, const auto& elements) {
    for (Index element = 0; element < elements.size() && component != Component::kNode; ++element)
      tracer.add_element({component, element}, elements[element].id);
  });
  return tracer.list_flags();
}

}  // namespace gridse::conductors
