#pragma once

#include "telemetry/source.h"

namespace gridse::telemetry {

// The numbers and words that have one meaning, such as "closed".
struct ValueSet {
  std::vector<double> numbers;
  std::vector<std::string> words;  // as normalize_keyword returns them

  [[nodiscard]] bool contains(const Sample& sample) const;
  [[nodiscard]] bool is_empty() const { return numbers.empty() && words.empty(); }
};

std::string format_value_set(const ValueSet& values);

}  // namespace gridse::telemetry
