#pragma once

#include <string>
#include <string_view>

namespace gridse::telemetry {

// Removes leading and trailing white space, no-break spaces included.
std::string_view trim_text(std::string_view text);
std::string remove_invalid_utf8(std::string_view text);
// Converts ASCII letters to lower case, and spaces and hyphens to underscores.
std::string normalize_keyword(std::string_view text);
// Returns the Unicode normal form C, in which an accented letter has one encoding. Invalid UTF-8 is returned unchanged.
std::string normalize_name(std::string_view text);

}  // namespace gridse::telemetry
