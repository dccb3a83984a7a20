#include "offline/model_warnings.h"

#include <fmt/format.h>

#include "estimation/error_model/constants.h"
#include "estimation/rows/feeder_tree.h"
#include "offline/no_load_readings.h"

namespace gridse::offline {
namespace {

using grid::Component;

// Off-nominal windings differ from their nodes by a few percent; swapped sides or a value in kV differ by far more.
constexpr double kWindingVoltageTolerance = 0.25;

struct WindingVoltage {
  std::string_view field;
  double voltage = 0;
  Id node_id = 0;
};

std::vector<WindingVoltage> list_windings(const grid::Transformer& transformer) {
  return {{"u1", transformer.u1, transformer.from_node}, {"u2", transformer.u2, transformer.to_node}};
}

std::vector<WindingVoltage> list_windings(const grid::ThreeWindingTransformer& transformer) {
  const auto& [first, second, third] = transformer.sides;
  return {{"u1", first.u, first.node}, {"u2", second.u, second.node}, {"u3", third.u, third.node}};
}

// Reports the ratings that the estimator ignores.
void check_ratings(const grid::FeederPlan& plan, const grid::ElementIndex& index, grid::ViolationList& warnings) {
  const estimation::FeederTree tree(plan);
  for (std::size_t zone = 0; zone < plan.zones.size(); ++zone) {
    for (const float* next = tree.branch_capacities[zone].data();
         const grid::PlanBranch& branch : plan.zones[zone].branches) {
      const double capacity = *next++;
      const double rated_power = estimation::compute_rated_power(branch);
      if (rated_power == 0 || capacity < estimation::kHighestMeteredLoading * rated_power) continue;
      const bool is_line = branch.kind == grid::BranchKind::kLine;
      const std::string reason =
          is_line && *branch.rating < estimation::kLowestAmpacity
              ? "any line"
              : fmt::format("the specified power of {:.0f} VA beyond this branch", capacity * kBasePower);
      warnings.add(index.get_element(branch.id).component, branch.id, is_line ? "i_n" : "sn",
                   fmt::format("{} {} is too small for {}; check the unit. Only its loading and its alarms use it",
                               *branch.rating, is_line ? "A" : "VA", reason));
    }
  }
}

}  // namespace

grid::ViolationList find_model_warnings(const grid::Network& network, const grid::ElementIndex& index,
                                        std::span<const std::shared_ptr<const grid::FeederPlan>> plans) {
  grid::ViolationList warnings(grid::ViolationList::kUnlimited);
  const auto check_transformer = [&](Component component, const auto& transformer) {
    const auto [lowest, highest] = std::minmax(transformer.tap_min, transformer.tap_max);
    if (const int tap = transformer.tap_pos.value_or(transformer.tap_nom); tap < lowest || tap > highest) {
      warnings.add(component, transformer.id, "tap_pos",
                   fmt::format("{} is clamped to the range {} to {}", tap, lowest, highest));
    }
    for (const auto& [field, voltage, node_id] : list_windings(transformer)) {
      const double u_rated = network.nodes[index.get_element(node_id).index].u_rated;
      if (std::abs(voltage / u_rated - 1) > kWindingVoltageTolerance) {
        warnings.add(component, transformer.id, field,
                     fmt::format("{} V is far from u_rated of node {}, {} V", voltage, node_id, u_rated));
      }
    }
  };
  for (const grid::Transformer& transformer : network.transformers) {
    check_transformer(Component::kTransformer, transformer);
  }
  for (const grid::ThreeWindingTransformer& transformer : network.three_winding_transformers) {
    check_transformer(Component::kThreeWindingTransformer, transformer);
  }
  for (const auto& plan : plans) check_ratings(*plan, index, warnings);
  for (const grid::Sensor& sensor : network.sensors) {
    if (!has_sigma(sensor)) {
      warnings.add(sensor.component, sensor.id, "", "has no sigma, so every frame must give one");
    }
  }
  for (const auto& [id, name] : network.names) {
    if (!index.find_element(id) && !network.zones.contains(id) && !network.feeders.contains(id)) {
      warnings.add("gridse.names", "", fmt::format("element {} does not exist", id));
    }
  }
  if (std::ranges::none_of(network.sources, &grid::Source::status)) {
    warnings.add("source", "", "none is connected, so every node is de-energized");
  }
  return warnings;
}

}  // namespace gridse::offline
