#include "replay/undetermined_nodes.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

namespace gridse::replay {
namespace {

// The indices of the nodes that occur in an equation, or of the equations in which a node occurs.
using IndexList = boost::container::small_vector<Index, 4>;

class EquationBuilder {
 public:
  EquationBuilder(const grid::Network& network, const grid::ElementIndex& index, const grid::TopologyChange& change,
                  const std::vector<bool>& has_reading)
      : index_(index), balances_(network.nodes.size()), has_unknown_injection_(network.nodes.size()) {
    for (const grid::ElementChange& element : change) statuses_[element.id] = element.statuses;
    for (Index sensor_index = 0; const grid::Sensor& sensor : network.sensors) {
      if (!has_reading[sensor_index++]) continue;
      if (grid::get_quantity(sensor.component) == grid::Quantity::kVoltage) {
        equations_.push_back({get_node(sensor.measured_object)});
      } else {
        measured_ids_.insert(sensor.measured_object);
      }
    }
    grid::visit_equipment(network, [this](grid::Component component, const auto& elements) {
      for (const auto& element : elements) add_element(component, element);
    });
    for (Index node = 0; node < balances_.size(); ++node) {
      if (has_unknown_injection_[node] && !measured_ids_.contains(network.nodes[node].id)) continue;
      equations_.emplace_back(std::move(balances_[node])).push_back(node);
    }
  }

  std::vector<IndexList> take_equations() && { return std::move(equations_); }

 private:
  [[nodiscard]] Index get_node(Id id) const { return index_.get_element(id).index; }

  [[nodiscard]] bool is_closed(Id id, std::size_t terminal, bool file_status) const {
    const auto entry = statuses_.find(id);
    return entry == statuses_.end() ? file_status : entry->second[terminal].value_or(file_status);
  }

  template <typename Element>
  void add_element(grid::Component component, const Element& element) {
    IndexList nodes;
    if constexpr (requires { element.sides; }) {
      for (std::size_t terminal = 0; const grid::TransformerSide& side : element.sides) {
        if (is_closed(element.id, terminal++, side.status)) nodes.push_back(get_node(side.node));
      }
    } else if constexpr (requires { element.from_node; }) {
      if (is_closed(element.id, 0, element.from_status)) nodes.push_back(get_node(element.from_node));
      if (is_closed(element.id, 1, element.to_status)) nodes.push_back(get_node(element.to_node));
    } else if constexpr (requires { element.node; }) {
      if (component != grid::Component::kShunt && is_closed(element.id, 0, element.status) &&
          !measured_ids_.contains(element.id)) {
        has_unknown_injection_[get_node(element.node)] = true;
      }
    }
    if (nodes.size() < 2) return;
    for (const Index node : nodes) balances_[node].insert(balances_[node].end(), nodes.begin(), nodes.end());
    if (component == grid::Component::kLink || measured_ids_.contains(element.id)) {
      equations_.insert(equations_.end(), nodes.size() - 1, nodes);
    }
  }

  const grid::ElementIndex& index_;
  std::map<Id, std::array<std::optional<bool>, 3>> statuses_;
  // The objects of the power and current sensors that have a reading.
  boost::unordered_flat_set<Id> measured_ids_;
  // Both are by node.
  std::vector<IndexList> balances_;
  std::vector<bool> has_unknown_injection_;
  std::vector<IndexList> equations_;
};

class NodeMatching {
 public:
  NodeMatching(std::size_t node_count, const std::vector<IndexList>& equations)
      : node_equations_(node_count),
        matched_nodes_(equations.size()),
        is_undetermined_(node_count),
        last_roots_(node_count, node_count) {
    for (Index equation = 0; equation < equations.size(); ++equation) {
      for (const Index node : equations[equation]) node_equations_[node].push_back(equation);
    }
    for (Index node = 0; node < node_count; ++node) match_node(node);
  }

  std::vector<bool> take_undetermined_nodes() && { return std::move(is_undetermined_); }

 private:
  struct Step {
    Index node = 0;
    // The step whose node would take `equation` from this one.
    std::size_t previous = 0;
    Index equation = 0;
  };

  // A breadth-first search for an augmenting path. If there is none, each node that it reached can be the unmatched
  // one, and no later search can pass through them.
  void match_node(Index root) {
    steps_ = {{root}};
    for (std::size_t step = 0; step < steps_.size(); ++step) {
      for (const Index equation : node_equations_[steps_[step].node]) {
        const std::optional<Index> node = matched_nodes_[equation];
        if (!node) {
          matched_nodes_[equation] = steps_[step].node;
          for (; step > 0; step = steps_[step].previous) {
            matched_nodes_[steps_[step].equation] = steps_[steps_[step].previous].node;
          }
          return;
        }
        if (!is_undetermined_[*node] && std::exchange(last_roots_[*node], root) != root)
          steps_.push_back({*node, step, equation});
      }
    }
    for (const Step& step : steps_) is_undetermined_[step.node] = true;
  }

  std::vector<IndexList> node_equations_;
  // By equation.
  std::vector<std::optional<Index>> matched_nodes_;
  std::vector<bool> is_undetermined_;
  // By node: the root of the last search that reached it.
  std::vector<Index> last_roots_;
  // Of the current search.
  std::vector<Step> steps_;
};

}  // namespace

std::vector<bool> find_undetermined_nodes(const grid::Network& network, const grid::ElementIndex& index,
                                          const grid::TopologyChange& change, const std::vector<bool>& has_reading) {
  return NodeMatching(network.nodes.size(), EquationBuilder(network, index, change, has_reading).take_equations())
      .take_undetermined_nodes();
}

}  // namespace gridse::replay
