#include "grid/attributes.h"

#include <algorithm>

namespace gridse::grid {
namespace {

using enum Presence;
using SideNames = std::array<std::string_view, 3>;

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr Domain kAnyNumber{-kInfinity, kInfinity, "a number"};
constexpr Domain kNonNegative{0, kFinite.maximum, "a finite number that is not negative"};
constexpr Domain kPositive{std::numeric_limits<double>::min(), kFinite.maximum, "a finite positive number"};
constexpr Domain kPositiveOrInfinite{kPositive.minimum, kInfinity, "a positive number"};
constexpr Domain kId{kNodeId.minimum, kNodeId.maximum, "a 32-bit signed integer"};
constexpr Domain kZeroOrOne{0, 1, "0 or 1"};
constexpr Domain kZeroToTwo{0, 2, "0, 1 or 2"};
constexpr Domain kWinding{0, 4, "an integer from 0 to 4"};
constexpr Domain kPowerTerminal{0, 9, "an integer from 0 to 9"};
constexpr Domain kClock{-12, 12, "an integer from -12 to 12"};
constexpr Domain kTap{-127, 127, "an integer from -127 to 127"};

constexpr SideNames kBranchStatusNames{"from_status", "to_status"};
constexpr SideNames kSideStatusNames{"status_1", "status_2", "status_3"};
constexpr SideNames kApplianceStatusNames{"status"};

void append_attributes(Attributes& attributes, std::initializer_list<Attribute> additions) {
  attributes.insert(attributes.end(), additions);
}

template <typename Branch>
Attributes bind_branch(Branch& branch, std::initializer_list<Attribute> own_attributes) {
  Attributes attributes{{"id", &branch.id, &kId},
                        {"from_node", &branch.from_node, &kNodeId},
                        {"to_node", &branch.to_node, &kNodeId},
                        {kBranchStatusNames[0], &branch.from_status, &kZeroOrOne},
                        {kBranchStatusNames[1], &branch.to_status, &kZeroOrOne}};
  append_attributes(attributes, own_attributes);
  return attributes;
}

template <typename Appliance>
Attributes bind_appliance(Appliance& appliance, std::initializer_list<Attribute> own_attributes) {
  Attributes attributes{{"id", &appliance.id, &kId},
                        {"node", &appliance.node, &kNodeId},
                        {kApplianceStatusNames[0], &appliance.status, &kZeroOrOne}};
  append_attributes(attributes, own_attributes);
  return attributes;
}

template <typename AnyTransformer>
void bind_core_and_tap(AnyTransformer& transformer, const Domain& tap_sides, Attributes& attributes) {
  append_attributes(attributes, {{"i0", &transformer.i0, &kNonNegative},
                                 {"p0", &transformer.p0, &kNonNegative},
                                 {"tap_side", &transformer.tap_side, &tap_sides},
                                 {"tap_pos", &transformer.tap_pos, &kTap, kOptional},
                                 {"tap_min", &transformer.tap_min, &kTap},
                                 {"tap_max", &transformer.tap_max, &kTap},
                                 {"tap_nom", &transformer.tap_nom, &kTap, kOptional},
                                 {"tap_size", &transformer.tap_size}});
}

Member bind_power(std::optional<double>& power) { return &power; }

Member bind_power(std::array<std::optional<double>, kPhaseCount>& power) {
  auto& [phase_a, phase_b, phase_c] = power;
  return PhaseMembers{&phase_a, &phase_b, &phase_c};
}

template <typename Power>
Attributes bind_load_or_generator(LoadOrGenerator<Power>& appliance) {
  return bind_appliance(appliance, {{"type", &appliance.type, &kZeroToTwo, kOptional},
                                    {"p_specified", bind_power(appliance.p_specified), &kAnyNumber, kOptional},
                                    {"q_specified", bind_power(appliance.q_specified), &kAnyNumber, kOptional}});
}

template <typename SensorOrUpdate>
void bind_sensor_values(SensorOrUpdate& sensor, Attributes& attributes) {
  sensor.phases.resize(get_phase_count(sensor.component));
  for (std::size_t column = 0; column < kSensorColumnCount; ++column) {
    const std::string_view name = get_column_name(sensor.component, column);
    if (name.empty()) {
      continue;
    }
    const auto bind_phase = [&](std::size_t phase) { return &get_column(sensor.phases[phase], column); };
    const Member member = get_column_width(sensor.component, column) == 1
                              ? Member(bind_phase(0))
                              : Member(PhaseMembers{bind_phase(0), bind_phase(1), bind_phase(2)});
    attributes.push_back({name, member, &get_column_domain(column), kOptional});
  }
}

SideNames get_status_names(Component component) {
  if (component == Component::kNode) {
    return {};
  }
  if (component == Component::kThreeWindingTransformer) {
    return kSideStatusNames;
  }
  return component <= Component::kTransformer || component == Component::kAsymLine ? kBranchStatusNames
                                                                                   : kApplianceStatusNames;
}

}  // namespace

Attributes bind_attributes(Node& node) { return {{"id", &node.id, &kId}, {"u_rated", &node.u_rated, &kPositive}}; }

Attributes bind_attributes(Line& line) {
  return bind_branch(line, {{"r1", &line.r1},
                            {"x1", &line.x1},
                            {"c1", &line.c1},
                            {"tan1", &line.tan1},
                            {"r0", &line.r0, &kAnyNumber, kOptional},
                            {"x0", &line.x0, &kAnyNumber, kOptional},
                            {"c0", &line.c0, &kAnyNumber, kOptional},
                            {"tan0", &line.tan0, &kAnyNumber, kOptional},
                            {"i_n", &line.i_n, &kPositiveOrInfinite, kOptional}});
}

Attributes bind_attributes(AsymLine& line) {
  Attributes attributes = bind_branch(line, {{"c0", &line.c0, &kFinite, kOptional},
                                             {"c1", &line.c1, &kFinite, kOptional},
                                             {"i_n", &line.i_n, &kPositiveOrInfinite, kOptional}});
  const auto bind_matrix = [&](ConductorMatrix& matrix, std::initializer_list<std::string_view> names) {
    for (std::size_t entry = 0; const std::string_view name : names) {
      attributes.push_back({name, &matrix[entry++], &kFinite, kOptional});
    }
  };
  bind_matrix(line.r, {"r_aa", "r_ba", "r_bb", "r_ca", "r_cb", "r_cc", "r_na", "r_nb", "r_nc", "r_nn"});
  bind_matrix(line.x, {"x_aa", "x_ba", "x_bb", "x_ca", "x_cb", "x_cc", "x_na", "x_nb", "x_nc", "x_nn"});
  bind_matrix(line.c, {"c_aa", "c_ba", "c_bb", "c_ca", "c_cb", "c_cc", "c_na", "c_nb", "c_nc", "c_nn"});
  return attributes;
}

Attributes bind_attributes(Link& link) { return bind_branch(link, {}); }

Attributes bind_attributes(GenericBranch& branch) {
  return bind_branch(branch, {{"r1", &branch.r1},
                              {"x1", &branch.x1},
                              {"g1", &branch.g1},
                              {"b1", &branch.b1},
                              {"k", &branch.k, &kPositive, kOptional},
                              {"theta", &branch.theta, &kFinite, kOptional},
                              {"sn", &branch.sn, &kNonNegative, kOptional}});
}

Attributes bind_attributes(Transformer& transformer) {
  Attributes attributes =
      bind_branch(transformer, {{"u1", &transformer.u1, &kPositive},
                                {"u2", &transformer.u2, &kPositive},
                                {"sn", &transformer.sn, &kPositive},
                                {"uk", &transformer.uk},
                                {"pk", &transformer.pk},
                                {"winding_from", &transformer.winding_from, &kWinding},
                                {"winding_to", &transformer.winding_to, &kWinding},
                                {"clock", &transformer.clock, &kClock},
                                {"uk_min", &transformer.uk_min, &kFinite, kOptional},
                                {"uk_max", &transformer.uk_max, &kFinite, kOptional},
                                {"pk_min", &transformer.pk_min, &kFinite, kOptional},
                                {"pk_max", &transformer.pk_max, &kFinite, kOptional},
                                {"r_grounding_from", &transformer.r_grounding_from, &kAnyNumber, kOptional},
                                {"x_grounding_from", &transformer.x_grounding_from, &kAnyNumber, kOptional},
                                {"r_grounding_to", &transformer.r_grounding_to, &kAnyNumber, kOptional},
                                {"x_grounding_to", &transformer.x_grounding_to, &kAnyNumber, kOptional},
                                {"i0_zero_sequence", &transformer.i0_zero_sequence, &kAnyNumber, kOptional},
                                {"p0_zero_sequence", &transformer.p0_zero_sequence, &kAnyNumber, kOptional}});
  bind_core_and_tap(transformer, kZeroOrOne, attributes);
  return attributes;
}

Attributes bind_attributes(ThreeWindingTransformer& transformer) {
  Attributes attributes{{"id", &transformer.id, &kId},
                        {"clock_12", &transformer.clock_12, &kClock},
                        {"clock_13", &transformer.clock_13, &kClock}};
  for (std::size_t index = 0; index < transformer.sides.size(); ++index) {
    TransformerSide& side = transformer.sides[index];
    WindingPair& pair = transformer.pairs[index];
    const auto bind_attribute = [&](const SideNames& names, Member member, const Domain& domain, Presence presence) {
      attributes.push_back({names[index], member, &domain, presence});
    };
    bind_attribute({"node_1", "node_2", "node_3"}, &side.node, kNodeId, kRequired);
    bind_attribute(kSideStatusNames, &side.status, kZeroOrOne, kRequired);
    bind_attribute({"u1", "u2", "u3"}, &side.u, kPositive, kRequired);
    bind_attribute({"sn_1", "sn_2", "sn_3"}, &side.sn, kPositive, kRequired);
    bind_attribute({"winding_1", "winding_2", "winding_3"}, &side.winding, kWinding, kRequired);
    bind_attribute({"r_grounding_1", "r_grounding_2", "r_grounding_3"}, &side.r_grounding, kAnyNumber, kOptional);
    bind_attribute({"x_grounding_1", "x_grounding_2", "x_grounding_3"}, &side.x_grounding, kAnyNumber, kOptional);
    bind_attribute({"uk_12", "uk_13", "uk_23"}, &pair.uk, kPositive, kRequired);
    bind_attribute({"pk_12", "pk_13", "pk_23"}, &pair.pk, kFinite, kRequired);
    bind_attribute({"uk_12_min", "uk_13_min", "uk_23_min"}, &pair.uk_min, kPositive, kOptional);
    bind_attribute({"uk_12_max", "uk_13_max", "uk_23_max"}, &pair.uk_max, kPositive, kOptional);
    bind_attribute({"pk_12_min", "pk_13_min", "pk_23_min"}, &pair.pk_min, kFinite, kOptional);
    bind_attribute({"pk_12_max", "pk_13_max", "pk_23_max"}, &pair.pk_max, kFinite, kOptional);
  }
  bind_core_and_tap(transformer, kZeroToTwo, attributes);
  return attributes;
}

Attributes bind_attributes(Shunt& shunt) {
  return bind_appliance(shunt, {{"g1", &shunt.g1},
                                {"b1", &shunt.b1},
                                {"g0", &shunt.g0, &kAnyNumber, kOptional},
                                {"b0", &shunt.b0, &kAnyNumber, kOptional}});
}

Attributes bind_attributes(Source& source) {
  return bind_appliance(source, {{"u_ref", &source.u_ref, &kAnyNumber, kOptional},
                                 {"u_ref_angle", &source.u_ref_angle, &kAnyNumber, kOptional},
                                 {"sk", &source.sk, &kAnyNumber, kOptional},
                                 {"rx_ratio", &source.rx_ratio, &kAnyNumber, kOptional},
                                 {"z01_ratio", &source.z01_ratio, &kAnyNumber, kOptional}});
}

Attributes bind_attributes(SymLoadOrGenerator& appliance) { return bind_load_or_generator(appliance); }

Attributes bind_attributes(AsymLoadOrGenerator& appliance) { return bind_load_or_generator(appliance); }

Attributes bind_attributes(Sensor& sensor) {
  Attributes attributes{{"id", &sensor.id, &kId}, {"measured_object", &sensor.measured_object, &kId}};
  if (get_quantity(sensor.component) != Quantity::kVoltage) {
    attributes.push_back({"measured_terminal_type", &sensor.measured_terminal_type, &kPowerTerminal});
  }
  if (get_quantity(sensor.component) == Quantity::kCurrent) {
    attributes.push_back({"angle_measurement_type", &sensor.angle_measurement_type, &kZeroOrOne});
  }
  bind_sensor_values(sensor, attributes);
  return attributes;
}

Attributes bind_attributes(SensorUpdate& update) {
  Attributes attributes{{"id", &update.id, &kId}};
  bind_sensor_values(update, attributes);
  return attributes;
}

Attributes bind_attributes(SensorUpdateWithStatus& update) {
  Attributes attributes = bind_attributes(static_cast<SensorUpdate&>(update));
  attributes.push_back({"status", &update.status, &kZeroOrOne, kOptional});
  return attributes;
}

Attributes bind_attributes(ElementChange& change) {
  Attributes attributes{{"id", &change.id, &kId}};
  const SideNames status_names = get_status_names(change.component);
  for (std::size_t side = 0; side < status_names.size() && !status_names[side].empty(); ++side) {
    attributes.push_back({status_names[side], &change.statuses[side], &kZeroOrOne, kOptional});
  }
  if (change.component == Component::kTransformer || change.component == Component::kThreeWindingTransformer) {
    attributes.push_back({"tap_pos", &change.tap_pos, &kTap, kOptional});
  }
  if (change.component == Component::kShunt) {
    append_attributes(attributes, {{"g1", &change.g1, &kFinite, kOptional}, {"b1", &change.b1, &kFinite, kOptional}});
  }
  return attributes;
}

bool is_attribute_name(Component component, std::string_view name) {
  const auto has_name = [&](auto element) {
    return std::ranges::count(bind_attributes(element), name, &Attribute::name) > 0;
  };
  if (is_sensor(component)) {
    return has_name(Sensor{.component = component});
  }
  bool is_known = false;
  const Network element_types;
  visit_equipment(element_types, [&]<typename Element>(Component candidate, const std::vector<Element>& /*elements*/) {
    is_known = is_known || (candidate == component && has_name(Element{}));
  });
  return is_known;
}

std::string_view get_column_name(Component sensor_component, std::size_t column) {
  static constexpr std::array<std::array<std::string_view, kSensorColumnCount>, 3> kNamesByQuantity{{
      {"u_measured", "u_angle_measured", "u_sigma", "", ""},
      {"p_measured", "q_measured", "power_sigma", "p_sigma", "q_sigma"},
      {"i_measured", "i_angle_measured", "", "i_sigma", "i_angle_sigma"},
  }};
  return kNamesByQuantity[static_cast<std::size_t>(get_quantity(sensor_component))][column];
}

}  // namespace gridse::grid
