#include "ingest/mqtt/payload.h"

#include <cmath>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "grid/json/document.h"

namespace gridse::ingest::mqtt {
namespace {

constexpr std::size_t kKeySizeLimit = 256;
// The years 2001 and 2286. A time in seconds or in microseconds is outside this range.
constexpr double kMinTimeMs = 1e12;
constexpr double kMaxTimeMs = 1e13;

std::optional<double> convert_value(grid::JsonValue value) {
  if (const auto number = grid::get_as<double>(value)) return number;
  if (const auto flag = grid::get_as<bool>(value)) return *flag ? 1 : 0;
  const auto number = parse_number<double>(grid::get_as<std::string_view>(value).value_or(""));
  return number && std::isfinite(*number) ? number : std::nullopt;
}

// JsonDocument limits the depth of the recursion.
void append_samples(std::string key, grid::JsonValue value, std::vector<Sample>& samples) {
  if (key.size() > kKeySizeLimit) throw InputError("a key has {} bytes; the limit is {}", key.size(), kKeySizeLimit);
  const auto join_key = [&key](std::string_view name) {
    return key.empty() ? std::string(name) : fmt::format("{}.{}", key, name);
  };
  if (const auto object = grid::get_as<grid::JsonObject>(value)) {
    for (const auto [name, member] : *object) append_samples(join_key(name), member, samples);
  } else if (const auto array = grid::get_as<grid::JsonArray>(value)) {
    for (int index = 0; const grid::JsonValue element : *array) {
      append_samples(join_key(std::to_string(index++)), element, samples);
    }
  } else if (key != kTimeKey) {
    samples.push_back({std::move(key), convert_value(value)});
  }
}

}  // namespace

Message decode_payload(std::string_view payload) {
  const grid::JsonDocument document(payload);
  Message message;
  if (const std::optional<grid::JsonValue> time = grid::find_member(document.get_root(), kTimeKey)) {
    const std::optional<double> time_ms = convert_value(*time);
    if (!time_ms || *time_ms < kMinTimeMs || *time_ms > kMaxTimeMs) {
      throw InputError("{}: {}", kTimeKey, grid::describe_mismatch("Unix time in milliseconds", *time));
    }
    message.time_ms = std::llround(*time_ms);
  }
  append_samples("", document.get_root(), message.samples);
  return message;
}

}  // namespace gridse::ingest::mqtt
