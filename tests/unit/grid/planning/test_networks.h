#pragma once

// Small networks for the tests of the planner and of the derived results.

#include <random>

#include "grid/network.h"

namespace gridse::grid::planning_test {

inline constexpr double kHighVoltage = 110e3;
inline constexpr double kMediumVoltage = 10e3;
inline constexpr double kLowVoltage = 400;

// Every add function returns the ID of the new element.
class NetworkBuilder {
 public:
  // IDs are the multiples of `id_stride` modulo a prime: consecutive by default, else scattered.
  explicit NetworkBuilder(Id id_stride = 1) : id_stride_(id_stride) {}

  Id add_node(double u_rated = kMediumVoltage) {
    const Id id = add_element(network.nodes, {.u_rated = u_rated});
    voltages_[id] = u_rated;
    return id;
  }
  Id add_line(Id from, Id to) {
    return add_element(network.lines, {.from_node = from, .to_node = to, .r1 = 0.1, .x1 = 0.1, .c1 = 1e-7, .i_n = 100});
  }
  Id add_link(Id from, Id to) { return add_element(network.links, {.from_node = from, .to_node = to}); }
  Id add_generic_branch(Id from, Id to) {
    return add_element(network.generic_branches, {.from_node = from, .to_node = to, .x1 = 1, .k = 1.01, .theta = 0.02});
  }
  Id add_transformer(Id from, Id to) {
    return add_element(network.transformers, {.from_node = from,
                                              .to_node = to,
                                              .u1 = get_voltage(from),
                                              .u2 = get_voltage(to),
                                              .sn = 2e6,
                                              .uk = 0.1,
                                              .tap_min = -2,
                                              .tap_max = 2,
                                              .tap_size = 0.01 * get_voltage(from)});
  }
  Id add_three_winding_transformer(const std::array<Id, 3>& nodes) {
    ThreeWindingTransformer transformer{.tap_min = -2, .tap_max = 2, .tap_size = 1};
    for (std::size_t side = 0; side < nodes.size(); ++side) {
      transformer.sides[side] = {.node = nodes[side], .u = get_voltage(nodes[side]), .sn = 2e6};
      transformer.pairs[side].uk = 0.1;
    }
    return add_element(network.three_winding_transformers, transformer);
  }
  Id add_source(Id node) { return add_element(network.sources, {.node = node}); }
  Id add_load(Id node) { return add_element(network.sym_loads, {.node = node}); }
  Id add_generator(Id node) { return add_element(network.sym_generators, {.node = node}); }
  Id add_shunt(Id node) { return add_element(network.shunts, {.node = node, .g1 = 1e-3}); }
  Id add_sensor(Component component, Id object, TerminalType terminal = TerminalType::kNode,
                AngleType angle_type = AngleType::kLocal) {
    return add_element(network.sensors, {0, component, object, terminal, angle_type});
  }

  // Returns the nodes of a chain of `length` lines that starts at the existing node `start`.
  std::vector<Id> add_chain(Id start, std::size_t length) {
    std::vector<Id> nodes;
    for (Id previous = start; nodes.size() < length; previous = nodes.back()) {
      nodes.push_back(add_node(get_voltage(start)));
      add_line(previous, nodes.back());
    }
    return nodes;
  }
  // Returns a new node below a transformer at `upper`.
  Id add_secondary(Id upper, double u_rated = kMediumVoltage) {
    const Id node = add_node(u_rated);
    add_transformer(upper, node);
    return node;
  }
  Id add_source_node(double u_rated) {
    const Id node = add_node(u_rated);
    add_source(node);
    return node;
  }

  [[nodiscard]] double get_voltage(Id node) const { return voltages_.at(node); }
  // Returns the first line that ends at `node`.
  [[nodiscard]] Id get_line_to(Id node) const { return std::ranges::find(network.lines, node, &Line::to_node)->id; }

  // Sets the status of an appliance, or both statuses of a two-terminal branch.
  void set_status(Id id, bool status) {
    visit_equipment(network, [&](Component, auto& elements) {
      for (auto& element : elements) {
        if constexpr (requires { element.status; }) {
          element.status = element.id == id ? status : element.status;
        } else if constexpr (requires { element.from_status; }) {
          element.from_status = element.id == id ? status : element.from_status;
          element.to_status = element.id == id ? status : element.to_status;
        }
      }
    });
  }

