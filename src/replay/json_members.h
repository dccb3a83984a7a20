#pragma once

#include "common/input_error.h"
#include "grid/json/document.h"

namespace gridse::replay {

// Throws an InputError that names `key` if the member is absent or has another type.
template <typename Type>
Type read_member(grid::JsonValue object, std::string_view key) {
  Type value{};
  if (const simdjson::error_code error = object[key].get(value); error != simdjson::SUCCESS) {
    throw InputError("{}: {}", key, simdjson::error_message(error));
  }
  return value;
}

}  // namespace gridse::replay
