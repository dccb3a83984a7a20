#pragma once

// Strict reading of TOML files. Each take_ function removes its key from `table`, so that the keys left at the end are
// the unknown ones. All functions throw InputError.

#include <toml++/toml.h>

#include <limits>
#include <sstream>

#include "common/error_context.h"
#include "common/file_io.h"
#include "common/toml_key_depth.h"

namespace gridse {

inline toml::table parse_toml_text(const std::filesystem::path& path, std::string_view text) {
  call_with_error_context(path.string(), [text] { check_toml_key_depth(text); });
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    // The parser quotes a number that is out of range, which may be a secret without its quotation marks.
    const std::string_view description = error.description();
    const bool has_value = description.find("is not representable") != std::string_view::npos ||
                           description.find("could not be interpreted") != std::string_view::npos;
    throw InputError("{}: line {}: {}", path.string(), error.source().begin.line,
                     has_value ? "the number is out of range" : description);
  }
}

inline toml::table load_toml_file(const std::filesystem::path& path) { return parse_toml_text(path, read_file(path)); }

// A secret belongs in a string, so only a scalar in the place of a number or a Boolean is printed.
template <typename Expected>
std::string describe_mistyped_value(toml::node_view<toml::node> value) {
  if (!value) {
    return "missing";
  }
  std::ostringstream text;
  if (std::is_arithmetic_v<Expected> && value.is_value()) {
    text << value;
  } else {
    text << "of type " << value.type();
  }
  return text.str();
}

template <typename Value>
auto take_value(toml::table& table, std::string_view key, std::string_view type_name) {
  auto* value = table.get_as<Value>(key);
  if (value == nullptr) {
    throw InputError("{} is {}, expected {}", key, describe_mistyped_value<Value>(table[key]), type_name);
  }
  auto result = std::move(*value);
  table.erase(key);
  return result;
}

inline std::string take_string(toml::table& table, std::string_view key, std::size_t min_length = 1) {
  std::string value = take_value<std::string>(table, key, "a string").get();
  if (value.size() < min_length) {
    throw InputError("{} has {} characters, expected at least {}", key, value.size(), min_length);
  }
  return value;
}

template <typename Integer>
Integer take_integer(toml::table& table, std::string_view key, Integer minimum,
                     Integer maximum = std::numeric_limits<Integer>::max()) {
  const std::int64_t value = take_value<std::int64_t>(table, key, "an integer").get();
  if (value < minimum || value > maximum) {
    throw InputError("{} is {}, expected {} to {}", key, value, minimum, maximum);
  }
  return static_cast<Integer>(value);
}

// Returns parse(table), with `context` in the message of any error, and checks that it took every key.
auto parse_table(std::string_view context, toml::table table, auto parse) {
  return call_with_error_context(context, [&] {
    auto result = parse(table);
    if (!table.empty()) {
      throw InputError("unknown key {:?}", table.begin()->first.str());
    }
    return result;
  });
}

auto take_optional_table(toml::table& parent, std::string_view key, auto parse) {
  return parent.contains(key) ? std::optional(parse_table(key, take_value<toml::table>(parent, key, "a table"), parse))
                              : std::nullopt;
}

auto take_table_array(toml::table& parent, std::string_view key, auto parse) {
  std::vector<decltype(parse(parent))> results;
  for (toml::node& element : take_value<toml::array>(parent, key, "an array of tables")) {
    const std::string context = fmt::format("{}[{}]", key, results.size());
    if (!element.is_table()) {
      throw InputError("{} is not a table", context);
    }
    results.push_back(parse_table(context, *element.as_table(), parse));
  }
  return results;
}

}  // namespace gridse
