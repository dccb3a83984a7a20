#include "telemetry/c37118/configuration.h"

#include <cmath>

#include "telemetry/c37118/bytes.h"
#include "telemetry/text.h"

namespace gridse::telemetry::c37118 {
namespace {

constexpr std::size_t kNameSize = 16;
constexpr std::size_t kGlobalIdSize = 16;
constexpr std::size_t kUnitSize = 4;
constexpr std::size_t kLocationAndFilterSize = 21;
constexpr double kPhasorUnit = 1e-5;
constexpr std::uint8_t kCurrentTypeBit = 8;
constexpr std::uint16_t kLastFragmentIndex = 0xFFFF;
constexpr std::size_t kConfigurationSizeLimit = 4'000'000;

std::string read_name(ByteReader& reader, bool is_configuration_3) {
  const std::string_view bytes = reader.read_bytes(is_configuration_3 ? reader.read_number<std::uint8_t>() : kNameSize);
  return remove_invalid_utf8(trim_text(bytes.substr(0, bytes.find('\0'))));
}

void read_configuration_2_units(ByteReader& reader, PmuConfiguration& pmu) {
  for (PhasorChannel& phasor : pmu.phasors) {
    const auto unit = reader.read_number<std::uint32_t>();
    phasor.is_current = unit > kLow24Bits;
    phasor.scale = pmu.has_format(kFloatPhasors) ? 1 : (unit & kLow24Bits) * kPhasorUnit;
  }
  reader.read_bytes(kUnitSize * pmu.analogs.size());
}

// A NaN would make the configuration unequal to itself.
double read_finite_float(ByteReader& reader, std::string_view field) {
  const auto value = reader.read_number<float>();
  if (!std::isfinite(value)) throw InputError("{}: expected a finite number, got {}", field, value);
  return value;
}

// A scale of 0 would turn every value into 0, so it means that the device left the field of a scaled float unset.
double read_scale(ByteReader& reader, std::string_view field, bool is_float) {
  const double scale = read_finite_float(reader, field);
  return scale == 0 && is_float ? 1 : scale;
}

void read_configuration_3_units(ByteReader& reader, PmuConfiguration& pmu) {
  for (PhasorChannel& phasor : pmu.phasors) {
    phasor.is_current = (reader.read_number<std::uint32_t>() >> 8 & kCurrentTypeBit) != 0;
    phasor.scale = read_scale(reader, "PHSCALE", pmu.has_format(kFloatPhasors));
    phasor.angle_offset = read_finite_float(reader, "PHSCALE");
  }
  for (AnalogChannel& analog : pmu.analogs) {
    analog.scale = read_scale(reader, "ANSCALE", pmu.has_format(kFloatAnalogs));
    analog.offset = read_finite_float(reader, "ANSCALE");
  }
}

PmuConfiguration read_pmu(ByteReader& reader, bool is_configuration_3) {
  PmuConfiguration pmu{read_name(reader, is_configuration_3), reader.read_number<std::uint16_t>()};
  if (is_configuration_3) reader.read_bytes(kGlobalIdSize);
  pmu.format = reader.read_number<std::uint16_t>();
  const std::size_t phasor_count = reader.read_number<std::uint16_t>();
  const std::size_t analog_count = reader.read_number<std::uint16_t>();
  const std::size_t word_count = reader.read_number<std::uint16_t>();
  while (pmu.phasors.size() < phasor_count) pmu.phasors.push_back({read_name(reader, is_configuration_3)});
  while (pmu.analogs.size() < analog_count) pmu.analogs.push_back({read_name(reader, is_configuration_3)});
  while (pmu.digitals.size() < word_count * kBitsPerDigitalWord) {
    pmu.digitals.push_back({read_name(reader, is_configuration_3)});
  }
  is_configuration_3 ? read_configuration_3_units(reader, pmu) : read_configuration_2_units(reader, pmu);
  for (std::size_t word = 0; word < word_count; ++word) {
    const auto masks = reader.read_number<std::uint32_t>();
    for (std::size_t bit = 0; bit < kBitsPerDigitalWord; ++bit) {
      pmu.digitals[word * kBitsPerDigitalWord + bit].is_valid = (masks >> bit & 1) != 0;
    }
  }
  if (is_configuration_3) reader.read_bytes(kLocationAndFilterSize);
  pmu.nominal_frequency_hz = (reader.read_number<std::uint16_t>() & 1) != 0 ? 50 : 60;
  pmu.change_count = reader.read_number<std::uint16_t>();
  return pmu;
}

Configuration decode_configuration(std::string_view body, bool is_configuration_3) {
  ByteReader reader(body);
  Configuration configuration{.time_base = reader.read_number<std::uint32_t>() & kLow24Bits};
  if (configuration.time_base == 0) throw InputError("TIME_BASE: expected a positive number, got 0");
  for (auto pmu_count = reader.read_number<std::uint16_t>(); pmu_count > 0; --pmu_count) {
    configuration.pmus.push_back(read_pmu(reader, is_configuration_3));
  }
  configuration.data_rate = reader.read_number<std::int16_t>();
  if (!reader.get_remainder().empty()) {
    throw InputError("the configuration has {} bytes after DATA_RATE", reader.get_remainder().size());
  }
  return configuration;
}

void append_name(std::string& body, const std::string& name) {
  if (name.size() > kNameSize) throw InputError("the name {:?} exceeds the {} bytes of CFG-2", name, kNameSize);
  body.append(name).append(kNameSize - name.size(), ' ');
}

void append_pmu(std::string& body, const PmuConfiguration& pmu) {
  const std::size_t word_count = pmu.digitals.size() / kBitsPerDigitalWord;
  append_name(body, pmu.station);
  append_number<std::uint16_t>(body, pmu.id);
  append_number<std::uint16_t>(body, pmu.format);
  for (const std::size_t count : {pmu.phasors.size(), pmu.analogs.size(), word_count}) {
    append_number<std::uint16_t>(body, count);
  }
  for (const PhasorChannel& phasor : pmu.phasors) append_name(body, phasor.name);
  for (const AnalogChannel& analog : pmu.analogs) append_name(body, analog.name);
  for (const DigitalChannel& digital : pmu.digitals) append_name(body, digital.name);
  for (const PhasorChannel& phasor : pmu.phasors) {
    append_number<std::uint32_t>(body, (phasor.is_current ? 1 << 24 : 0) | std::lround(phasor.scale / kPhasorUnit));
  }
  body.append(kUnitSize * pmu.analogs.size(), '\0');
  for (std::size_t word = 0; word < word_count; ++word) {
    std::uint32_t masks = 0;
    for (std::size_t bit = 0; bit < kBitsPerDigitalWord; ++bit) {
      if (pmu.digitals[word * kBitsPerDigitalWord + bit].is_valid) masks |= 1U << bit;
    }
    append_number<std::uint32_t>(body, masks);
  }
  append_number<std::uint16_t>(body, pmu.nominal_frequency_hz == 50 ? 1 : 0);
  append_number<std::uint16_t>(body, pmu.change_count);
}

}  // namespace

std::string encode_configuration(const Configuration& configuration) {
  std::string body;
  append_number<std::uint32_t>(body, configuration.time_base);
  append_number<std::uint16_t>(body, configuration.pmus.size());
  for (const PmuConfiguration& pmu : configuration.pmus) append_pmu(body, pmu);
  append_number<std::int16_t>(body, configuration.data_rate);
  return body;
}

std::optional<Configuration> ConfigurationDecoder::add_frame(const Frame& frame) {
  if (frame.type == FrameType::kConfiguration2) return decode_configuration(frame.body, /*is_configuration_3=*/false);
  if (frame.type != FrameType::kConfiguration3) return std::nullopt;

  // CONT_IDX is 0 for a whole configuration. Fragments count from 1, and the last one has kLastFragmentIndex.
  ByteReader reader(frame.body);
  const auto index = reader.read_number<std::uint16_t>();
  const std::uint16_t previous_count = std::exchange(fragment_count_, 0);
  if (index <= 1) {
    fragments_.clear();
  } else if (previous_count == 0 || (index != previous_count + 1 && index != kLastFragmentIndex)) {
    throw InputError("CONT_IDX: expected {}, got {}", previous_count + 1, index);
  }
  fragments_ += reader.get_remainder();
  if (fragments_.size() > kConfigurationSizeLimit) {
    throw InputError("the CFG-3 fragments exceed {} bytes", kConfigurationSizeLimit);
  }
  if (index == 0 || index == kLastFragmentIndex) return decode_configuration(fragments_, /*is_configuration_3=*/true);
  fragment_count_ = index;
  return std::nullopt;
}

}  // namespace gridse::telemetry::c37118
