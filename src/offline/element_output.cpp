#include "offline/element_output.h"

#include "results/bus_values.h"
#include "results/status_names.h"

namespace gridse::offline {
namespace {

using results::TerminalFlow;
using FlowNames = std::array<std::string_view, 4>;

void write_if_known(std::string_view name, bool is_known, double value, JsonWriter& writer) {
  writer.write_member(name, is_known ? std::optional(value) : std::nullopt);
}

void write_flow(const FlowNames& names, const std::optional<TerminalFlow>& flow, JsonWriter& writer) {
  const auto [p, q, i, s] = flow.value_or(TerminalFlow{});
  for (std::size_t index = 0; const double value : {p, q, i, s}) {
    write_if_known(names[index++], flow.has_value(), value, writer);
  }
}

void write_attributes(const NodeOutput& node, JsonWriter& writer) {
  const bool has_magnitude = results::has_magnitude(node.bus);
  write_if_known("u_pu", has_magnitude, node.bus.u_pu, writer);
  write_if_known("u", has_magnitude, node.bus.u_pu * node.u_rated, writer);
  write_if_known("u_angle", results::has_angle(node.bus), node.bus.u_angle, writer);
  write_if_known("p", node.injection.has_value(), node.injection.value_or(0).real(), writer);
  write_if_known("q", node.injection.has_value(), node.injection.value_or(0).imag(), writer);
  writer.write_member("status", results::get_status_name(node.bus.status));
  write_if_known("u_sigma_pu", has_magnitude, node.bus.u_sigma_pu, writer);
  if (node.bus.reason != estimation::StatusReason::kNone) {
    writer.write_member("reason", results::get_reason_name(node.bus.reason));
  }
}

void write_attributes(const results::BranchFlow& branch, JsonWriter& writer) {
  write_flow({"p_from", "q_from", "i_from", "s_from"}, branch.ends[0], writer);
  write_flow({"p_to", "q_to", "i_to", "s_to"}, branch.ends[1], writer);
  writer.write_member("loading", branch.loading);
  writer.write_member("loading_sigma", branch.loading_sigma);
}

void write_attributes(const results::ThreeWindingFlow& transformer, JsonWriter& writer) {
  write_flow({"p_1", "q_1", "i_1", "s_1"}, transformer.sides[0], writer);
  write_flow({"p_2", "q_2", "i_2", "s_2"}, transformer.sides[1], writer);
  write_flow({"p_3", "q_3", "i_3", "s_3"}, transformer.sides[2], writer);
  for (std::size_t side = 0; const std::string_view name : {"loading_1", "loading_2", "loading_3"}) {
    writer.write_member(name, transformer.side_loadings[side++]);
  }
  writer.write_member("loading", transformer.loading);
  writer.write_member("loading_sigma", transformer.loading_sigma);
}

void write_attributes(const results::AppliancePower& appliance, JsonWriter& writer) {
  write_flow({"p", "q", "i", "s"}, appliance.flow, writer);
  write_if_known("pf", appliance.flow.has_value(), appliance.flow.value_or(TerminalFlow{}).get_power_factor(), writer);
}

void write_attributes(const results::SensorResidual& sensor, JsonWriter& writer) {
  for (std::size_t index = 0; const std::string_view name : get_residual_names(sensor.kind)) {
    writer.write_member(name, sensor.residual[index++]);
  }
  writer.write_member("rejected", sensor.is_rejected);
}

}  // namespace

ZoneOutputs compute_zone_outputs(const ZoneEstimate& zone) {
  ZoneOutputs outputs{results::compute_flows(zone.plan, zone.result, zone.readings),
                      results::compute_residuals(zone.plan, zone.result, zone.readings)};
  outputs.nodes.reserve(outputs.flows.nodes.size());
  for (std::size_t index = 0; const grid::PlanNode& node : zone.plan.get_owned_nodes()) {
    outputs.nodes.push_back({node.id, zone.plan.buses[node.bus].is_energized, node.u_rated,
                             zone.result.buses.empty() ? estimation::BusEstimate{estimation::BusStatus::kStale}
                                                       : zone.result.buses[node.bus],
                             outputs.flows.nodes[index++].power});
  }
  return outputs;
}

results::SensorResidual make_excluded_sensor_output(Id id, grid::Component component) {
  switch (grid::get_quantity(component)) {
    case grid::Quantity::kVoltage:
      return {id, grid::SensorKind::kVoltage};
    case grid::Quantity::kPower:
      return {id, grid::SensorKind::kNodePower};
    default:
      return {id, grid::SensorKind::kLocalCurrent};
  }
}

std::array<std::string_view, 2> get_residual_names(grid::SensorKind kind) {
  switch (kind) {
    case grid::SensorKind::kVoltage:
      return {"u_residual", "u_angle_residual"};
    case grid::SensorKind::kLocalCurrent:
    case grid::SensorKind::kGlobalCurrent:
      return {"i_residual", "i_angle_residual"};
    default:
      return {"p_residual", "q_residual"};
  }
}

void write_element(ElementOutput output, JsonWriter& writer) {
  const auto write_members = [&](const auto* element) {
    writer.write_member("id", element->id);
    writer.write_member("energized", static_cast<int>(element->is_energized));
    write_attributes(*element, writer);
  };
  writer.begin_object();
  std::visit(write_members, output);
  writer.end_object();
}

}  // namespace gridse::offline
