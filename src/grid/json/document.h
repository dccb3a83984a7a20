#pragma once

// The JSON parser, and the conversion of its values.

#include <simdjson.h>

#include <optional>
#include <string>

#include "common/input_error.h"
#include "grid/types.h"

namespace gridse::grid {

using JsonValue = simdjson::dom::element;
using JsonArray = simdjson::dom::array;
using JsonObject = simdjson::dom::object;

// Owns every value that is reached from its root.
class JsonDocument {
 public:
  // Also reads a MessagePack map. Throws an InputError with the line and column of a syntax error.
  explicit JsonDocument(std::string_view json);
  // Saves the parser's padded copy of the text.
  explicit JsonDocument(std::string&& json);
  JsonDocument(const JsonDocument&) = delete;
  JsonDocument& operator=(const JsonDocument&) = delete;
  ~JsonDocument() = default;

  [[nodiscard]] JsonValue get_root() const { return root_; }

 private:
  void parse_text(std::string_view json, bool is_padded);

  simdjson::dom::parser parser_;
  JsonValue root_;
};

// Returns nothing if `value` has another type.
template <typename Type>
std::optional<Type> get_as(JsonValue value) {
  Type result{};
  return value.get(result) == simdjson::SUCCESS ? std::optional(result) : std::nullopt;
}

// Returns nothing unless `value` is a whole number, such as 5 or 5.0, in the range of Id.
std::optional<Id> get_as_id(JsonValue value);

// Returns nothing if `object` is not an object, or if the member is absent or null.
std::optional<JsonValue> find_member(JsonValue object, std::string_view key);

// Returns "expected EXPECTATION, got VALUE".
std::string describe_mismatch(std::string_view expectation, JsonValue value);

// Throws an InputError that names `path` if `value` has another type.
template <typename Type>
Type require_type(JsonValue value, std::string_view path, std::string_view expectation) {
  const auto result = get_as<Type>(value);
  if (!result) {
    throw InputError("{}: {}", path, describe_mismatch(expectation, value));
  }
  return *result;
}

}  // namespace gridse::grid
