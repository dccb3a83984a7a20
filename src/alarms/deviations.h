#pragma once

// What measured readings have shown against the model. The estimate reverts to the model when those readings are lost.

#include <cmath>
#include <cstdint>
#include <map>

namespace gridse::alarms {

// Per unit, by estimation::Variable::get_key: the error of a branch's voltage drop, or the apparent power of a load or
// generator whose specified power is a placeholder.
using Deviations = std::map<std::uint64_t, float>;

// Keeps the value with the larger magnitude.
inline void merge_deviation(std::uint64_t key, double value, Deviations& deviations) {
  if (float& stored = deviations[key]; std::abs(value) > std::abs(stored)) {
    stored = static_cast<float>(value);
  }
}

inline void merge_deviations(const Deviations& source, Deviations& target) {
  for (const auto& [key, value] : source) {
    merge_deviation(key, value, target);
  }
}

}  // namespace gridse::alarms
