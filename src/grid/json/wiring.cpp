#include "grid/json/wiring.h"

#include <algorithm>

#include "common/parse_number.h"
#include "grid/wiring.h"

namespace gridse::grid {
namespace {

constexpr std::string_view kPath = "gridse.wiring";

// Each overload returns whether `json` is valid.
bool parse_value(JsonValue json, Conductor& conductor) {
  const Id number = get_as_id(json).value_or(-1);
  conductor = static_cast<Conductor>(number);
  return number >= kGround && number <= kMaxConductor;
}

template <typename Number>
bool parse_pair(JsonValue json, Number& first, Number& second, auto parse_number) {
  const auto array = get_as<JsonArray>(json);
  return array && array->size() == 2 && parse_number(array->at(0).value_unsafe(), first) &&
         parse_number(array->at(1).value_unsafe(), second);
}

bool parse_value(JsonValue json, Leg& leg) {
  const auto parse_conductor = [](JsonValue value, Conductor& conductor) { return parse_value(value, conductor); };
  return json.is_array() ? parse_pair(json, leg.first, leg.second, parse_conductor) : parse_value(json, leg.first);
}

bool parse_value(JsonValue json, Complex& value) {
  const auto parse_part = [](JsonValue part, double& number) { return part.get(number) == simdjson::SUCCESS; };
  double real = 0;
  double imaginary = 0;
  const bool is_valid = parse_pair(json, real, imaginary, parse_part);
  value = {real, imaginary};
  return is_valid;
}

template <typename Value>
bool parse_value(JsonValue json, std::vector<Value>& values) {
  const auto array = get_as<JsonArray>(json);
  return array && std::all_of(array->begin(), array->end(),
                              [&](JsonValue element) { return parse_value(element, values.emplace_back()); });
}

// Returns what was expected, or nothing if the member is valid.
std::optional<std::string> parse_member(std::string_view key, JsonValue json, Wiring& wiring) {
  const auto require_value = [json](bool is_valid, std::string_view expectation) {
    return is_valid ? std::nullopt : std::optional(describe_mismatch(expectation, json));
  };
  if (key == "terminals") {
    return require_value(parse_value(json, wiring.terminals),
                         "an array of legs for each terminal, each a conductor from 0 to 31 or a pair of them");
  }
  if (key == "open") {
    return require_value(parse_value(json, wiring.open_conductors), "an array of conductors for each terminal");
  }
  if (key == "admittance") {
    return require_value(parse_value(json, wiring.admittance), "an array of pairs [g, b] of numbers");
  }
  if (key == "u_rated") {
    wiring.u_rated = get_as<double>(json);
    return require_value(wiring.u_rated > 0, "a positive number");
  }
  if (key == "stray") {
    wiring.stray = get_as<double>(json);
    return require_value(wiring.stray.has_value(), "a number");
  }
  return "unknown key; expected terminals, open, admittance, u_rated or stray";
}

std::optional<Wiring> read_wiring(Id id, JsonObject object, ViolationList& violations) {
  Wiring wiring;
  for (const auto [key, json] : object) {
    if (auto message = json.is_null() ? std::nullopt : parse_member(key, json, wiring)) {
      violations.add(fmt::format("{}.{}", kPath, id), quote_text(key), std::move(*message));
      return std::nullopt;
    }
  }
  return wiring;
}

void write_wiring(const Wiring& wiring, JsonWriter& writer) {
  writer.begin_object();
  writer.write_key("terminals");
  writer.begin_array();
  for (const std::vector<Leg>& legs : wiring.terminals) {
    writer.begin_array();
    for (const Leg leg : legs) {
      leg.second == kGround ? writer.write_value(leg.first) : writer.write_value(std::array{leg.first, leg.second});
    }
    writer.end_array();
  }
  writer.end_array();
  if (!wiring.open_conductors.empty()) {
    writer.write_member("open", wiring.open_conductors);
  }
  if (!wiring.admittance.empty()) {
    writer.write_key("admittance");
    writer.begin_array();
    for (const Complex entry : wiring.admittance) {
      writer.write_value(std::array{entry.real(), entry.imag()});
    }
    writer.end_array();
  }
  for (const auto& [key, value] : {std::pair("u_rated", wiring.u_rated), std::pair("stray", wiring.stray)}) {
    if (value) {
      writer.write_member(key, *value);
    }
  }
  writer.end_object();
}

}  // namespace

WiringTable read_wirings(JsonValue json, ViolationList& violations) {
  const auto object = get_as<JsonObject>(json);
  if (!object) {
    violations.add(kPath, "", describe_mismatch("an object in which each value is an object", json));
    return {};
  }
  WiringTable::Entries entries;
  for (const auto [key, value] : *object) {
    const std::optional<Id> id = parse_number<Id>(key);
    const auto members = get_as<JsonObject>(value);
    if (!id) {
      violations.add(kPath, quote_text(key), "expected a 32-bit signed integer as the key");
    } else if (!members) {
      violations.add(kPath, quote_text(key), describe_mismatch("an object", value));
    } else if (auto wiring = read_wiring(*id, *members, violations);
               wiring && !entries.emplace(*id, std::move(*wiring)).second) {
      violations.add(kPath, quote_text(key), "duplicate key");
    }
  }
  return WiringTable(std::move(entries));
}

void write_wirings(const WiringTable& wirings, JsonWriter& writer) {
  writer.begin_object();
  for (const auto& [id, wiring] : wirings.get_entries()) {
    writer.begin_line();
    writer.write_key(fmt::to_string(id));
    write_wiring(wiring, writer);
  }
  writer.end_object();
}

}  // namespace gridse::grid
