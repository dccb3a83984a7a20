#include "grid/json/document.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "common/input_error.h"
#include "grid/attributes.h"
#include "grid/json/msgpack.h"
#include "grid/violation.h"

namespace gridse::grid {
namespace {

constexpr std::size_t kMaxDepth = 64;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

[[noreturn]] void throw_depth_error() { throw InputError("JSON is nested deeper than {} levels", kMaxDepth); }

std::string describe_byte(char byte) { return (byte & 0x80) == 0 ? quote_text({&byte, 1}) : "non-ASCII character"; }

// simdjson reports no position, so nlohmann-json parses the rejected text again, discarding every value.
std::string locate_syntax_error(std::string_view json) {
  try {
    std::ignore = nlohmann::json::parse(json, [](int depth, nlohmann::json::parse_event_t, nlohmann::json&) {
      if (std::cmp_greater(depth, kMaxDepth)) {
        throw_depth_error();
      }
      return false;
    });
  } catch (const nlohmann::json::parse_error& error) {
    if (error.byte > json.size()) {
      return ": unexpected end of input";
    }
    const std::string_view prefix = json.substr(0, error.byte - 1);
    const std::string_view suffix = json.substr(prefix.size());
    const bool is_non_finite = suffix.starts_with("NaN") || suffix.starts_with("Infinity");
    return fmt::format(" at line {}, column {}{}", std::ranges::count(prefix, '\n') + 1,
                       prefix.size() - prefix.rfind('\n'),
                       is_non_finite ? R"(: write null for NaN and "inf" for Infinity)"
                                     : ": unexpected " + describe_byte(suffix.front()));
  } catch (const nlohmann::json::out_of_range&) {
    return ": a number exceeds the range of a double";
  }
  return ": an integer exceeds 64 bits, or a NUL byte follows the document";
}

std::string describe_value(JsonValue value) {
  if (const auto text = get_as<std::string_view>(value)) {
    return quote_text(*text);
  }
  if (const auto array = get_as<JsonArray>(value)) {
    return fmt::format("an array of length {}", array->size());
  }
  if (value.type() == simdjson::dom::element_type::DOUBLE) {
    return fmt::to_string(static_cast<double>(value));
  }
  return value.is_object() ? "an object" : simdjson::minify(value);
}

}  // namespace

JsonDocument::JsonDocument(std::string_view json) { parse_text(json, /*is_padded=*/false); }

JsonDocument::JsonDocument(std::string&& json) {
  std::string text = std::move(json);
  text.reserve(text.size() + simdjson::SIMDJSON_PADDING);
  parse_text(text, /*is_padded=*/true);
}

void JsonDocument::parse_text(std::string_view json, bool is_padded) {
  if (is_msgpack_map(json)) {
    parse_text(convert_msgpack_to_json(json, kMaxDepth), /*is_padded=*/false);
    return;
  }
  if (json.starts_with(kByteOrderMark)) {
    json.remove_prefix(kByteOrderMark.size());
  }
  simdjson::error_code error = json.empty() ? simdjson::EMPTY : parser_.allocate(json.size(), kMaxDepth + 1);
  if (error == simdjson::SUCCESS) {
    error = parser_.parse(json.data(), json.size(), /*realloc_if_needed=*/!is_padded).get(root_);
  }
  switch (error) {
    case simdjson::SUCCESS:
      return;
    case simdjson::MEMALLOC:
      throw std::bad_alloc();
    case simdjson::CAPACITY:
      throw InputError("JSON of {} bytes exceeds the limit of 4 GiB", json.size());
    case simdjson::DEPTH_ERROR:
      throw_depth_error();
    case simdjson::UTF8_ERROR:
      throw InputError("invalid JSON: the encoding is not UTF-8");
    default:
      throw InputError("invalid JSON{}", locate_syntax_error(json));
  }
}

std::optional<Id> get_as_id(JsonValue value) {
  const auto id = get_as<double>(value);
  return id && kNodeId.contains(*id) && std::trunc(*id) == *id ? std::optional(static_cast<Id>(*id)) : std::nullopt;
}

std::optional<JsonValue> find_member(JsonValue object, std::string_view key) {
  JsonValue member;
  return object[key].get(member) == simdjson::SUCCESS && !member.is_null() ? std::optional(member) : std::nullopt;
}

std::string describe_mismatch(std::string_view expectation, JsonValue value) {
  return fmt::format("expected {}, got {}", expectation, describe_value(value));
}

}  // namespace gridse::grid
