#pragma once

// Data frames: one block per PMU of the configuration.

#include "telemetry/c37118/configuration.h"

namespace gridse::telemetry::c37118 {

struct Phasor {
  double magnitude = 0;  // V or A
  double angle = 0;      // rad
};

// A value is empty if the device marked it as absent or it is not finite.
struct PmuData {
  std::uint16_t status = 0;  // STAT
  std::vector<std::optional<Phasor>> phasors;
  std::optional<double> frequency_hz;
  std::optional<double> frequency_change_hz_per_s;
  std::vector<std::optional<double>> analogs;
  std::vector<std::uint16_t> digital_words;
};

// Throws InputError unless `body` has exactly the size that `configuration` implies.
std::vector<PmuData> decode_data(const Configuration& configuration, std::string_view body);

// Returns Unix time, rounded to microseconds. Throws InputError if the fraction is one second or more.
std::int64_t decode_time_us(const Configuration& configuration, const Frame& frame);

inline constexpr std::uint16_t kFloatPolarFormat = kPolar | kFloatPhasors | kFloatAnalogs | kFloatFrequency;

// Returns the body of a data frame whose blocks have kFloatPolarFormat.
std::string encode_data(const std::vector<PmuData>& blocks);

}  // namespace gridse::telemetry::c37118
