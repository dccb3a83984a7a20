#include "grid/planning/network_graph.h"

#include "grid/asym_line.h"
#include "grid/sensor_reading.h"

namespace gridse::grid {
namespace {

template <typename Element>
concept TwoTerminalBranch = requires(Element element) { element.from_node; };
template <typename Element>
concept Appliance = requires(Element element) { element.node; };

BranchKind get_branch_kind(Component component) {
  switch (component) {
    case Component::kLine:
    case Component::kAsymLine:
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

std::optional<double> sum_phases(std::optional<double> total) {
  return total && std::isfinite(*total) ? total : std::nullopt;
}

std::optional<double> sum_phases(const std::array<std::optional<double>, kPhaseCount>& phases) {
  std::optional<double> total;
  for (const std::optional<double>& phase : phases) {
    if (phase) {
      total = total.value_or(0) + *phase;
    }
  }
  return sum_phases(total);
}

template <typename Element>
std::optional<Complex> compute_specified_power(const Element& appliance) {
  if constexpr (requires { appliance.p_specified; }) {
    if (const std::optional<double> active_power = sum_phases(appliance.p_specified)) {
      return Complex(*active_power, sum_phases(appliance.q_specified).value_or(0)) / kBasePower;
    }
  }
  return std::nullopt;
}

template <typename Element>
void add_element(const Element& element, ElementLocation location, const ElementIndex& index, NetworkGraph& graph) {
  [[maybe_unused]] const auto get_vertex = [&](Id node_id) { return index.get_element(node_id).index; };
  if constexpr (TwoTerminalBranch<Element>) {
    const BranchKind kind = get_branch_kind(location.component);
    graph.edges.push_back(
        {.id = element.id,
         .element = kind == BranchKind::kLine ? static_cast<Index>(graph.edges.size()) : location.index,
         .vertices = {get_vertex(element.from_node), get_vertex(element.to_node)},
         .kind = kind});
  } else if constexpr (Appliance<Element>) {
    graph.appliances.push_back({.id = element.id,
                                .kind = get_appliance_kind(location.component),
                                .node = get_vertex(element.node),
                                .specified_power = compute_specified_power(element)});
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

template <typename Element>
ElementChange describe_state(const Element& element) {
  ElementChange state;
  if constexpr (TwoTerminalBranch<Element>) {
    state.statuses = {element.from_status, element.to_status};
  } else if constexpr (std::is_same_v<Element, ThreeWindingTransformer>) {
    std::ranges::transform(element.sides, state.statuses.begin(), &TransformerSide::status);
  } else if constexpr (Appliance<Element>) {
    state.statuses = {element.status};
  }
  if constexpr (requires { element.tap_pos; }) {
    // Only the branch model clamps it, because a later model may have a wider range.
    state.tap_pos = element.tap_pos.value_or(element.tap_nom);
  }
  if constexpr (std::is_same_v<Element, Shunt>) {
    state.g1 = element.g1;
    state.b1 = element.b1;
  }
  return state;
}

void set_edge_state(Edge& edge, const ElementChange& change, std::vector<Index>& touched) {
  const std::array statuses{change.statuses[0].value_or(edge.statuses[0]),
                            change.statuses[1].value_or(edge.statuses[1])};
  const int tap_pos = change.tap_pos.value_or(edge.tap_pos);
  if (edge.statuses != statuses || edge.tap_pos != tap_pos) {
    edge.statuses = statuses;
    edge.tap_pos = tap_pos;
    touched.insert(touched.end(), edge.vertices.begin(), edge.vertices.end());
  }
}

void set_appliance_state(NetworkGraph& graph, Index index, const ElementChange& change, std::vector<Index>& touched) {
  PlanAppliance updated = graph.appliances[index];
  updated.is_connected = change.statuses[0].value_or(updated.is_connected);
  if (change.g1 && change.b1) {
    updated.admittance =
        compute_shunt_admittance({.g1 = *change.g1, .b1 = *change.b1}, graph.vertices[updated.node].u_rated);
  }
  if (std::exchange(graph.appliances[index], updated) != updated) {
    touched.push_back(updated.node);
  }
}

PlanSensor convert_sensor(const Sensor& sensor, const ElementIndex& index, const NetworkGraph& graph) {
  const Index object = graph.get_index(index.get_element(sensor.measured_object));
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

void set_exclusion(NetworkGraph& graph, Index sensor, bool is_excluded, std::vector<Index>& touched) {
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

bool is_branch(Component component) {
  return (component >= Component::kLine && component <= Component::kThreeWindingTransformer) ||
         component == Component::kAsymLine;
}

NetworkGraph::NetworkGraph(const Network& network)
    : vertices(network.nodes),
      node_count(network.nodes.size()),
      merges_links(!network.is_three_phase),
      nameplates{.generic_branches = network.generic_branches,
                 .transformers = network.transformers,
                 .three_winding_transformers = network.three_winding_transformers} {
  const ElementIndex element_index(network);
  visit_equipment(network, [&]<typename Element>(Component component, const std::vector<Element>& elements) {
    if (component != Component::kAsymLine) {
      component_offsets.at(static_cast<std::size_t>(component)) = Appliance<Element> ? appliances.size() : edges.size();
    }
    for (Index index = 0; index < elements.size(); ++index) {
      add_element(elements[index], {component, index}, element_index, *this);
    }
  });
  lines.reserve(network.asym_lines.size() + network.lines.size());
  const auto add_line = [&](const Line& line) {
    const double u_rated = vertices[edges[lines.size()].vertices[1]].u_rated;
    const BranchModel model = compute_line_model(line, u_rated, network.frequency_hz);
    lines.push_back({model.series_admittance, model.shunt_admittance, model.rating});
  };
  std::ranges::for_each(network.asym_lines, add_line, compute_balanced_line);
  std::ranges::for_each(network.lines, add_line);
  sensors.reserve(network.sensors.size());
  for (const Sensor& sensor : network.sensors) {
    PlanSensor& converted = sensors.emplace_back(convert_sensor(sensor, element_index, *this));
    const bool is_voltage = converted.kind == SensorKind::kVoltage;
    converted.default_variance = compute_default_variance(sensor, is_voltage ? vertices[converted.object].u_rated : 0);
  }
  is_sensor_excluded.resize(sensors.size());
  index_elements();
  std::vector<Index> touched;
  copy_states(network, touched);
}

void NetworkGraph::index_elements() {
  index_equipment(*this);
  index_sensors(*this);
}

Index NetworkGraph::get_index(ElementLocation location) const {
  if (location.component == Component::kAsymLine) {
    return location.index;  // Their edges come first.
  }
  const Index stride = location.component == Component::kThreeWindingTransformer ? kLegCount : 1;
  return component_offsets.at(static_cast<std::size_t>(location.component)) + (stride * location.index);
}

ElementChange NetworkGraph::get_state(ElementLocation location) const {
  const Component component = location.component;
  if (is_sensor(component)) {
    return {sensors[location.index].id, component, {!is_sensor_excluded[location.index]}};
  }
  const Index index = get_index(location);
  if (!is_branch(component)) {
    return {appliances[index].id, component, {appliances[index].is_connected}};
  }
  const Edge& edge = edges[index];
  ElementChange state{edge.id, component, {edge.statuses[0], edge.statuses[1]}};
  if (edge.is_leg()) {
    state.statuses = {edge.statuses[0], edges[index + 1].statuses[0], edges[index + 2].statuses[0]};
  }
  if (edge.kind >= BranchKind::kTransformer) {
    state.tap_pos = edge.tap_pos;
  }
  return state;
}

std::vector<Index> NetworkGraph::list_vertices(ElementLocation location) const {
  const Index index = get_index(location);
  if (!is_branch(location.component)) {
    return {appliances[index].node};
  }
  std::vector<Index> result;
  for (const Edge& edge : std::span(edges).subspan(index, edges[index].is_leg() ? kLegCount : 1)) {
    result.insert(result.end(), edge.vertices.begin(), edge.vertices.end());
  }
  return result;
}

void NetworkGraph::set_state(ElementLocation location, const ElementChange& change, std::vector<Index>& touched) {
  if (is_sensor(location.component)) {
    set_exclusion(*this, location.index, !change.statuses[0].value_or(!is_sensor_excluded[location.index]), touched);
    return;
  }
  const Index index = get_index(location);
  if (location.component == Component::kThreeWindingTransformer) {
    for (Index side = 0; side < kLegCount; ++side) {
      set_edge_state(edges[index + side], {.statuses = {change.statuses[side], true}, .tap_pos = change.tap_pos},
                     touched);
    }
  } else if (is_branch(location.component)) {
    set_edge_state(edges[index], change, touched);
  } else if (location.component != Component::kNode) {
    set_appliance_state(*this, index, change, touched);
  }
}

void NetworkGraph::copy_states(const Network& network, std::vector<Index>& touched) {
  visit_equipment(network, [&](Component component, const auto& elements) {
    for (Index index = 0; index < elements.size(); ++index) {
      set_state({component, index}, describe_state(elements[index]), touched);
    }
  });
  for (Index sensor = 0; sensor < sensors.size(); ++sensor) {
    set_exclusion(*this, sensor, network.excluded_sensors.contains(sensors[sensor].id), touched);
  }
}

std::optional<Index> NetworkGraph::find_connected_source(Index vertex) const {
  for (const Index index : appliances_by_vertex[vertex]) {
    if (appliances[index].kind == ApplianceKind::kSource && appliances[index].is_connected) {
      return index;
    }
  }
  return std::nullopt;
}

BranchModel NetworkGraph::compute_edge_model(const Edge& edge) const {
  const double u_from = vertices[edge.vertices[0]].u_rated;
  const double u_to = vertices[edge.vertices[1]].u_rated;
  const auto set_tap = [&edge](auto transformer) {
    transformer.tap_pos = edge.tap_pos;
    return transformer;
  };
  switch (edge.kind) {
    case BranchKind::kLine: {
      const LineModel& line = lines[edge.element];
      return {.series_admittance = line.series_admittance,
              .shunt_admittance = line.shunt_admittance,
              .rating = line.rating};
    }
    case BranchKind::kLink:
      return kLinkModel;
    case BranchKind::kGeneric:
      return compute_generic_branch_model(nameplates.generic_branches[edge.element], u_to);
    case BranchKind::kTransformer:
      return compute_transformer_model(set_tap(nameplates.transformers[edge.element]), u_from, u_to);
    default:
      return compute_leg_model(set_tap(nameplates.three_winding_transformers[edge.element]),
                               static_cast<Index>(edge.kind) - static_cast<Index>(BranchKind::kLeg1), u_from, u_to);
  }
}

}  // namespace gridse::grid
