#include "api/change_request.h"

#include <map>
#include <set>
#include <utility>

#include "common/input_error.h"
#include "common/json_writer.h"
#include "grid/json/document.h"
#include "grid/topology_change.h"

namespace gridse::api {
namespace {

using Members = std::map<std::string_view, grid::JsonValue>;

Members sort_members(grid::JsonObject object) {
  Members members;
  for (const auto [key, value] : object) {
    if (!members.emplace(key, value).second) {
      throw InputError("{}: the key occurs twice in one object", key);
    }
  }
  return members;
}

// JsonDocument limits the depth of the recursion.
void write_canonical_json(grid::JsonValue value, JsonWriter& writer) {
  if (const auto object = grid::get_as<grid::JsonObject>(value)) {
    writer.begin_object();
    for (const auto& [key, member] : sort_members(*object)) {
      writer.write_escaped_key(key);
      write_canonical_json(member, writer);
    }
    writer.end_object();
  } else if (const auto array = grid::get_as<grid::JsonArray>(value)) {
    writer.begin_array();
    for (const grid::JsonValue element : *array) {
      write_canonical_json(element, writer);
    }
    writer.end_array();
  } else {
    writer.write_raw(simdjson::minify(value));
  }
}

std::string format_canonical_json(grid::JsonValue value) {
  JsonWriter writer;
  write_canonical_json(value, writer);
  return writer.take_text();
}

// An invalid update stays as it is, so that the coordinators name all of its violations.
void set_update(grid::JsonValue update, protocol::TopologyChangeRequest& request) {
  request.update_json = format_canonical_json(update);
  if (const std::optional<std::string> normalized = grid::normalize_topology_change(request.update_json)) {
    if (std::string json = format_canonical_json(grid::JsonDocument(*normalized).get_root());
        json != request.update_json) {
      request.original_update_json = std::exchange(request.update_json, std::move(json));
    }
  }
}

std::vector<Id> parse_released_ids(grid::JsonValue value) {
  constexpr std::size_t kIdCountLimit = 1000;
  std::set<Id> ids;
  for (const grid::JsonValue element : grid::require_type<grid::JsonArray>(value, "release", "a list of element IDs")) {
    const auto id = grid::require_type<std::int64_t>(element, "release", "an element ID");
    if (!std::in_range<Id>(id)) {
      throw InputError("release: the network has no element {}", id);
    }
    ids.insert(static_cast<Id>(id));
  }
  if (ids.empty() || ids.size() > kIdCountLimit) {
    throw InputError("release: expected 1 to {} element IDs, got {}", kIdCountLimit, ids.size());
  }
  return {ids.begin(), ids.end()};
}

}  // namespace

protocol::TopologyChangeRequest parse_change_request(std::string_view body) {
  const grid::JsonDocument document(body);
  const Members members =
      sort_members(grid::require_type<grid::JsonObject>(document.get_root(), "the body", "an object"));
  protocol::TopologyChangeRequest request;
  for (const auto& [key, value] : members) {
    if (key == "request_id") {
      request.request_id = grid::require_type<std::string_view>(value, key, "a string");
    } else if (key == "update") {
      set_update(value, request);
    } else if (key == "release") {
      request.released_element_ids = parse_released_ids(value);
    } else if (key == "model_version") {
      request.named_model_version = grid::require_type<std::int64_t>(value, key, "an integer");
      if (request.named_model_version < protocol::kInitialTopologyVersion) {
        throw InputError("model_version: expected a positive integer, got {}", request.named_model_version);
      }
    } else if (key != "effective_time_ms") {
      throw InputError("unknown field \"{}\"; expected request_id, model_version, effective_time_ms, update or release",
                       key);
    } else if (!value.is_null()) {
      request.effective_time_ms = grid::require_type<std::int64_t>(value, key, "an integer");
    }
  }
  const bool is_release = members.contains("release");
  if (is_release && (members.contains("update") || request.effective_time_ms)) {
    throw InputError("release: the request must have neither an update nor an effective_time_ms");
  }
  for (const std::string_view key : {"request_id", is_release ? "release" : "update"}) {
    if (!members.contains(key)) {
      throw InputError("{}: the field is required", key);
    }
  }
  return request;
}

}  // namespace gridse::api
