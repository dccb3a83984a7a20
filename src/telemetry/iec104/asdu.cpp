#include "telemetry/iec104/asdu.h"

#include <fmt/format.h>

#include "telemetry/byte_order.h"

namespace gridse::telemetry::iec104 {
namespace {

enum class Element : std::uint8_t { kSingle, kDouble, kStep, kNormalized, kBareNormalized, kScaled, kFloat };

struct TypeLayout {
  std::uint8_t type = 0;
  Element element = Element::kSingle;
  std::size_t time_size = 0;
};

constexpr std::size_t kShortTimeSize = 3;  // CP24Time2a, which lacks the hour and is ignored
constexpr std::size_t kFullTimeSize = 7;   // CP56Time2a
constexpr std::size_t kObjectAddressSize = 3;

using enum Element;
constexpr auto kLayouts = std::to_array<TypeLayout>({
    {1, kSingle},
    {2, kSingle, kShortTimeSize},
    {3, kDouble},
    {4, kDouble, kShortTimeSize},
    {5, kStep},
    {6, kStep, kShortTimeSize},
    {9, kNormalized},
    {10, kNormalized, kShortTimeSize},
    {11, kScaled},
    {12, kScaled, kShortTimeSize},
    {13, kFloat},
    {14, kFloat, kShortTimeSize},
    {21, kBareNormalized},
    {30, kSingle, kFullTimeSize},
    {31, kDouble, kFullTimeSize},
    {32, kStep, kFullTimeSize},
    {34, kNormalized, kFullTimeSize},
    {35, kScaled, kFullTimeSize},
    {36, kFloat, kFullTimeSize},
});

constexpr std::uint8_t kBadQuality = 0xF0;  // invalid, not topical, substituted, blocked
constexpr std::uint8_t kOverflow = 0x01;
constexpr std::uint8_t kHighBit = 0x80;
constexpr double kNormalizedUnit = 32'768;

void read_element(LittleEndianReader& reader, Element element, outstation::Value& value) {
  bool is_bad = false;
  if (element == kSingle || element == kDouble) {
    const auto byte = reader.read_number<std::uint8_t>();
    value.kind = element == kSingle ? SampleKind::kSinglePoint : SampleKind::kDoublePoint;
    value.number = byte & (element == kSingle ? 1 : 3);
    is_bad = (byte & kBadQuality) != 0;
  } else {
    if (element == kStep) {
      const auto byte = reader.read_number<std::uint8_t>();
      value.kind = SampleKind::kStepPosition;
      value.number = (byte & 0x3F) - (byte & 0x40);
      is_bad = (byte & kHighBit) != 0;  // in transit
    } else if (element == kFloat) {
      value.number = reader.read_number<float>();
    } else {
      value.number = reader.read_number<std::int16_t>() / (element == kScaled ? 1 : kNormalizedUnit);
    }
    if (element != kBareNormalized) is_bad |= (reader.read_number<std::uint8_t>() & (kBadQuality | kOverflow)) != 0;
  }
  if (is_bad) value.number.reset();
}

// Returns nothing for a time that is marked as invalid, or is no time.
std::optional<std::int64_t> decode_time_tag(std::string_view bytes) {
  using namespace std::chrono;  // NOLINT(google-build-using-namespace)
  LittleEndianReader reader(bytes);
  const auto read_field = [&reader](unsigned mask) { return reader.read_number<std::uint8_t>() & mask; };
  const milliseconds time_in_minute(reader.read_number<std::uint16_t>());
  const minutes minute(read_field(kHighBit | 0x3F));  // with the invalid bit
  const hours hour(read_field(0x1F));
  const day day_of_month(read_field(0x1F));
  const month month_of_year(read_field(0x0F));
  const year_month_day date{year(2000 + static_cast<int>(read_field(0x7F))), month_of_year, day_of_month};
  if (!date.ok() || hour >= days(1) || minute >= hours(1) || time_in_minute >= minutes(1)) return std::nullopt;
  return (sys_days(date) + hour + minute + time_in_minute).time_since_epoch().count();
}

}  // namespace

Asdu decode_asdu(std::string_view bytes) {
  LittleEndianReader reader(bytes);
  const auto type = reader.read_number<std::uint8_t>();
  const auto structure = reader.read_number<std::uint8_t>();
  const auto cause = reader.read_number<std::uint8_t>();
  reader.read_bytes(1);  // the originator
  const auto common_address = reader.read_number<std::uint16_t>();
  return {.type = type,
          .object_count = static_cast<std::uint8_t>(structure & 0x7F),
          .is_sequence = (structure & kHighBit) != 0,
          .cause = static_cast<std::uint8_t>(cause & 0x3F),
          .is_negative = (cause & 0x40) != 0,
          .is_test = (cause & kHighBit) != 0,
          .common_address = common_address,
          .objects = reader.get_remainder()};
}

std::optional<std::vector<outstation::Value>> decode_values(const Asdu& asdu) {
  const auto* layout = std::ranges::find(kLayouts, asdu.type, &TypeLayout::type);
  if (layout == kLayouts.end()) return std::nullopt;
  LittleEndianReader reader(asdu.objects);
  std::vector<outstation::Value> values(asdu.object_count);
  std::optional<std::uint32_t> address;
  for (outstation::Value& value : values) {
    address = asdu.is_sequence && address ? *address + 1 : reader.read_number<std::uint32_t>(kObjectAddressSize);
    value.address = fmt::format("{}/{}", asdu.common_address, *address);
    value.is_polled = asdu.cause == kInterrogated;
    read_element(reader, layout->element, value);
    if (asdu.is_test) value.number.reset();
    const std::string_view time = reader.read_bytes(layout->time_size);
    if (time.size() == kFullTimeSize) value.time_tag_ms = decode_time_tag(time);
  }
  if (!reader.get_remainder().empty()) {
    throw InputError("an ASDU of type {} has {} bytes after its {} objects", asdu.type, reader.get_remainder().size(),
                     asdu.object_count);
  }
  return values;
}

std::string encode_interrogation(std::uint16_t common_address) {
  const std::uint8_t object_count = 1;
  const std::uint8_t originator = 0;
  return encode_little_endian(kInterrogationType, object_count, kActivation, originator, common_address) +
         std::string(kObjectAddressSize, '\0') + encode_little_endian(kInterrogated);
}

}  // namespace gridse::telemetry::iec104
