#pragma once

// The structure of a PGM dataset above its elements: the root keys, the scenarios and the components.

#include <functional>
#include <map>

#include "grid/json/element_reader.h"

namespace gridse::grid {

// The root key `attributes`.
using CompactColumns = std::map<Component, std::vector<std::string_view>>;

struct Dataset {
  bool is_batch = false;
  CompactColumns columns;
  // Each maps component names to elements. There is exactly one unless `is_batch`.
  std::vector<JsonValue> scenarios;
};

// Throws InputError unless `root` is a dataset of `type`, or only its `data`. The result points into the document.
Dataset read_dataset(JsonValue root, std::string_view type);

// Throws InputError if `root` repeats a key that has a meaning, of which only the first value would be read. It is not
// applied to stored models, which earlier releases have accepted with such a key.
void check_unique_root_keys(JsonValue root);
void check_unique_root_keys(std::string_view json);

// Calls `read_component` for each component of `scenario` that has elements. The order is that of Component, so
// that sensor indices do not depend on the order of the keys.
void read_components(JsonValue scenario, const CompactColumns& columns, UnknownKeys unknown_keys,
                     ViolationList& violations, const std::function<void(ElementReader&)>& read_component);

}  // namespace gridse::grid
