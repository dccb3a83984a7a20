#include "grid/json/dataset_reader.h"

#include "common/input_error.h"

namespace gridse::grid {
namespace {

bool is_unused_component(std::string_view name) {
  return name == "fault" || name == "transformer_tap_regulator" || name == "voltage_regulator";
}

void check_root_text(JsonValue root, std::string_view key, std::string_view expected, std::string_view alias) {
  const std::optional<JsonValue> value = find_member(root, key);
  if (value && get_as<std::string_view>(*value) != expected && get_as<std::string_view>(*value) != alias) {
    throw InputError("{}: {}", key, describe_mismatch(quote_text(expected), *value));
  }
}

// `scenario` is `root` or one of its elements.
void check_bare_scenario(JsonValue root, JsonValue scenario) {
  const std::optional<JsonObject> members = get_as<JsonObject>(scenario);
  if (!members) {
    throw InputError("root: {}", describe_mismatch("a power-grid-model dataset object", root));
  }
  if (std::none_of(members->begin(), members->end(),
                   [](auto member) { return find_component(member.key).has_value(); })) {
    throw InputError(
        "data: missing; a power-grid-model dataset has the root keys version, type, is_batch, attributes and data");
  }
}

// power-grid-model-io saves only the value of `data`, in which a scenario without changes is an empty object.
JsonValue find_data(JsonValue root) {
  if (const std::optional<JsonValue> data = find_member(root, "data")) {
    return *data;
  }
  const std::optional<JsonArray> scenarios = get_as<JsonArray>(root);
  if (!scenarios || scenarios->size() == 0) {
    check_bare_scenario(root, root);
    return root;
  }
  for (const JsonValue scenario : *scenarios) {
    if (const auto members = get_as<JsonObject>(scenario); members && members->size() == 0) continue;
    check_bare_scenario(root, scenario);
    break;
  }
  return root;
}

std::vector<std::string_view> read_column_names(Component component, JsonValue list) {
  const std::string path = fmt::format("attributes.{}", get_component_name(component));
  std::vector<std::string_view> names;
  for (const JsonValue value : require_type<JsonArray>(list, path, "an array of attribute names")) {
    names.push_back(require_type<std::string_view>(value, path, "an attribute name"));
    if (!is_attribute_name(component, names.back())) {
      throw InputError("{}: unknown attribute {}", path, quote_text(names.back()));
    }
    if (std::ranges::count(names, names.back()) > 1) {
      throw InputError("{}: duplicate attribute {}", path, quote_text(names.back()));
    }
  }
  return names;
}

CompactColumns read_compact_columns(JsonValue attributes) {
  CompactColumns columns;
  for (const auto [name, list] : require_type<JsonObject>(attributes, "attributes", "an object")) {
    if (const auto component = find_component(name)) {
      columns[*component] = read_column_names(*component, list);
    } else if (!is_unused_component(name)) {
      throw InputError("attributes: unknown component {}", quote_text(name));
    }
  }
  return columns;
}

void check_skipped_component(std::string_view name, UnknownKeys unknown_keys, ViolationList& violations) {
  if (name == "gridse") {
    violations.add(name, "", "not a component; it belongs beside the root key data, which holds the components");
  } else if (!is_unused_component(name) || unknown_keys == UnknownKeys::kReject) {
    violations.add(quote_text(name), "", "unknown component");
  }
}

}  // namespace

Dataset read_dataset(JsonValue root, std::string_view type) {
  const JsonValue data = find_data(root);
  check_root_text(root, "version", "1.0", "1.0");
  check_root_text(root, "type", type, type == "input" ? "grid" : type);  // power-grid-model-ds writes "grid".
  const std::optional<JsonValue> is_batch = find_member(root, "is_batch");
  Dataset dataset{.is_batch = is_batch ? require_type<bool>(*is_batch, "is_batch", "true or false") : data.is_array()};
  if (const auto attributes = find_member(root, "attributes")) {
    dataset.columns = read_compact_columns(*attributes);
  }
  if (dataset.is_batch) {
    const auto scenarios = require_type<JsonArray>(data, "data", "an array, since is_batch is true");
    dataset.scenarios.assign(scenarios.begin(), scenarios.end());
  } else {
    require_type<JsonObject>(data, "data", "an object, since is_batch is false");
    dataset.scenarios = {data};
  }
  return dataset;
}

void check_unique_root_keys(JsonValue root) {
  const std::optional<JsonObject> members = get_as<JsonObject>(root);
  if (!members) return;
  for (const std::string_view key : {"version", "type", "is_batch", "attributes", "data", "gridse"}) {
    if (std::count_if(members->begin(), members->end(), [key](auto member) { return member.key == key; }) > 1) {
      throw InputError("{}: duplicate key in the root object", key);
    }
  }
}

void check_unique_root_keys(std::string_view json) { check_unique_root_keys(JsonDocument(json).get_root()); }

void read_components(JsonValue scenario, const CompactColumns& columns, UnknownKeys unknown_keys,
                     ViolationList& violations, const std::function<void(ElementReader&)>& read_component) {
  std::map<Component, JsonArray> lists;
  for (const auto [name, list] : require_type<JsonObject>(scenario, "update", "an object of components")) {
    const auto component = find_component(name);
    const auto elements = get_as<JsonArray>(list);
    const bool is_empty = list.is_null() || (elements && elements->begin() == elements->end());
    if (!component) {
      check_skipped_component(name, unknown_keys, violations);
    } else if (!elements && !is_empty) {
      violations.add(name, "", describe_mismatch("an array of elements", list));
    } else if (!is_empty && !lists.emplace(*component, *elements).second) {
      violations.add(name, "", "duplicate key");
    }
  }
  for (const auto& [component, elements] : lists) {
    const auto names = columns.find(component);
    ElementReader reader(component, elements,
                         names == columns.end() ? std::span<const std::string_view>() : names->second, unknown_keys,
                         violations);
    read_component(reader);
  }
}

}  // namespace gridse::grid
