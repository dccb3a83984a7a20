#include "telemetry/points/value_set.h"

#include <fmt/format.h>

#include <algorithm>

#include "telemetry/text.h"

namespace gridse::telemetry {

bool ValueSet::contains(const Sample& sample) const {
  return std::ranges::count(numbers, sample.value) > 0 || std::ranges::count(words, normalize_keyword(sample.text)) > 0;
}

std::string format_value_set(const ValueSet& values) {
  return fmt::format("{}{}{}", fmt::join(values.numbers, "|"),
                     values.numbers.empty() || values.words.empty() ? "" : "|", fmt::join(values.words, "|"));
}

}  // namespace gridse::telemetry
