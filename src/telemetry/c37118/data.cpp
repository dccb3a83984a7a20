#include "telemetry/c37118/data.h"

#include <cmath>

#include "telemetry/c37118/bytes.h"

namespace gridse::telemetry::c37118 {
namespace {

// An absent field enters the formulas as NaN, so that every value that depends on it comes out as absent.
constexpr double kAbsent = std::numeric_limits<double>::quiet_NaN();
constexpr double kAngleStep = 1e-4;
constexpr double kFrequencyStep = 1e-3;
constexpr double kFrequencyChangeStep = 1e-2;

std::optional<double> keep_finite(double value) { return std::isfinite(value) ? std::optional(value) : std::nullopt; }

double read_value(ByteReader& reader, bool is_float) {
  if (is_float) return reader.read_number<float>();
  const auto integer = reader.read_number<std::int16_t>();
  return integer == std::numeric_limits<std::int16_t>::min() ? kAbsent : integer;
}

double apply_scale(double value, double scale) { return scale == 0 ? kAbsent : value * scale; }

std::optional<Phasor> read_phasor(ByteReader& reader, const PmuConfiguration& pmu, const PhasorChannel& channel) {
  const bool is_float = pmu.has_format(kFloatPhasors);
  Phasor phasor;
  if (pmu.has_format(kPolar)) {
    phasor.magnitude = is_float ? double{reader.read_number<float>()} : reader.read_number<std::uint16_t>();
    phasor.angle = read_value(reader, is_float) * (is_float ? 1 : kAngleStep);
  } else {
    const double real = read_value(reader, is_float);
    const double imaginary = read_value(reader, is_float);
    phasor = {std::hypot(real, imaginary), std::atan2(imaginary, real)};
  }
  phasor = {apply_scale(phasor.magnitude, channel.scale), phasor.angle - channel.angle_offset};
  return std::isfinite(phasor.magnitude + phasor.angle) ? std::optional(phasor) : std::nullopt;
}

PmuData read_block(ByteReader& reader, const PmuConfiguration& pmu) {
  PmuData block{.status = reader.read_number<std::uint16_t>()};
  for (const PhasorChannel& channel : pmu.phasors) block.phasors.push_back(read_phasor(reader, pmu, channel));
  const bool is_float = pmu.has_format(kFloatFrequency);
  const double frequency = read_value(reader, is_float);
  block.frequency_hz = keep_finite(is_float ? frequency : frequency * kFrequencyStep + pmu.nominal_frequency_hz);
  block.frequency_change_hz_per_s = keep_finite(read_value(reader, is_float) * (is_float ? 1 : kFrequencyChangeStep));
  for (const AnalogChannel& channel : pmu.analogs) {
    block.analogs.push_back(
        keep_finite(apply_scale(read_value(reader, pmu.has_format(kFloatAnalogs)), channel.scale) + channel.offset));
  }
  block.digital_words.resize(pmu.digitals.size() / kBitsPerDigitalWord);
  for (std::uint16_t& word : block.digital_words) word = reader.read_number<std::uint16_t>();
  return block;
}

}  // namespace

std::vector<PmuData> decode_data(const Configuration& configuration, std::string_view body) {
  ByteReader reader(body);
  std::vector<PmuData> blocks;
  blocks.reserve(configuration.pmus.size());
  for (const PmuConfiguration& pmu : configuration.pmus) blocks.push_back(read_block(reader, pmu));
  if (!reader.get_remainder().empty()) {
    throw InputError("the data frame has {} more bytes than its configuration implies", reader.get_remainder().size());
  }
  return blocks;
}

std::int64_t decode_time_us(const Configuration& configuration, const Frame& frame) {
  constexpr std::int64_t kMicrosecondsPerSecond = 1'000'000;
  const std::int64_t time_base = configuration.time_base;
  if (frame.fraction >= time_base) {
    throw InputError("FRACSEC: expected less than the TIME_BASE {}, got {}", time_base, frame.fraction);
  }
  return frame.second * kMicrosecondsPerSecond + (frame.fraction * kMicrosecondsPerSecond + time_base / 2) / time_base;
}

std::string encode_data(const std::vector<PmuData>& blocks) {
  std::string body;
  for (const PmuData& block : blocks) {
    append_number<std::uint16_t>(body, block.status);
    for (const std::optional<Phasor>& phasor : block.phasors) {
      append_number<float>(body, phasor ? phasor->magnitude : kAbsent);
      append_number<float>(body, phasor ? phasor->angle : kAbsent);
    }
    append_number<float>(body, block.frequency_hz.value_or(kAbsent));
    append_number<float>(body, block.frequency_change_hz_per_s.value_or(kAbsent));
    for (const std::optional<double>& analog : block.analogs) append_number<float>(body, analog.value_or(kAbsent));
    for (const std::uint16_t word : block.digital_words) append_number<std::uint16_t>(body, word);
  }
  return body;
}

}  // namespace gridse::telemetry::c37118
