#include "grid/binary_frame.h"

#include <bit>
#include <cstring>

#include "common/input_error.h"
#include "grid/attributes.h"

namespace gridse::grid {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::uint32_t kVersion = 1;
constexpr std::uint32_t kLabelledVersion = 0x10001;
constexpr int kOriginShift = 16;
constexpr int kOriginWidth = 2;
constexpr std::uint32_t kOriginMask = 3;
constexpr auto kLastOrigin = static_cast<std::uint32_t>(Origin::kPseudo);
constexpr auto kFirstSensorComponent = static_cast<std::uint32_t>(Component::kSymVoltageSensor);
constexpr auto kLastSensorType = static_cast<std::uint32_t>(Component::kAsymCurrentSensor) - kFirstSensorComponent;

struct Block {
  Component component = Component::kSymVoltageSensor;
  std::size_t row_count = 0;
  std::string_view ids;
  std::array<std::string_view, kSensorColumnCount> columns;  // empty if absent
  Origin origin = Origin::kMeasured;
  ValueLabels labels;
};

std::uint32_t encode_labels(const ValueLabels& labels) {
  std::uint32_t bits = 0;
  int shift = 0;
  for (const auto& origins : labels.origins) {
    for (const Origin origin : origins) {
      bits |= (kLastOrigin - static_cast<std::uint32_t>(origin)) << std::exchange(shift, shift + kOriginWidth);
    }
  }
  return bits | (static_cast<std::uint32_t>(labels.has_deadband) << shift);
}

ValueLabels decode_labels(std::uint32_t bits) {
  ValueLabels labels;
  for (auto& origins : labels.origins) {
    for (Origin& origin : origins) {
      const std::uint32_t distance = std::exchange(bits, bits >> kOriginWidth) & kOriginMask;
      if (distance > kLastOrigin) {
        throw InputError("binary frame: a value's origin: expected 0 to {}, got {}", kLastOrigin, distance);
      }
      origin = static_cast<Origin>(kLastOrigin - distance);
    }
  }
  labels.has_deadband = bits != 0;
  return labels;
}

template <typename Number>
Number load_number(std::string_view bytes, std::size_t index) {
  Number number{};
  std::memcpy(&number, &bytes[index * sizeof(Number)], sizeof(Number));
  return number;
}

template <typename Number>
void append_numbers(std::string& body, const std::vector<Number>& numbers) {
  body.append(reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(Number));
}

std::string_view take_bytes(std::string_view& body, std::size_t count, std::string_view field) {
  if (count > body.size()) {
    throw InputError("binary frame is truncated: {} needs {} bytes, got {}", field, count, body.size());
  }
  return std::exchange(body, body.substr(count)).substr(0, count);
}

std::uint32_t take_uint32(std::string_view& body, std::string_view field) {
  return load_number<std::uint32_t>(take_bytes(body, sizeof(std::uint32_t), field), 0);
}

Block take_block(std::string_view& body, bool has_labels) {
  const std::uint32_t type_and_origin = take_uint32(body, "sensor_type");
  const auto sensor_type = static_cast<std::uint16_t>(type_and_origin);
  const std::uint32_t origin = (type_and_origin >> kOriginShift) & (has_labels ? kOriginMask : ~0U);
  if (origin >= kOriginNames.size()) {
    throw InputError("binary frame: origin: expected 0 to {}, got {}", kOriginNames.size() - 1, origin);
  }
  if (sensor_type > kLastSensorType) {
    throw InputError("binary frame: sensor_type: expected 0 to {}, got {}", kLastSensorType, sensor_type);
  }
  Block block{static_cast<Component>(kFirstSensorComponent + sensor_type), take_uint32(body, "row_count")};
  block.origin = static_cast<Origin>(origin);
  if (has_labels) {
    block.labels = decode_labels(type_and_origin >> (kOriginShift + kOriginWidth));
  }
  const std::uint32_t column_mask = take_uint32(body, "column_mask");
  block.ids = take_bytes(body, block.row_count * sizeof(Id), "id");
  for (std::uint32_t bits = column_mask; bits != 0; bits &= bits - 1) {
    const auto column = static_cast<std::size_t>(std::countr_zero(bits));
    if (column >= kSensorColumnCount || get_column_name(block.component, column).empty()) {
      throw InputError("binary frame: column_mask: {} has no column at bit {}", get_component_name(block.component),
                       column);
    }
    const std::size_t value_count = block.row_count * get_column_width(block.component, column);
    block.columns[column] = take_bytes(body, value_count * sizeof(double), get_column_name(block.component, column));
  }
  return block;
}

// Overwrites the ID and the block's columns in `update`.
void read_row(const Block& block, std::size_t row, SensorUpdate& update, ViolationList& violations) {
  update.id = load_number<Id>(block.ids, row);
  for (std::size_t column = 0; column < kSensorColumnCount; ++column) {
    const std::size_t width = block.columns[column].empty() ? 0 : get_column_width(block.component, column);
    const Domain& domain = get_column_domain(column);
    for (std::size_t phase = 0; phase < width; ++phase) {
      const auto value = load_number<double>(block.columns[column], row * width + phase);
      get_column(update.phases[phase], column) = domain.contains(value) ? std::optional(value) : std::nullopt;
      if (!domain.contains(value) && !std::isnan(value)) {
        violations.add(block.component, update.id, get_column_name(block.component, column),
                       fmt::format("expected {}, got {}", domain.description, value));
      }
    }
  }
}

double load_value(std::string_view column, std::size_t row) {
  return column.empty() ? std::numeric_limits<double>::quiet_NaN() : load_number<double>(column, row);
}

void append_block(std::string& body, Component component, const std::vector<const SensorUpdate*>& rows) {
  std::uint32_t column_mask = 0;
  std::vector<Id> ids;
  std::array<std::vector<double>, kSensorColumnCount> columns;
  for (const SensorUpdate* row : rows) {
    ids.push_back(row->id);
    for (std::size_t column = 0; column < kSensorColumnCount; ++column) {
      for (std::size_t phase = 0; phase < get_column_width(component, column); ++phase) {
        const std::optional<double>& value = get_column(row->phases.at(phase), column);
        columns[column].push_back(value.value_or(std::numeric_limits<double>::quiet_NaN()));
        column_mask |= static_cast<std::uint32_t>(value.has_value()) << column;
      }
    }
  }
  const std::uint32_t sensor_type = static_cast<std::uint32_t>(component) - kFirstSensorComponent;
  const auto origin =
      static_cast<std::uint32_t>(rows.front()->origin) | (encode_labels(rows.front()->labels) << kOriginWidth);
  append_numbers<std::uint32_t>(
      body, {sensor_type | origin << kOriginShift, static_cast<std::uint32_t>(rows.size()), column_mask});
  append_numbers(body, ids);
  for (std::uint32_t bits = column_mask; bits != 0; bits &= bits - 1) {
    append_numbers(body, columns[static_cast<std::size_t>(std::countr_zero(bits))]);
  }
}

}  // namespace

