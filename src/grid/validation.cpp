#include "grid/validation.h"

#include <fmt/format.h>

#include <algorithm>

#include "grid/asym_line.h"
#include "grid/attributes.h"
#include "grid/extension_validation.h"
#include "grid/sensor_reading.h"
#include "grid/wiring_validation.h"

namespace gridse::grid {
namespace {

bool is_wye(Winding winding) { return winding == Winding::kWye || winding == Winding::kGroundedWye; }

bool has_terminal(Component component, TerminalType terminal) {
  switch (terminal) {
    case TerminalType::kBranchFrom:
    case TerminalType::kBranchTo:
      return component == Component::kLine || component == Component::kAsymLine ||
             component == Component::kGenericBranch || component == Component::kTransformer;
    case TerminalType::kSource:
      return component == Component::kSource;
    case TerminalType::kShunt:
      return component == Component::kShunt;
    case TerminalType::kLoad:
      return component == Component::kSymLoad || component == Component::kAsymLoad;
    case TerminalType::kGenerator:
      return component == Component::kSymGenerator || component == Component::kAsymGenerator;
    case TerminalType::kNode:
      return component == Component::kNode;
    default:
      return component == Component::kThreeWindingTransformer;
  }
}

class ElementValidator {
 public:
  ElementValidator(const Network& network, const ElementIndex& index, ViolationList& violations)
      : network_(&network), index_(&index), violations_(&violations) {}

  template <typename Element>
  void validate_equipment(Component component, const std::vector<Element>& elements) {
    BoundElement<Element> bound(component);
    for (Index index = 0; index < elements.size(); ++index) {
      validate_element({component, index}, elements[index]);
      bound.set_element(elements[index]);
      check_node_references(bound.get_attributes());
    }
  }

  void validate_sensors() {
    for (Index index = 0; index < network_->sensors.size(); ++index) {
      validate_element({network_->sensors[index].component, index}, network_->sensors[index]);
    }
  }

 private:
  template <typename Element>
  void validate_element(ElementLocation location, const Element& element) {
    component_ = location.component;
    id_ = element.id;
    const ElementLocation first = index_->get_element(id_);
    if (first.component != location.component || first.index != location.index) {
      report_violation("id", fmt::format("duplicate; another {} has this ID", get_component_name(first.component)));
    }
    if constexpr (requires { check_parameters(element); }) {
      check_parameters(element);
    }
  }

  void report_violation(std::string_view field, std::string message) {
    violations_->add(component_, id_, field, std::move(message));
  }

  [[nodiscard]] const Node* find_node(Id id) const {
    const auto location = index_->find_element(id);
    return location && location->component == Component::kNode ? &network_->nodes[location->index] : nullptr;
  }

  void check_node_references(const Attributes& attributes) {
    for (const Attribute& attribute : attributes) {
      if (attribute.domain != &kNodeId) {
        continue;
      }
      if (const Id node_id = *std::get<Id*>(attribute.member); find_node(node_id) == nullptr) {
        report_violation(attribute.name, fmt::format("node {} does not exist", node_id));
      }
    }
  }

  void check_impedance(double resistance, double reactance) {
    if (resistance * resistance + reactance * reactance == 0) {
      report_violation("r1", "r1 and x1 are both 0; use a link for a connection without impedance");
    }
  }

  void check_clock(std::string_view field, int clock, Winding first, Winding second) {
    const bool must_be_odd = is_wye(first) != is_wye(second);
    if ((clock % 2 != 0) != must_be_odd && !has_wiring()) {
      report_violation(field,
                       fmt::format("expected an {} number for windings {} and {}, got {}", must_be_odd ? "odd" : "even",
                                   static_cast<int>(first), static_cast<int>(second), clock));
    }
  }

  void check_parameters(const Line& line) {
    check_impedance(line.r1, line.x1);
    const Node* from = find_node(line.from_node);
    const Node* to = find_node(line.to_node);
    // A u_rated of 0 is already reported at its node.
    if (from != nullptr && to != nullptr && from->u_rated != to->u_rated && from->u_rated > 0 && to->u_rated > 0) {
      report_violation("to_node",
                       fmt::format("a line needs equal u_rated at both ends, got {} V at node {} and {} V at node {}",
                                   from->u_rated, from->id, to->u_rated, to->id));
    }
  }

  // validate_wirings checks the matrices of an element that has a wiring.
  [[nodiscard]] bool has_wiring() const { return network_->wirings.find_wiring(id_) != nullptr; }

  bool check_phase_entries(char symbol, const ConductorMatrix& matrix) {
    constexpr std::array<std::string_view, kFirstNeutralEntry> kSuffixes{"aa", "ba", "bb", "ca", "cb", "cc"};
    bool is_complete = true;
    for (std::size_t entry = 0; entry < kSuffixes.size(); ++entry) {
      if (!matrix[entry]) {
        report_violation(fmt::format("{}_{}", symbol, kSuffixes[entry]), "missing");
        is_complete = false;
      }
    }
    return is_complete;
  }

