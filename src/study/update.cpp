#include "study/update.h"

#include "common/input_error.h"
#include "grid/json/document.h"

namespace gridse::study {
namespace {

using grid::Component;
using grid::JsonValue;

constexpr double kMaxPower = 1e15;
constexpr std::array<std::string_view, 2> kPowerNames = {"p_specified", "q_specified"};

std::optional<double> parse_power(JsonValue value, std::string_view path) {
  if (value.is_null()) return std::nullopt;
  const auto power = grid::require_type<double>(value, path, "a number");
  if (std::abs(power) > kMaxPower)
    throw InputError("{}: expected a magnitude of at most {:g}, got {:g}", path, kMaxPower, power);
  return power;
}

std::array<std::optional<double>, grid::kPhaseCount> parse_powers(JsonValue value, Component component,
                                                                  std::string_view path) {
  if (value.is_null() || component == Component::kSymLoad || component == Component::kSymGenerator) {
    return {parse_power(value, path)};
  }
  const auto list = grid::require_type<grid::JsonArray>(value, path, "a list of three numbers");
  if (list.size() != grid::kPhaseCount) throw InputError("{}: expected three numbers, got {}", path, list.size());
  std::array<std::optional<double>, grid::kPhaseCount> powers;
  for (std::size_t phase = 0; const JsonValue power : list) powers[phase++] = parse_power(power, path);
  return powers;
}

// Adds the powers of one load or generator to `update`. Returns its other attributes, unless that is only its ID.
std::optional<std::string> extract_powers(JsonValue element, Component component, const grid::ElementIndex& index,
                                          Update& update) {
  const std::string_view name = grid::get_component_name(component);
  PowerChange change;
  std::optional<std::int64_t> id;
  std::vector<std::string> other_members;
  bool has_power = false;
  for (const auto member : grid::require_type<grid::JsonObject>(element, name, "a list of objects")) {
    const std::string path = fmt::format("{}: {}", name, member.key);
    if (const auto* part = std::ranges::find(kPowerNames, member.key); part != kPowerNames.end()) {
      change.powers[part - kPowerNames.begin()] = parse_powers(member.value, component, path);
      has_power = true;
      continue;
    }
    if (member.key != "id" && member.key != "status") {
      throw InputError("{}: expected only id, status, p_specified or q_specified", path);
    }
    if (member.key == "id") id = grid::require_type<std::int64_t>(member.value, path, "an integer");
    other_members.push_back(simdjson::minify(member));
  }
  if (has_power) {
    if (!id) throw InputError("{}: id: the attribute is required", name);
    const auto location = std::in_range<Id>(*id) ? index.find_element(static_cast<Id>(*id)) : std::nullopt;
    if (!location || location->component != component) throw InputError("the network has no {} {}", name, *id);
    change.element = *location;
    update.powers.push_back(change);
    if (other_members.size() == 1) return std::nullopt;
  }
  return fmt::format("{{{}}}", fmt::join(other_members, ","));
}

// Returns the members of the topology change that remains.
std::vector<std::string> extract_all_powers(JsonValue components, const grid::ElementIndex& index, Update& update) {
  std::vector<std::string> members;
  for (const auto member : grid::require_type<grid::JsonObject>(components, "update", "an object")) {
    const std::optional<Component> component = grid::find_component(member.key);
    if (!component || *component < Component::kSymLoad || *component > Component::kAsymGenerator) {
      members.push_back(simdjson::minify(member));
      continue;
    }
    std::vector<std::string> elements;
    for (const JsonValue element : grid::require_type<grid::JsonArray>(member.value, member.key, "a list")) {
      if (auto remainder = extract_powers(element, *component, index, update))
        elements.push_back(*std::move(remainder));
    }
    if (!elements.empty()) members.push_back(fmt::format("\"{}\":[{}]", member.key, fmt::join(elements, ",")));
  }
  return members;
}

// A symmetric appliance divides its total among its legs. The one leg of an asymmetric appliance in a balanced circuit
// takes the sum, in which a phase without a value keeps its third.
double compute_leg_power(const PowerChange& change, std::size_t part, const power_flow::Circuit& circuit, Index phase,
                         double current_power) {
  const auto& powers = change.powers[part];
  if (change.element.component == Component::kSymLoad || change.element.component == Component::kSymGenerator) {
    return powers[0] ? *powers[0] / circuit.get_range(change.element).port_count : current_power;
  }
  if (circuit.phase_count > 1) return powers.at(phase).value_or(current_power);
  double sum = 0;
  for (const std::optional<double>& power : powers) sum += power.value_or(current_power / grid::kPhaseCount);
  return sum;
}

}  // namespace

std::string extract_update_json(std::string_view body) {
  const grid::JsonDocument document(body);
  std::optional<std::string> update_json;
  for (const auto [key, value] : grid::require_type<grid::JsonObject>(document.get_root(), "the body", "an object")) {
    if (key != "update") throw InputError("unknown field \"{}\"; expected update", key);
    if (update_json) throw InputError("update: the key occurs twice in one object");
    update_json = simdjson::minify(value);
  }
  return update_json.value_or("{}");
}

Update parse_update(std::string_view update_json, const grid::Network& network, const grid::ElementIndex& index) {
  Update update;
  const std::vector<std::string> members =
      extract_all_powers(grid::JsonDocument(update_json).get_root(), index, update);
  std::set<std::pair<Component, Index>> elements;
  for (const PowerChange& change : update.powers) {
    if (elements.emplace(change.element.component, change.element.index).second) continue;
    grid::visit_element(network, change.element, [&](const auto& element) {
      throw InputError("{} {}: the update sets its powers twice", grid::get_component_name(change.element.component),
                       element.id);
    });
  }
  const std::string change_json = fmt::format("{{{}}}", fmt::join(members, ","));
  if (grid::normalize_topology_change(change_json) != "{}") {
    update.change = grid::parse_topology_change(change_json, network, index);
  }
  for (const grid::ElementChange& element : update.change) {
    if (grid::is_sensor(element.component)) {
      throw InputError("{} {}: a study is a power flow, on which a sensor has no effect",
                       grid::get_component_name(element.component), element.id);
    }
  }
  return update;
}

void apply_power_change(const PowerChange& change, const power_flow::Circuit& circuit, std::vector<Complex>& powers) {
  const power_flow::ElementRange& range = circuit.get_range(change.element);
  for (Index leg = 0; const power_flow::Port& port : circuit.get_ports(range)) {
    Complex& power = powers[range.first_value + leg++];
    power = {compute_leg_power(change, 0, circuit, port.phase, power.real()),
             compute_leg_power(change, 1, circuit, port.phase, power.imag())};
  }
}

}  // namespace gridse::study
