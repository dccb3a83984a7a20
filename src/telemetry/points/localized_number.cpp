#include "telemetry/points/localized_number.h"

#include <cmath>
#include <string>
#include <utility>

#include "common/parse_number.h"

namespace gridse::telemetry {
namespace {

constexpr std::size_t kGroupSize = 3;

bool take_prefix(std::string_view& text, std::initializer_list<std::string_view> prefixes) {
  for (const std::string_view prefix : prefixes) {
    if (!text.starts_with(prefix)) continue;
    text.remove_prefix(prefix.size());
    return true;
  }
  return false;
}

std::string_view take_digits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  text.remove_prefix(digits.size());
  return digits;
}

}  // namespace

std::optional<double> parse_localized_number(std::string_view text, char decimal_separator) {
  std::string canonical_text = !take_prefix(text, {"+"}) && take_prefix(text, {"-", "\u2212"}) ? "-" : "";
  const std::string_view first_group = take_digits(text);
  canonical_text += first_group;
  const bool permits_groups = !first_group.empty() && first_group.size() <= kGroupSize && first_group.front() != '0';
  while (permits_groups &&
         take_prefix(text, {decimal_separator == '.' ? "," : ".", " ", "\u00A0", "\u202F", "'", "\u2019"})) {
    const std::string_view group = take_digits(text);
    if (group.size() != kGroupSize) return std::nullopt;
    canonical_text += group;
  }
  if (take_prefix(text, {{&decimal_separator, 1}})) canonical_text.append(".").append(take_digits(text));
  if (take_prefix(text, {"e", "E"})) canonical_text.append("e").append(std::exchange(text, {}));
  return text.empty() ? parse_number<double>(canonical_text) : std::nullopt;
}

}  // namespace gridse::telemetry
