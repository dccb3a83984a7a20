#include "grid/planning/network_graph.h"

namespace gridse::grid {
namespace {

constexpr Index kLegCount = 3;

template <typename Element>
concept TwoTerminalBranch = requires(Element element) { element.from_node; };
template <typename Element>
concept Appliance = requires(Element element) { element.node; };

BranchKind get_branch_kind(Component component) {
  switch (component) {
    case Component::kLine:
      return BranchKind::kLine;
    case Component::kLink:
      return BranchKind::kLink;
    case Component::kGenericBranch:
      return BranchKind::kGeneric;
    default:
      return BranchKind::kTransformer;
  }
}

ApplianceKind get_appliance_kind(Component component) {
  switch (component) {
    case Component::kSource:
      return ApplianceKind::kSource;
    case Component::kShunt:
      return ApplianceKind::kShunt;
    case Component::kSymLoad:
    case Component::kAsymLoad:
      return ApplianceKind::kLoad;
    default:
      return ApplianceKind::kGenerator;
  }
}

// Returns the index of the element's appliance or of its first edge.
Index get_graph_index(const NetworkGraph& graph, ElementLocation location) {
  const Index stride = location.component == Component::kThreeWindingTransformer ? kLegCount : 1;
  return graph.component_offsets.at(static_cast<std::size_t>(location.component)) + (stride * location.index);
}

template <typename Element>
void add_element(const Element& element, ElementLocation location, const ElementIndex& index, NetworkGraph& graph) {
  [[maybe_unused]] const auto get_vertex = [&](Id node_id) { return index.get_element(node_id).index; };
  if constexpr (TwoTerminalBranch<Element>) {
    graph.edges.push_back({.id = element.id,
                           .element = location.index,
                           .vertices = {get_vertex(element.from_node), get_vertex(element.to_node)},
                           .kind = get_branch_kind(location.component)});
  } else if constexpr (Appliance<Element>) {
    graph.appliances.push_back({element.id, get_appliance_kind(location.component), get_vertex(element.node)});
  } else if constexpr (std::is_same_v<Element, ThreeWindingTransformer>) {
    const Index star = graph.get_vertex_count();
    graph.vertices.push_back({element.id, graph.vertices[get_vertex(element.sides[0].node)].u_rated});
    for (Index side = 0; side < kLegCount; ++side) {
      graph.edges.push_back({.id = element.id,
                             .element = location.index,
                             .vertices = {get_vertex(element.sides[side].node), star},
                             .kind = std::array{BranchKind::kLeg1, BranchKind::kLeg2, BranchKind::kLeg3}[side]});
    }
  }
}

void set_edge_state(Edge& edge, std::array<bool, 2> statuses, int tap_pos, std::vector<Index>& touched) {
  if (edge.statuses != statuses || edge.tap_pos != tap_pos) {
    edge.statuses = statuses;
    edge.tap_pos = tap_pos;
    touched.insert(touched.end(), edge.vertices.begin(), edge.vertices.end());
  }
}

template <typename Element>
void copy_state(const Element& element, ElementLocation location, NetworkGraph& graph, std::vector<Index>& touched) {
  [[maybe_unused]] const Index index = get_graph_index(graph, location);
  [[maybe_unused]] int tap_pos = 0;
  if constexpr (requires { element.tap_pos; }) {
    tap_pos = element.tap_pos.value_or(element.tap_nom);
  }
  if constexpr (TwoTerminalBranch<Element>) {
    set_edge_state(graph.edges[index], {element.from_status, element.to_status}, tap_pos, touched);
  } else if constexpr (std::is_same_v<Element, ThreeWindingTransformer>) {
    for (Index side = 0; side < kLegCount; ++side) {
      set_edge_state(graph.edges[index + side], {element.sides[side].status, true}, tap_pos, touched);
    }
  } else if constexpr (Appliance<Element>) {
    PlanAppliance updated = graph.appliances[index];
    updated.is_connected = element.status;
    if constexpr (std::is_same_v<Element, Shunt>) {
      updated.admittance = compute_shunt_admittance(element, graph.vertices[updated.node].u_rated);
    }
    if (updated != graph.appliances[index]) {
      graph.appliances[index] = updated;
      touched.push_back(updated.node);
    }
  }
}

PlanSensor convert_sensor(const Sensor& sensor, const ElementIndex& index, const NetworkGraph& graph) {
  const Index object = get_graph_index(graph, index.get_element(sensor.measured_object));
  const Quantity quantity = get_quantity(sensor.component);
  const SensorKind current_kind =
      sensor.angle_measurement_type == AngleType::kLocal ? SensorKind::kLocalCurrent : SensorKind::kGlobalCurrent;
  const SensorKind branch_kind = quantity == Quantity::kPower ? SensorKind::kBranchPower : current_kind;
  switch (sensor.measured_terminal_type) {
    case TerminalType::kNode:
      return {sensor.id, quantity == Quantity::kVoltage ? SensorKind::kVoltage : SensorKind::kNodePower, object};
    case TerminalType::kBranchFrom:
    case TerminalType::kSide1:
      return {sensor.id, branch_kind, object};
    case TerminalType::kBranchTo:
      return {sensor.id, branch_kind, object, 1};
    case TerminalType::kSide2:
      return {sensor.id, branch_kind, object + 1};
    case TerminalType::kSide3:
      return {sensor.id, branch_kind, object + 2};
    default:
      return {sensor.id, SensorKind::kAppliancePower, object};
  }
}

// Returns the vertices of the element that `sensor` measures. One of them owns the sensor.
std::array<Index, 2> get_measured_vertices(const NetworkGraph& graph, const PlanSensor& sensor) {
  switch (sensor.kind) {
    case SensorKind::kVoltage:
    case SensorKind::kNodePower:
      return {sensor.object, sensor.object};
    case SensorKind::kAppliancePower:
      return {graph.appliances[sensor.object].node, graph.appliances[sensor.object].node};
    default:
      return graph.edges[sensor.object].vertices;
  }
}

void copy_exclusion(const Network& network, Index sensor, NetworkGraph& graph, std::vector<Index>& touched) {
  const bool is_excluded = network.excluded_sensors.contains(graph.sensors[sensor].id);
  if (graph.is_sensor_excluded[sensor] != is_excluded) {
    graph.is_sensor_excluded[sensor] = is_excluded;
    const std::array<Index, 2> vertices = get_measured_vertices(graph, graph.sensors[sensor]);
    touched.insert(touched.end(), vertices.begin(), vertices.end());
  }
}

void index_equipment(NetworkGraph& graph) {
  std::vector<IndexGroups::Entry> entries;
  entries.reserve(2 * graph.edges.size());
  for (Index edge = 0; edge < graph.edges.size(); ++edge) {
    const auto [from, to] = graph.edges[edge].vertices;
    entries.push_back({from, edge});
    if (to != from) {
      entries.push_back({to, edge});
    }
  }
  graph.edges_by_vertex = IndexGroups(graph.vertices.size(), entries);

  entries.clear();
  for (Index appliance = 0; appliance < graph.appliances.size(); ++appliance) {
    entries.push_back({graph.appliances[appliance].node, appliance});
  }
  graph.appliances_by_vertex = IndexGroups(graph.vertices.size(), entries);
}

void index_sensors(NetworkGraph& graph) {
  std::vector<IndexGroups::Entry> on_vertices;
  std::vector<IndexGroups::Entry> on_appliances;
  std::vector<IndexGroups::Entry> on_edges;
  for (Index index = 0; index < graph.sensors.size(); ++index) {
    const PlanSensor& sensor = graph.sensors[index];
    if (sensor.kind == SensorKind::kVoltage || sensor.kind == SensorKind::kNodePower) {
      on_vertices.push_back({sensor.object, index});
    } else {
      (sensor.kind == SensorKind::kAppliancePower ? on_appliances : on_edges).push_back({sensor.object, index});
    }
  }
  graph.sensors_by_vertex = IndexGroups(graph.vertices.size(), on_vertices);
  graph.sensors_by_appliance = IndexGroups(graph.appliances.size(), on_appliances);
  graph.sensors_by_edge = IndexGroups(graph.edges.size(), on_edges);
}

}  // namespace

NetworkGraph::NetworkGraph(const Network& network) : vertices(network.nodes), node_count(network.nodes.size()) {
  const ElementIndex element_index(network);
  visit_equipment(network, [&]<typename Element>(Component component, const std::vector<Element>& elements) {
    component_offsets.at(static_cast<std::size_t>(component)) = Appliance<Element> ? appliances.size() : edges.size();
    for (Index index = 0; index < elements.size(); ++index) {
      add_element(elements[index], {component, index}, element_index, *this);
    }
  });
  sensors.reserve(network.sensors.size());
  for (const Sensor& sensor : network.sensors) {
    sensors.push_back(convert_sensor(sensor, element_index, *this));
  }
  is_sensor_excluded.resize(sensors.size());
  index_equipment(*this);
  index_sensors(*this);
  std::vector<Index> touched;
  refresh_all_elements(network, touched);
}

void NetworkGraph::refresh_all_elements(const Network& network, std::vector<Index>& touched) {
  visit_equipment(network, [&](Component component, const auto& elements) {
    for (Index index = 0; index < elements.size(); ++index) {
      copy_state(elements[index], {component, index}, *this, touched);
    }
  });
  for (Index sensor = 0; sensor < sensors.size(); ++sensor) {
    copy_exclusion(network, sensor, *this, touched);
  }
}

void NetworkGraph::refresh_element(const Network& network, ElementLocation location, std::vector<Index>& touched) {
  if (is_sensor(location.component)) {
    copy_exclusion(network, location.index, *this, touched);
  }
  visit_equipment(network, [&](Component component, const auto& elements) {
    if (component == location.component) {
      copy_state(elements.at(location.index), location, *this, touched);
    }
  });
}

std::optional<Index> NetworkGraph::find_connected_source(Index vertex) const {
  for (const Index index : appliances_by_vertex[vertex]) {
    if (appliances[index].kind == ApplianceKind::kSource && appliances[index].is_connected) {
      return index;
    }
  }
  return std::nullopt;
}

BranchModel NetworkGraph::compute_edge_model(const Network& network, const Edge& edge) const {
  const double u_from = vertices[edge.vertices[0]].u_rated;
  const double u_to = vertices[edge.vertices[1]].u_rated;
  switch (edge.kind) {
    case BranchKind::kLine:
      return compute_line_model(network.lines[edge.element], u_to, network.frequency_hz);
    case BranchKind::kLink:
      return kLinkModel;
    case BranchKind::kGeneric:
      return compute_generic_branch_model(network.generic_branches[edge.element], u_to);
    case BranchKind::kTransformer:
      return compute_transformer_model(network.transformers[edge.element], u_from, u_to);
    default:
      return compute_leg_model(network.three_winding_transformers[edge.element],
                               static_cast<Index>(edge.kind) - static_cast<Index>(BranchKind::kLeg1), u_from, u_to);
  }
}

}  // namespace gridse::grid
