#include "grid/json/origin_labels.h"

#include "grid/violation.h"

namespace gridse::grid {
namespace {

constexpr std::array kLabelledOrigins = {Origin::kHeld, Origin::kPseudo};

}  // namespace

OriginLabels read_origin_labels(JsonValue root) {
  OriginLabels labels;
  const std::optional<JsonValue> extension = find_member(root, "gridse");
  if (!extension) {
    return labels;
  }
  for (const auto [key, list] : require_type<JsonObject>(*extension, "gridse", "an object")) {
    if (key == "areas" || list.is_null()) {
      continue;
    }
    const auto* origin = std::ranges::find(kLabelledOrigins, key, get_origin_name);
    if (origin == kLabelledOrigins.end()) {
      throw InputError("gridse: unknown key {} in an update; expected held, pseudo or areas", quote_text(key));
    }
    const std::string path = fmt::format("gridse.{}", key);
    for (const JsonValue element : require_type<JsonArray>(list, path, "an array of sensor IDs")) {
      const std::optional<Id> id = get_as_id(element);
      if (!id || !labels.emplace(*id, *origin).second) {
        throw InputError("{}: {}", path, describe_mismatch("a sensor ID that is listed once", element));
      }
    }
  }
  return labels;
}

void collect_origin_labels(std::span<const SensorUpdate> updates, OriginLabels& labels) {
  for (const SensorUpdate& update : updates) {
    if (update.origin != Origin::kMeasured) {
      labels.try_emplace(update.id, update.origin);
    }
  }
}

void write_origin_labels(const OriginLabels& labels, JsonWriter& writer, std::span<const std::vector<Id>> areas) {
  if (labels.empty() && areas.empty()) {
    return;
  }
  writer.write_key("gridse");
  writer.begin_object();
  for (const Origin origin : kLabelledOrigins) {
    writer.write_key(get_origin_name(origin));
    writer.begin_array();
    for (const auto& [id, label] : labels) {
      if (label == origin) {
        writer.write_value(id);
      }
    }
    writer.end_array();
  }
  if (!areas.empty()) {
    writer.write_member("areas", areas);
  }
  writer.end_object();
}

}  // namespace gridse::grid
