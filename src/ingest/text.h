#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

namespace gridse::ingest {

// Removes leading and trailing white space, no-break spaces included.
std::string_view trim_text(std::string_view text);
std::string remove_invalid_utf8(std::string_view text);
// Converts ASCII letters to lower case, and spaces and hyphens to underscores.
std::string normalize_keyword(std::string_view text);

// Returns nothing unless all of `text` is a Number.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace gridse::ingest
