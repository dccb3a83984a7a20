#include "alarms/settings.h"

#include <google/protobuf/util/json_util.h>

#include <cmath>

#include "common/error_context.h"
#include "common/input_error.h"
#include "grid/json/document.h"

namespace gridse::alarms {
namespace {

constexpr std::string_view kDefaultSettings = R"({
  "voltage_levels": [{"min_u_rated": 0, "low_pu": 0.95, "high_pu": 1.05},
                     {"min_u_rated": 60000, "low_pu": 0.9, "high_pu": 1.1}],
  "loading_limit": 1, "unbalance_limit": 0.02, "unbalance_deadband": 0.002,
  "delay_ms": 10000, "significance_sigmas": 4})";

Settings decode_json(std::string_view json) {
  Settings settings;
  if (const auto status = google::protobuf::util::JsonStringToMessage(std::string(json), &settings); !status.ok()) {
    throw InputError("invalid alarm settings: {}", std::string(status.message()));
  }
  return settings;
}

// Protobuf's parser accepts text that is not JSON, and drops an element of a list that is null or a list.
void check_syntax(std::string_view json) {
  const grid::JsonDocument document(json);
  grid::require_type<grid::JsonObject>(document.get_root(), "the settings", "an object");
  for (const std::string_view key : {"voltage_levels", "voltageLevels"}) {
    if (const auto levels = grid::find_member(document.get_root(), key)) {
      for (int index = 0; const grid::JsonValue level : grid::require_type<grid::JsonArray>(*levels, key, "an array")) {
        grid::require_type<grid::JsonObject>(level, fmt::format("{}[{}]", key, index++), "an object");
      }
    }
  }
}

void check_range(std::string_view field, double value, double minimum, double maximum) {
  if (std::isnan(value) || value < minimum || value > maximum) {
    throw InputError("{}: expected {:g} to {:g}, got {}", field, minimum, maximum, value);
  }
}

void check_settings(const Settings& settings) {
  check_range("loading_limit", settings.loading_limit(), 0, 100);
  check_range("loading_deadband", settings.loading_deadband(), 0, settings.loading_limit());
  check_range("unbalance_limit", settings.unbalance_limit(), 0, 1);
  check_range("unbalance_deadband", settings.unbalance_deadband(), 0, settings.unbalance_limit());
  check_range("significance_sigmas", settings.significance_sigmas(), 0, 10);
  check_range("delay_ms", settings.delay_ms(), 0, 86'400'000);
  for (int index = 0; index < settings.voltage_levels_size(); ++index) {
    const VoltageLevel& level = settings.voltage_levels(index);
    const std::string prefix = fmt::format("voltage_levels[{}].", index);
    if (index > 0) {
      check_range(prefix + "min_u_rated", level.min_u_rated(), settings.voltage_levels(index - 1).min_u_rated() + 1,
                  1e7);
    } else if (level.min_u_rated() != 0) {
      throw InputError("{}min_u_rated: expected 0, so that every bus has limits, got {}", prefix, level.min_u_rated());
    }
    check_range(prefix + "low_pu", level.low_pu(), 0.01, 2);
    check_range(prefix + "high_pu", level.high_pu(), level.low_pu(), 2);
    check_range("voltage_deadband_pu", settings.voltage_deadband_pu(), 0, level.high_pu() - level.low_pu());
  }
}

}  // namespace

Settings complete_settings(const Settings& settings) {
  static const Settings defaults = decode_json(kDefaultSettings);
  Settings complete = defaults;
  complete.set_voltage_deadband_pu(kDefaultVoltageDeadband);
  complete.set_loading_deadband(kDefaultLoadingDeadband);
  if (!settings.voltage_levels().empty()) {
    complete.clear_voltage_levels();
  }
  complete.MergeFrom(settings);
  return complete;
}

const VoltageLevel& get_voltage_level(const Settings& settings, double u_rated) {
  return *std::prev(std::partition_point(settings.voltage_levels().begin(), settings.voltage_levels().end(),
                                         [=](const VoltageLevel& level) { return level.min_u_rated() <= u_rated; }));
}

Settings parse_settings(std::string_view json) {
  call_with_error_context("invalid alarm settings", [json] { check_syntax(json); });
  Settings settings = complete_settings(decode_json(json));
  check_settings(settings);
  return settings;
}

std::string format_settings(const Settings& settings) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  Settings complete = complete_settings(settings);
  complete.set_version(settings.version());
  std::string json;
  google::protobuf::util::MessageToJsonString(complete, &json, options);
  return json;
}

bool replace_settings(Settings requested, Settings& current) {
  const bool is_outdated = requested.has_version() && requested.version() != current.version();
  requested.set_version(current.version());
  if (format_settings(requested) == format_settings(current)) {
    return true;
  }
  if (!is_outdated) {
    requested.set_version(current.version() + 1);
    current = std::move(requested);
  }
  return !is_outdated;
}

}  // namespace gridse::alarms
