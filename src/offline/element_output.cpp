#include "offline/element_output.h"

#include <variant>

#include "results/flows.h"
#include "results/residuals.h"
#include "results/status_names.h"

namespace gridse::offline {
namespace {

using estimation::BusStatus;
using results::TerminalFlow;
using FlowNames = std::array<std::string_view, 4>;

// Small enough to stay in the L2 cache between formatting and writing.
constexpr std::size_t kChunkSize = 256 * 1024;

struct NodeOutput {
  Id id = 0;
  bool is_energized = false;
  double u_rated = 0;
  estimation::BusEstimate bus;
  std::optional<Complex> injection;
};

struct ZoneOutputs {
  results::ZoneFlows flows;
  std::vector<results::SensorResidual> sensors;
  std::vector<NodeOutput> nodes;
};

using ElementOutput = std::variant<const NodeOutput*, const results::BranchFlow*, const results::ThreeWindingFlow*,
                                   const results::AppliancePower*, const results::SensorResidual*>;

ZoneOutputs compute_zone_outputs(const ZoneEstimate& zone) {
  ZoneOutputs outputs{results::compute_flows(zone.plan, zone.result, zone.readings),
                      results::compute_residuals(zone.plan, zone.result, zone.readings)};
  outputs.nodes.reserve(outputs.flows.nodes.size());
  for (std::size_t index = 0; const grid::PlanNode& node : zone.get_owned_nodes()) {
    outputs.nodes.push_back({node.id, zone.plan.buses[node.bus].is_energized, node.u_rated, zone.result.buses[node.bus],
                             outputs.flows.nodes[index++].power});
  }
  return outputs;
}

// Returns each component's outputs with their indices in the network, in that order.
auto order_outputs(const grid::ElementIndex& index, const std::vector<ZoneOutputs>& zones) {
  std::map<grid::Component, std::vector<std::pair<Index, ElementOutput>>> components;
  const auto add_outputs = [&](const auto& outputs) {
    for (const auto& output : outputs) {
      const grid::ElementLocation location = index.get_element(output.id);
      components[location.component].emplace_back(location.index, &output);
    }
  };
  for (const ZoneOutputs& zone : zones) {
    add_outputs(zone.nodes);
    add_outputs(zone.flows.branches);
    add_outputs(zone.flows.three_winding_transformers);
    add_outputs(zone.flows.appliances);
    add_outputs(zone.sensors);
  }
  for (auto& [component, outputs] : components) {
    std::ranges::sort(outputs, {}, &std::pair<Index, ElementOutput>::first);
  }
  return components;
}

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
  const bool has_angle = node.bus.status == BusStatus::kEstimated || node.bus.status == BusStatus::kDeenergized;
  const bool has_magnitude = has_angle || node.bus.status == BusStatus::kMagnitudeOnly;
  write_if_known("u_pu", has_magnitude, node.bus.u_pu, writer);
  write_if_known("u", has_magnitude, node.bus.u_pu * node.u_rated, writer);
  write_if_known("u_angle", has_angle, node.bus.u_angle, writer);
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
}

void write_attributes(const results::ThreeWindingFlow& transformer, JsonWriter& writer) {
  write_flow({"p_1", "q_1", "i_1", "s_1"}, transformer.sides[0], writer);
  write_flow({"p_2", "q_2", "i_2", "s_2"}, transformer.sides[1], writer);
  write_flow({"p_3", "q_3", "i_3", "s_3"}, transformer.sides[2], writer);
  for (std::size_t side = 0; const std::string_view name : {"loading_1", "loading_2", "loading_3"}) {
    writer.write_member(name, transformer.side_loadings[side++]);
  }
  writer.write_member("loading", transformer.loading);
}

void write_attributes(const results::AppliancePower& appliance, JsonWriter& writer) {
  write_flow({"p", "q", "i", "s"}, appliance.flow, writer);
  write_if_known("pf", appliance.flow.has_value(), appliance.flow.value_or(TerminalFlow{}).get_power_factor(), writer);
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

void write_attributes(const results::SensorResidual& sensor, JsonWriter& writer) {
  for (std::size_t index = 0; const std::string_view name : get_residual_names(sensor.kind)) {
    writer.write_member(name, sensor.residual[index++]);
  }
  writer.write_member("rejected", sensor.is_rejected);
}

template <typename Output>
void write_element(const Output& output, JsonWriter& writer) {
  writer.begin_object();
  writer.write_member("id", output.id);
  writer.write_member("energized", static_cast<int>(output.is_energized));
  write_attributes(output, writer);
  writer.end_object();
}

}  // namespace

void write_element_outputs(const grid::ElementIndex& index, std::span<const ZoneEstimate> zones, JsonWriter& writer,
                           const ByteSink& sink) {
  std::vector<ZoneOutputs> zone_outputs(zones.size());
  std::ranges::transform(zones, zone_outputs.begin(), compute_zone_outputs);

  writer.begin_object();
  for (const auto& [component, outputs] : order_outputs(index, zone_outputs)) {
    writer.begin_line();
    writer.write_key(grid::get_component_name(component));
    writer.begin_array();
    for (const auto& [element_index, output] : outputs) {
      writer.begin_line();
      if (writer.get_text().size() >= kChunkSize) {
        sink(writer.get_text());
        writer.clear();
      }
      std::visit([&](const auto* element) { write_element(*element, writer); }, output);
    }
    writer.end_array();
  }
  writer.end_object();
}

}  // namespace gridse::offline
