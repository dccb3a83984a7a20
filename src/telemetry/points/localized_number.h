#pragma once

#include <optional>
#include <string_view>

namespace gridse::telemetry {

// Parses a finite number with `decimal_separator`, a point or a comma. The other of the two, a space or an apostrophe
// may separate groups of three digits.
std::optional<double> parse_localized_number(std::string_view text, char decimal_separator);

}  // namespace gridse::telemetry
