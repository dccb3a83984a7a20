#pragma once

// CFG-2 and CFG-3 frames, which describe the layout of a stream's data frames.

#include <vector>

#include "telemetry/c37118/frame.h"

namespace gridse::telemetry::c37118 {

// The magnitude is raw * scale in V or A, and the angle is raw - angle_offset.
struct PhasorChannel {
  std::string name;
  bool is_current = false;
  double scale = 1;
  double angle_offset = 0;  // CFG-3 only

  bool operator==(const PhasorChannel&) const = default;
};

// The value is raw * scale + offset. CFG-2 leaves the scaling to the vendor, so its analog values stay raw.
struct AnalogChannel {
  std::string name;
  double scale = 1;
  double offset = 0;

  bool operator==(const AnalogChannel&) const = default;
};

struct DigitalChannel {
  std::string name;
  bool is_valid = true;  // its bit in the second mask of DIGUNIT

  bool operator==(const DigitalChannel&) const = default;
};

// The bits of FORMAT.
enum FormatFlag : std::uint16_t { kPolar = 1, kFloatPhasors = 2, kFloatAnalogs = 4, kFloatFrequency = 8 };

struct PmuConfiguration {
  std::string station;
  std::uint16_t id = 0;
  std::uint16_t format = 0;
  std::vector<PhasorChannel> phasors;
  std::vector<AnalogChannel> analogs;
  std::vector<DigitalChannel> digitals;  // 16 per word, least significant bit first
  double nominal_frequency_hz = 50;
  std::uint16_t change_count = 0;

  [[nodiscard]] bool has_format(FormatFlag flag) const { return (format & flag) != 0; }
  bool operator==(const PmuConfiguration&) const = default;
};

inline constexpr std::size_t kBitsPerDigitalWord = 16;

// Names are valid UTF-8 without padding.
struct Configuration {
  std::uint32_t time_base = 1'000'000;  // positive
  std::vector<PmuConfiguration> pmus;
  std::int16_t data_rate = 0;  // frames per second, or seconds per frame if negative

  bool operator==(const Configuration&) const = default;
};

// Returns the body of a CFG-2 frame. Throws InputError if a name exceeds 16 bytes.
std::string encode_configuration(const Configuration& configuration);

// Decodes one stream's configurations, joining the fragments of a CFG-3.
class ConfigurationDecoder {
 public:
  // Returns the configuration that `frame` completes, if any. Ignores frames of other types. Throws InputError.
  std::optional<Configuration> add_frame(const Frame& frame);

 private:
  std::string fragments_;
  std::uint16_t fragment_count_ = 0;
};

}  // namespace gridse::telemetry::c37118
