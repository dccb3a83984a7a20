#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace gridse::api {

// Both ends are inclusive. The default covers the integers that every JSON parser represents exactly.
struct IntegerRange {
  std::int64_t minimum = 0;
  std::int64_t maximum = (std::int64_t{1} << 53) - 1;
};

std::int64_t parse_integer(std::string_view name, std::string_view text, IntegerRange range = {});
// Splits at every `separator`, and trims spaces from the parts.
std::vector<std::string> split_text(std::string_view text, char separator);

}  // namespace gridse::api
