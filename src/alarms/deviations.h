#pragma once

// What measured readings have shown against the model. The estimate reverts to the model when those readings are lost.

#include <complex>
#include <cstdint>
#include <map>
#include <span>

namespace gridse::alarms {

// Per unit, by estimation::Variable::get_key:
// - the error of a branch's voltage drop, for a line at a flow equal to its capacity;
// - the power that a shunt consumes beyond that of its status;
// - the apparent power of a load or generator whose specified power is a placeholder.
// By get_held_value_key: the residual of a held value. By get_voltmeter_key: that of a contradicted fresh voltage.
using Deviations = std::map<std::uint64_t, std::complex<float>>;

inline constexpr std::uint64_t kHeldValueHashCount = 512;

// The keys of one sensor are consecutive. Each depends on the value, so a deviation does not apply to a newer one.
inline std::uint64_t get_held_value_key(std::uint32_t sensor_id, std::uint64_t value_hash) {
  return (((std::uint64_t{1} << 32U) + sensor_id) * kHeldValueHashCount) + (value_hash % kHeldValueHashCount);
}

// No value has this hash, so the deviation applies to all readings of the sensor.
inline std::uint64_t get_voltmeter_key(std::uint32_t sensor_id) {
  return get_held_value_key(sensor_id, kHeldValueHashCount - 1);
}

inline bool is_voltmeter_key(std::uint64_t key) {
  return key >= get_held_value_key(0, 0) && key % kHeldValueHashCount == kHeldValueHashCount - 1;
}

// Keeps the value with the larger magnitude. A `value` of 0 ends the deviation.
inline void merge_deviation(std::uint64_t key, std::complex<double> value, Deviations& deviations) {
  if (std::complex<float>& stored = deviations[key]; value == 0.0 || std::norm(value) > std::norm(stored)) {
    stored = value;
  }
}

inline void merge_deviations(const Deviations& source, Deviations& target) {
  for (const auto& [key, value] : source) {
    merge_deviation(key, value, target);
  }
}

// Drops entries until all of `alarms` together have at most `count_limit`. Those of the model come first, then one copy
// of each sensor's, then further copies. Within each class the alarms take turns, each with its largest first.
void limit_deviations(std::span<Deviations* const> alarms, std::size_t count_limit);

}  // namespace gridse::alarms