  Network network;

 private:
  template <typename Element>
  Id add_element(std::vector<Element>& elements, Element element) {
    constexpr Id kIdModulus = 1'000'003;
    last_id_ = (last_id_ + id_stride_) % kIdModulus;
    element.id = last_id_;
    elements.push_back(std::move(element));
    return last_id_;
  }

  Id id_stride_;
  Id last_id_ = 0;
  std::map<Id, double> voltages_;
};

// A network with every kind of element, three voltage levels, meshes, self-loops, open ends and any number of sources.
class RandomNetwork : public NetworkBuilder {
 public:
  explicit RandomNetwork(unsigned seed) : NetworkBuilder(618'033), engine_(seed) {
    for (std::size_t count = 1 + draw_index(3); count > 0; --count) {
      add_node(draw_index(3) > 0 ? kHighVoltage : kMediumVoltage);
    }
    add_source(draw_node());
    const std::size_t step_count = draw_index(120);
    for (std::size_t step = 0; step < step_count; ++step) {
      add_random_branch();
      add_random_appliance();
    }
    for (std::size_t step = 0; step < step_count / 8; ++step) {
      switch_random_element();
    }
  }

  std::size_t draw_index(std::size_t count) { return engine_() % count; }

  // Changes a status, a tap or a shunt admittance, and returns the element's ID.
  Id switch_random_element() {
    std::optional<Id> id;
    while (!id) {
      const auto drawn = draw_index(2) == 0 ? Component::kLine : static_cast<Component>(draw_index(12));
      visit_equipment(network, [&](Component component, auto& elements) {
        if (component == drawn && component != Component::kNode && !elements.empty()) {
          id = switch_element(elements[draw_index(elements.size())]);
        }
      });
    }
    return *id;
  }

 private:
  Id draw_node() { return network.nodes[draw_index(network.nodes.size())].id; }
  bool draw_status() { return draw_index(4) > 0; }

  template <typename Element>
  Id switch_element(Element& element) {
    if constexpr (requires { element.from_status; }) {
      element.from_status = draw_status();
      element.to_status = draw_status();
    } else if constexpr (requires { element.sides; }) {
      element.sides[draw_index(3)].status ^= true;
    } else if constexpr (requires { element.status; }) {
      element.status = draw_status();
    }
    if constexpr (requires { element.tap_pos; }) {
      element.tap_pos = static_cast<int>(draw_index(3));
    } else if constexpr (std::is_same_v<Element, Shunt>) {
      element.b1 += 1e-4;
    }
    return element.id;
  }

  void add_random_branch() {
    const Id from = draw_node();
    const double lower_voltage = get_voltage(from) == kHighVoltage ? kMediumVoltage : kLowVoltage;
    const Id to = draw_index(5) == 0 ? draw_node() : add_node(draw_index(3) == 0 ? lower_voltage : get_voltage(from));
    const std::size_t kind = draw_index(20);
    if (kind < 3) {
      add_link(from, to);
    } else if (kind == 3) {
      add_sensor(Component::kSymPowerSensor, add_three_winding_transformer({to, from, add_node(lower_voltage)}),
                 TerminalType::kSide2);
    } else if (kind == 4) {
      add_sensor(Component::kSymCurrentSensor, add_generic_branch(from, to), TerminalType::kBranchFrom,
                 AngleType::kGlobal);
    } else {
      const Id branch = get_voltage(from) == get_voltage(to) ? add_line(from, to) : add_transformer(from, to);
      add_sensor(Component::kSymPowerSensor, branch, static_cast<TerminalType>(draw_index(2)));
    }
  }

  void add_random_appliance() {
    const Id node = draw_node();
    const std::size_t kind = draw_index(60);
    if (kind == 0) {
      add_source(node);
    } else if (kind < 4) {
      add_sensor(Component::kSymPowerSensor, node);
    } else if (kind < 10) {
      add_shunt(node);
    } else if (kind < 20) {
      add_generator(node);
    } else if (kind < 40) {
      add_sensor(Component::kSymPowerSensor, add_load(node), TerminalType::kLoad);
    } else {
      add_sensor(Component::kSymVoltageSensor, node);
    }
  }

  std::mt19937 engine_;
};

}  // namespace gridse::grid::planning_test
