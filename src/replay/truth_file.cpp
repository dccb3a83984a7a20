#include "replay/truth_file.h"

#include "common/error_context.h"
#include "replay/json_members.h"
#include "synthetic/numerics/portable_math.h"

namespace gridse::replay {
namespace {

// `element` is an object, or an array that is ordered as `columns`.
template <typename Type>
Type read_attribute(grid::JsonValue element, const std::vector<std::string_view>& columns, std::string_view name) {
  const auto column = static_cast<std::size_t>(std::ranges::find(columns, name) - columns.begin());
  Type value{};
  if (column < columns.size() && element.at(column).get(value) == simdjson::SUCCESS) return value;
  return read_member<Type>(element, name);
}

std::vector<Complex> read_voltages(grid::JsonValue scenario, const std::vector<std::string_view>& columns,
                                   const grid::Network& network) {
  boost::unordered_flat_map<std::int64_t, grid::JsonValue> elements;
  for (const grid::JsonValue element : read_member<grid::JsonArray>(scenario, "node")) {
    elements.emplace(read_attribute<std::int64_t>(element, columns, "id"), element);
  }
  std::vector<Complex> voltages;
  for (const grid::Node& node : network.nodes) {
    const auto entry = elements.find(node.id);
    if (entry == elements.end()) throw InputError("node {} is missing", node.id);
    call_with_error_context(fmt::format("node {}", node.id), [&] {
      const auto read_values = [&](std::string_view name) {
        if (!network.is_three_phase) return std::vector{read_attribute<double>(entry->second, columns, name)};
        std::vector<double> values;
        for (const grid::JsonValue value : read_attribute<grid::JsonArray>(entry->second, columns, name))
          values.push_back(grid::get_as<double>(value).value_or(0));
        if (values.size() != grid::kPhaseCount)
          throw InputError("{}: expected three values, got {}", name, values.size());
        return values;
      };
      std::ranges::transform(
          read_values("u_pu"), read_values("u_angle"), std::back_inserter(voltages),
          [](double magnitude, double angle) { return magnitude * synthetic::make_unit_phasor(angle); });
    });
  }
  return voltages;
}

std::vector<grid::JsonValue> read_scenarios(grid::JsonValue root) {
  if (!read_member<bool>(root, "is_batch")) return {read_member<grid::JsonValue>(root, "data")};
  const auto batch = read_member<grid::JsonArray>(root, "data");
  return {batch.begin(), batch.end()};
}

std::vector<std::string_view> read_node_columns(grid::JsonValue root) {
  const auto attributes = read_member<grid::JsonValue>(root, "attributes");
  if (!grid::find_member(attributes, "node")) return {};
  std::vector<std::string_view> columns;
  for (const grid::JsonValue name : read_member<grid::JsonArray>(attributes, "node")) {
    columns.push_back(grid::get_as<std::string_view>(name).value_or(""));
  }
  return columns;
}

}  // namespace

std::vector<std::vector<Complex>> parse_true_voltages(std::string_view json, const grid::Network& network,
                                                      std::size_t scenario_count) {
  const grid::JsonDocument document(json);
  const std::vector<grid::JsonValue> scenarios = read_scenarios(document.get_root());
  const std::vector<std::string_view> columns = read_node_columns(document.get_root());
  if (scenarios.size() != scenario_count) {
    throw InputError("data: expected {} scenarios, got {}", scenario_count, scenarios.size());
  }
  std::vector<std::vector<Complex>> voltages;
  voltages.reserve(scenario_count);
  for (const grid::JsonValue scenario : scenarios) {
    voltages.push_back(read_voltages(scenario, columns, network));
  }
  return voltages;
}

}  // namespace gridse::replay
