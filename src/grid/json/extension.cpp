#include "grid/json/extension.h"

#include <fmt/format.h>

#include "common/parse_number.h"
#include "grid/json/tolerances.h"
#include "grid/json/wiring.h"

namespace gridse::grid {
namespace {

// Calls visit(key, description of a value, map) for each map of the extension.
template <typename MaybeConstNetwork, typename Visitor>
void visit_maps(MaybeConstNetwork& network, Visitor visit) {
  visit("names", "a string", network.names);
  visit("external_ids", "a string", network.external_ids);
  visit("coordinates", "an array [x, y] of numbers", network.coordinates);
  visit("zones", "an array of integer node IDs", network.zones);
  visit("feeders", "an array of integer node IDs", network.feeders);
  visit("streams", "an array of integer sensor IDs", network.streams);
}

// Each overload returns whether its first argument is valid.
bool parse_key(std::string_view text, Id& id) {
  const auto number = parse_number<Id>(text);
  id = number.value_or(0);
  return number.has_value();
}

bool parse_key(std::string_view text, std::string& name) {
  name = text;
  return true;
}

bool parse_value(JsonValue value, std::string& text) {
  text = get_as<std::string_view>(value).value_or("");
  return value.is_string();
}

bool parse_value(JsonValue value, std::array<double, 2>& point) {
  const auto array = get_as<JsonArray>(value);
  return array && array->size() == point.size() && array->at(0).get(point[0]) == simdjson::SUCCESS &&
         array->at(1).get(point[1]) == simdjson::SUCCESS;
}

bool parse_value(JsonValue value, std::vector<Id>& ids) {
  const auto array = get_as<JsonArray>(value);
  if (!array) {
    return false;
  }
  for (const JsonValue element : *array) {
    const auto id = get_as_id(element);
    if (!id) {
      return false;
    }
    ids.push_back(*id);
  }
  return true;
}

template <typename Map>
void read_map(JsonValue json, std::string_view path, std::string_view expectation, Map& map,
              ViolationList& violations) {
  const auto object = get_as<JsonObject>(json);
  if (!object) {
    violations.add(path, "", describe_mismatch(fmt::format("an object in which each value is {}", expectation), json));
    return;
  }
  for (const auto [key_text, value_json] : *object) {
    typename Map::key_type key{};
    typename Map::mapped_type value{};
    const std::size_t previous_size = map.size();
    if (!parse_key(key_text, key)) {
      violations.add(path, quote_text(key_text), "expected a 32-bit signed integer as the key");
    } else if (!parse_value(value_json, value)) {
      violations.add(path, quote_text(key_text), describe_mismatch(expectation, value_json));
    } else if (map.emplace_hint(map.end(), std::move(key), std::move(value)); map.size() == previous_size) {
      violations.add(path, quote_text(key_text), "duplicate key");
    }
  }
}

void read_member(std::string_view key, JsonValue value, Network& network, ViolationList& violations) {
  if (key == "frequency_hz") {
    network.frequency_hz = get_as<double>(value).value_or(0);
    if (network.frequency_hz <= 0) {
      violations.add("gridse", key, describe_mismatch("a positive number", value));
    }
    return;
  }
  if (key == "excluded_sensors") {
    std::vector<Id> ids;
    if (!parse_value(value, ids)) {
      violations.add("gridse", key, describe_mismatch("an array of integer sensor IDs", value));
    }
    network.excluded_sensors.insert(ids.begin(), ids.end());
    return;
  }
  if (key == "tolerances") {
    network.tolerances = read_tolerances(value, violations);
    return;
  }
  if (key == "normal_states") {
    network.normal_states_json = simdjson::minify(value);
    return;
  }
  if (key == "three_phase") {
    if (value.get(network.is_three_phase) != simdjson::SUCCESS) {
      violations.add("gridse", key, describe_mismatch("true or false", value));
    }
    return;
  }
  if (key == "wiring") {
    network.wirings = read_wirings(value, violations);
    return;
  }
  bool is_known = false;
  visit_maps(network, [&](std::string_view map_key, std::string_view expectation, auto& map) {
    if (key == map_key) {
      read_map(value, fmt::format("gridse.{}", key), expectation, map, violations);
      is_known = true;
    }
  });
  if (!is_known) {
    violations.add("gridse", quote_text(key),
                   "unknown key; expected frequency_hz, names, external_ids, coordinates, zones, feeders, streams, "
                   "excluded_sensors, normal_states, tolerances, three_phase or wiring");
  }
}

}  // namespace

void read_extension(JsonValue extension, Network& network, ViolationList& violations) {
  const auto object = get_as<JsonObject>(extension);
  if (!object) {
    violations.add("gridse", "", describe_mismatch("an object", extension));
    return;
  }
  for (const auto [key, value] : *object) {
    if (!value.is_null()) {
      read_member(key, value, network, violations);
    }
  }
}

void write_extension(const Network& network, JsonWriter& writer) {
  writer.begin_object();
  writer.write_member("frequency_hz", network.frequency_hz);
  if (network.is_three_phase) {
    writer.write_member("three_phase", true);
  }
  if (network.wirings != WiringTable()) {
    writer.write_key("wiring");
    write_wirings(network.wirings, writer);
  }
  if (!network.excluded_sensors.empty()) {
    writer.write_member("excluded_sensors", network.excluded_sensors);
  }
  if (!network.normal_states_json.empty()) {
    writer.write_key("normal_states");
    writer.write_raw(network.normal_states_json);
  }
  if (network.tolerances != FixedTolerances()) {
    writer.write_key("tolerances");
    write_tolerances(network.tolerances, writer);
  }
  visit_maps(network, [&](std::string_view map_key, std::string_view /*expectation*/, const auto& map) {
    if (map.empty()) {
      return;
    }
    writer.write_key(map_key);
    writer.begin_object();
    for (const auto& [key, value] : map) {
      writer.begin_line();
      writer.write_escaped_key(fmt::to_string(key));
      writer.write_value(value);
    }
    writer.end_object();
  });
  writer.end_object();
}

}  // namespace gridse::grid