void read_binary_frame(std::string_view body, ViolationList& violations,
                       const std::function<bool(const MeasuredRow&)>& consume_measured,
                       const std::function<void(const SensorUpdate&)>& consume) {
  take_bytes(body, kBinaryFrameMagic.size(), "magic");
  const std::uint32_t version = take_uint32(body, "version");
  if (version != kVersion && version != kLabelledVersion) {
    throw InputError("binary frame: version: expected {}, got {}", kVersion, version);
  }
  for (std::uint32_t block_count = take_uint32(body, "block_count"); block_count > 0; --block_count) {
    const Block block = take_block(body, version == kLabelledVersion);
    SensorUpdate update{.component = block.component, .origin = block.origin, .labels = block.labels};
    update.phases.resize(get_phase_count(block.component));
    const bool has_measured_rows =
        !is_asymmetric_sensor(block.component) && block.labels == ValueLabels() &&
        std::ranges::all_of(std::span(block.columns).subspan(kSigmaColumn), &std::string_view::empty);
    for (std::size_t row = 0; row < block.row_count; ++row) {
      const std::array values{load_value(block.columns[0], row), load_value(block.columns[1], row)};
      if (!has_measured_rows || std::isinf(values[0]) || std::isinf(values[1]) ||
          !consume_measured({load_number<Id>(block.ids, row), block.component, block.origin, values})) {
        read_row(block, row, update, violations);
        consume(update);
      }
    }
  }
  if (!body.empty()) {
    throw InputError("binary frame has {} bytes after its last block", body.size());
  }
}

std::string encode_binary_frame(std::span<const SensorUpdate> updates) {
  std::map<std::tuple<Component, Origin, ValueLabels>, std::vector<const SensorUpdate*>> blocks;
  for (const SensorUpdate& update : updates) {
    blocks[{update.component, update.origin, update.labels}].push_back(&update);
  }
  std::string body(kBinaryFrameMagic);
  const bool has_labels = std::ranges::any_of(
      blocks, [](const auto& block) { return std::get<ValueLabels>(block.first) != ValueLabels(); });
  append_numbers<std::uint32_t>(body,
                                {has_labels ? kLabelledVersion : kVersion, static_cast<std::uint32_t>(blocks.size())});
  for (const auto& [key, rows] : blocks) {
    append_block(body, std::get<Component>(key), rows);
  }
  return body;
}

}  // namespace gridse::grid