  void check_parameters(const AsymLine& asym_line) {
    if (has_wiring() || !check_phase_entries('r', asym_line.r) || !check_phase_entries('x', asym_line.x)) {
      return;
    }
    const Line line = compute_balanced_line(asym_line);
    if (!std::isfinite(line.r1 + line.x1)) {
      report_violation("r_aa",
                       "expected an invertible impedance matrix of three phases, with all or none of r_na to x_nn");
    }
    if (!std::isfinite(line.c1)) {
      report_violation("c1", "missing; give both c0 and c1, or all of c_aa to c_cc");
    }
    check_parameters(line);
  }

  void check_parameters(const GenericBranch& branch) {
    if (!has_wiring()) {
      check_impedance(branch.r1, branch.x1);
    }
  }

  void check_parameters(const Transformer& transformer) {
    check_clock("clock", transformer.clock, transformer.winding_from, transformer.winding_to);
    if (transformer.uk == 0) {
      report_violation("uk", "expected a nonzero number, got 0");
      return;
    }
    for (const auto& [field, limit] :
         {std::pair("uk_min", transformer.uk_min), std::pair("uk_max", transformer.uk_max)}) {
      if (limit && *limit * transformer.uk <= 0) {
        report_violation(field, fmt::format("expected a nonzero number with the sign of uk, got {}", *limit));
      }
    }
  }

  void check_parameters(const ThreeWindingTransformer& transformer) {
    check_clock("clock_12", transformer.clock_12, transformer.sides[0].winding, transformer.sides[1].winding);
    check_clock("clock_13", transformer.clock_13, transformer.sides[0].winding, transformer.sides[2].winding);
  }

  void check_parameters(const Sensor& sensor) {
    validate_sensor_values(sensor, *violations_);
    const auto object = index_->find_element(sensor.measured_object);
    if (!object) {
      report_violation("measured_object", fmt::format("element {} does not exist", sensor.measured_object));
      return;
    }
    const Quantity quantity = get_quantity(sensor.component);
    const auto describe_object = [&] {
      return fmt::format("{} {}", get_component_name(object->component), sensor.measured_object);
    };
    const bool is_branch = has_terminal(object->component, TerminalType::kBranchFrom) ||
                           has_terminal(object->component, TerminalType::kSide1);
    if (quantity == Quantity::kVoltage && object->component != Component::kNode) {
      report_violation("measured_object", "expected a node, got " + describe_object());
    } else if (object->component == Component::kLink) {
      report_violation("measured_object",
                       describe_object() + " cannot have a sensor; use a line with a small impedance");
    } else if (quantity == Quantity::kCurrent && !is_branch) {
      report_violation("measured_object", "expected a branch, got " + describe_object());
    } else if (!has_terminal(object->component, sensor.measured_terminal_type)) {
      report_violation("measured_terminal_type",
                       fmt::format("{} is not a terminal type of the measured_object, {}",
                                   static_cast<int>(sensor.measured_terminal_type), describe_object()));
    }
  }

  const Network* network_;
  const ElementIndex* index_;
  ViolationList* violations_;
  // The current element.
  Component component_ = Component::kNode;
  Id id_ = 0;
};

}  // namespace

void validate_network(const Network& network, ViolationList& violations, unsigned thread_count) {
  if (network.nodes.empty()) {
    violations.add("node", "", "the network has no nodes");
  }
  const ElementIndex element_index(network);
  std::vector<ViolationList::Task> tasks;
  visit_equipment(network, [&](Component component, const auto& elements) {
    tasks.emplace_back([&, component](ViolationList& list) {
      ElementValidator(network, element_index, list).validate_equipment(component, elements);
    });
  });
  tasks.emplace_back([&](ViolationList& list) { ElementValidator(network, element_index, list).validate_sensors(); });
  tasks.emplace_back([&](ViolationList& list) { validate_extension(network, element_index, list); });
  tasks.emplace_back([&](ViolationList& list) { validate_wirings(network, element_index, list); });
  violations.run_tasks(tasks, thread_count);
}

bool validate_update_target(Component component, Id id, std::optional<Component> actual, ViolationList& violations) {
  if (actual != component) {
    violations.add(component, id, "id",
                   actual ? fmt::format("the element with this ID is of the component {}", get_component_name(*actual))
                          : "unknown; the network has no element with this ID");
  }
  return actual == component;
}

bool UpdateTargetValidator::validate_target(Component component, Id id,
                                            const std::optional<ElementLocation>& location) {
  if (!validate_update_target(component, id, location ? std::optional(location->component) : std::nullopt,
                              *violations_)) {
    return false;
  }
  std::vector<bool>& is_updated = is_updated_[static_cast<std::size_t>(component)];
  if (location->index >= is_updated.size()) {
    is_updated.resize(2 * (location->index + std::size_t{1}));
  }
  if (is_updated[location->index]) {
    violations_->add(component, id, "id", std::string(kDuplicateUpdateMessage));
    return false;
  }
  is_updated[location->index] = true;
  return true;
}

}  // namespace gridse::grid
