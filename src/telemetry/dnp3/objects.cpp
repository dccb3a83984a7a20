#include "telemetry/dnp3/objects.h"

#include <fmt/format.h>

#include "telemetry/byte_order.h"

namespace gridse::telemetry::dnp3 {
namespace {

enum class Number : std::uint8_t { kBit, kDoubleBit, kInt32, kInt16, kFloat, kDouble };
enum class Time : std::uint8_t { kNone, kAbsolute, kRelative };

struct InputLayout {
  std::uint8_t group = 0;
  std::uint8_t variation = 0;
  Number number = Number::kBit;
  bool has_flags = true;  // without them, bits are packed
  Time time = Time::kNone;
};

using enum Number;
using enum Time;
constexpr auto kInputLayouts = std::to_array<InputLayout>({
    {1, 1, kBit, false},
    {1, 2, kBit},
    {2, 1, kBit},
    {2, 2, kBit, true, kAbsolute},
    {2, 3, kBit, true, kRelative},
    {3, 1, kDoubleBit, false},
    {3, 2, kDoubleBit},
    {4, 1, kDoubleBit},
    {4, 2, kDoubleBit, true, kAbsolute},
    {4, 3, kDoubleBit, true, kRelative},
    {30, 1, kInt32},
    {30, 2, kInt16},
    {30, 3, kInt32, false},
    {30, 4, kInt16, false},
    {30, 5, kFloat},
    {30, 6, kDouble},
    {32, 1, kInt32},
    {32, 2, kInt16},
    {32, 3, kInt32, true, kAbsolute},
    {32, 4, kInt16, true, kAbsolute},
    {32, 5, kFloat},
    {32, 6, kDouble},
    {32, 7, kFloat, true, kAbsolute},
    {32, 8, kDouble, true, kAbsolute},
});

constexpr std::array kStaticGroups = {1, 3, 30};
constexpr std::uint8_t kCommonTimeGroup = 51;
constexpr std::uint8_t kSynchronizedVariation = 1;
constexpr std::size_t kTimeSize = 6;

constexpr std::uint8_t kOnline = 0x01;
// Restart, communication lost, forced remotely or locally, and the chatter filter or over range.
constexpr std::uint8_t kBadFlags = 0x3E;
constexpr std::uint8_t kReferenceError = 0x40;  // of an analog input

struct ObjectHeader {
  std::uint8_t group = 0;
  std::uint8_t variation = 0;
  std::size_t prefix_size = 0;  // of the index before each object
  std::uint32_t first_index = 0;
  std::uint64_t count = 0;
  bool has_indices = true;
};

ObjectHeader read_header(LittleEndianReader& reader) {
  constexpr std::array<std::size_t, 4> kFieldSizes = {0, 1, 2, 4};
  ObjectHeader header{reader.read_number<std::uint8_t>(), reader.read_number<std::uint8_t>()};
  const auto qualifier = reader.read_number<std::uint8_t>();
  const std::size_t prefix_code = qualifier >> 4;
  const std::size_t range_code = qualifier & 0x0F;
  if (range_code <= 2 && prefix_code == 0) {
    header.first_index = reader.read_number<std::uint32_t>(kFieldSizes.at(range_code + 1));
    const auto last_index = reader.read_number<std::uint32_t>(kFieldSizes.at(range_code + 1));
    if (last_index < header.first_index) throw InputError("a range runs from {} to {}", header.first_index, last_index);
    header.count = std::uint64_t{last_index} - header.first_index + 1;
  } else if (range_code >= 7 && range_code <= 9 && prefix_code < kFieldSizes.size()) {
    header.prefix_size = kFieldSizes.at(prefix_code);
    header.count = reader.read_number<std::uint32_t>(kFieldSizes.at(range_code - 6));
    header.has_indices = prefix_code != 0;
  } else {
    throw InputError("object g{}v{} has the unsupported qualifier {:#04x}", header.group, header.variation, qualifier);
  }
  return header;
}

// Returns the number of bytes of the header's objects, which are no inputs.
std::size_t get_skipped_size(const ObjectHeader& header) {
  constexpr std::array kStringGroups = {110, 111, 112, 113};
  constexpr std::array kPackedGroups = {10, 80};
  static const std::map<int, std::vector<std::size_t>> sizes{
      // By group, from variation 1.
      {10, {0, 1}},                                  // binary outputs
      {11, {1, 7}},                                  // their events
      {13, {1, 7}},                                  // their commands' events
      {20, {5, 3, 5, 3, 4, 2, 4, 2}},                // counters
      {21, {5, 3, 5, 3, 11, 9, 11, 9, 4, 2, 4, 2}},  // frozen counters
      {22, {5, 3, 5, 3, 11, 9, 11, 9}},              // counters' events
      {23, {5, 3, 5, 3, 11, 9, 11, 9}},              // frozen counters' events
      {31, {5, 3, 11, 9, 4, 2, 5, 9}},               // frozen analog inputs
      {33, {5, 3, 11, 9, 5, 9, 11, 15}},             // their events
      {34, {2, 4, 4}},                               // deadbands
      {40, {5, 3, 5, 9}},                            // analog outputs
      {42, {5, 3, 11, 9, 5, 9, 11, 15}},             // their events
      {43, {5, 3, 11, 9, 5, 9, 11, 15}},             // their commands' events
      {50, {6, 10, 6, 11}},                          // times
      {52, {2, 2}},                                  // delays
      {101, {2, 4, 8}},                              // BCD integers
      {102, {1}},                                    // bytes
      {121, {7}},                                    // security statistics
      {122, {7, 13}}};                               // their events
  if (std::ranges::count(kPackedGroups, header.group) > 0 && header.variation == 1) return (header.count + 7) / 8;
  if (std::ranges::count(kStringGroups, header.group) > 0)
    return header.count * (header.prefix_size + header.variation);
  const auto entry = sizes.find(header.group);
  if (entry == sizes.end() || header.variation == 0 || header.variation > entry->second.size()) {
    throw InputError("object g{}v{} is not supported; remove it from the outstation's classes", header.group,
                     header.variation);
  }
  return header.count * (header.prefix_size + entry->second[header.variation - 1]);
}

outstation::Value make_value(const InputLayout& layout, std::uint64_t index) {
  constexpr std::array kKinds = {SampleKind::kScalar, SampleKind::kSinglePoint, SampleKind::kDoublePoint};
  const std::size_t type = layout.number <= kDoubleBit ? static_cast<std::size_t>(layout.number) + 1 : 0;
  return {.address = fmt::format("{}/{}", kPointTypeNames.at(type), index),
          .kind = kKinds.at(type),
          .is_polled = std::ranges::count(kStaticGroups, layout.group) > 0};
}

std::optional<double> read_input(LittleEndianReader& reader, const InputLayout& layout) {
  const std::uint8_t flags = layout.has_flags ? reader.read_number<std::uint8_t>() : kOnline;
  const double number = [&]() -> double {
    switch (layout.number) {
      case kBit:
        return flags >> 7;
      case kDoubleBit:
        return flags >> 6;
      case kInt32:
        return reader.read_number<std::int32_t>();
      case kInt16:
        return reader.read_number<std::int16_t>();
      case kFloat:
        return reader.read_number<float>();
      default:
        return reader.read_number<double>();
    }
  }();
  const int checked_flags = kOnline | kBadFlags | (layout.number > kDoubleBit ? kReferenceError : 0);
  return (flags & checked_flags) == kOnline ? std::optional(number) : std::nullopt;
}

void read_packed_bits(LittleEndianReader& reader, const ObjectHeader& header, const InputLayout& layout,
                      std::vector<outstation::Value>& values) {
  if (header.prefix_size != 0) throw InputError("the packed object g{}v1 has index prefixes", header.group);
  const std::size_t width = layout.number == kBit ? 1 : 2;
  const std::string_view bytes = reader.read_bytes((header.count * width + 7) / 8);
  for (std::size_t offset = 0; offset < header.count; ++offset) {
    const unsigned byte = static_cast<std::uint8_t>(bytes[offset * width / 8]);
    values.emplace_back(make_value(layout, header.first_index + offset)).number =
        (byte >> (offset * width % 8)) & ((1U << width) - 1);
  }
}

void read_inputs(LittleEndianReader& reader, const ObjectHeader& header, const InputLayout& layout,
                 std::int64_t common_time_ms, std::vector<outstation::Value>& values) {
  for (std::size_t offset = 0; offset < header.count; ++offset) {
    const std::uint64_t index =
        header.prefix_size == 0 ? header.first_index + offset : reader.read_number<std::uint32_t>(header.prefix_size);
    outstation::Value& value = values.emplace_back(make_value(layout, index));
    value.number = read_input(reader, layout);
    if (layout.time == kAbsolute) value.time_tag_ms = reader.read_number<std::uint64_t>(kTimeSize);
    if (layout.time != kRelative) continue;
    const auto delay_ms = reader.read_number<std::uint16_t>();
    if (common_time_ms != 0) value.time_tag_ms = common_time_ms + delay_ms;
  }
}

}  // namespace

std::vector<outstation::Value> decode_objects(std::string_view objects) {
  std::vector<outstation::Value> values;
  std::int64_t common_time_ms = 0;  // 0 if the clock is not synchronized
  for (LittleEndianReader reader(objects); !reader.get_remainder().empty();) {
    const ObjectHeader header = read_header(reader);
    const auto* layout = std::ranges::find_if(kInputLayouts, [&header](const InputLayout& candidate) {
      return candidate.group == header.group && candidate.variation == header.variation;
    });
    if (header.group == kCommonTimeGroup && header.count == 1 && header.prefix_size == 0) {
      common_time_ms = reader.read_number<std::uint64_t>(kTimeSize);
      if (header.variation != kSynchronizedVariation) common_time_ms = 0;
    } else if (layout == kInputLayouts.end()) {
      reader.read_bytes(get_skipped_size(header));
    } else if (!header.has_indices) {
      throw InputError("object g{}v{} has no indices", header.group, header.variation);
    } else if (layout->number <= kDoubleBit && !layout->has_flags) {
      read_packed_bits(reader, header, *layout, values);
    } else {
      read_inputs(reader, header, *layout, common_time_ms, values);
    }
  }
  return values;
}

}  // namespace gridse::telemetry::dnp3
