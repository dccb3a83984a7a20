#include "ingest/mqtt/payload.h"

#include <cmath>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "grid/json/document.h"
#include "ingest/mqtt/timestamp.h"
#include "ingest/points/value_set.h"
#include "ingest/text.h"

namespace gridse::ingest::mqtt {
namespace {

constexpr std::size_t kKeySizeLimit = 256;

Sample convert_text(std::string_view padded_text) {
  const std::string_view text = trim_text(padded_text);
  if (const auto number = parse_number<double>(text.substr(text.starts_with('+') ? 1 : 0))) {
    return {.value = std::isfinite(*number) ? number : std::nullopt};
  }
  if (text == "null") return {};
  Sample sample{.text = std::string(text.substr(0, kKeySizeLimit))};
  if (text == "true" || text == "false") {
    sample.value = text == "true" ? 1 : 0;
    sample.kind = SampleKind::kBoolean;
  }
  return sample;
}

Sample convert_value(grid::JsonValue value) {
  if (const auto number = grid::get_as<double>(value)) return {.value = number};
  if (const auto flag = grid::get_as<bool>(value)) return convert_text(*flag ? "true" : "false");
  return convert_text(grid::get_as<std::string_view>(value).value_or(""));
}

// JsonDocument limits the depth of the recursion.
void append_samples(std::string key, grid::JsonValue value, std::vector<Sample>& samples) {
  if (key == kTimeKey) return;
  if (key.size() > kKeySizeLimit) throw InputError("a key has {} bytes; the limit is {}", key.size(), kKeySizeLimit);
  const auto join_key = [&key](std::string_view name) {
    return key.empty() ? std::string(name) : fmt::format("{}.{}", key, name);
  };
  const std::size_t previous_count = samples.size();
  if (const auto object = grid::get_as<grid::JsonObject>(value)) {
    for (const auto [name, member] : *object) append_samples(join_key(name), member, samples);
  } else if (const auto array = grid::get_as<grid::JsonArray>(value)) {
    for (int index = 0; const grid::JsonValue element : *array) {
      append_samples(join_key(std::to_string(index++)), element, samples);
    }
  } else {
    samples.emplace_back(convert_value(value)).key = std::move(key);
    return;
  }
  if (samples.size() == previous_count && !key.empty()) {
    samples.push_back({.key = std::move(key), .kind = SampleKind::kEmptyContainer});
  }
}

Message decode_json(std::string_view payload) {
  const grid::JsonDocument document(payload);
  Message message;
  if (const auto object = grid::get_as<grid::JsonObject>(document.get_root())) message.samples.reserve(object->size());
  if (const std::optional<grid::JsonValue> time = grid::find_member(document.get_root(), kTimeKey)) {
    const Sample sample = convert_value(*time);
    const std::optional<Timestamp> timestamp = parse_timestamp(sample);
    if (!timestamp || std::abs(timestamp->time_ms - sample.value.value_or(0)) > 1) {
      message.time_error = fmt::format("{}: {}", kTimeKey, grid::describe_mismatch("Unix time in milliseconds", *time));
    } else {
      message.time_ms = timestamp->time_ms;
    }
  }
  append_samples("", document.get_root(), message.samples);
  return message;
}

// Firmware that prints JSON with printf writes tokens such as nan and 06.000. As strings they are valid.
std::string quote_bare_tokens(std::string_view payload) {
  std::string json;
  bool is_in_string = false;
  bool is_in_token = false;
  bool is_escaped = false;
  for (const char character : payload) {
    const bool is_token =
        !is_in_string && std::string_view("{}[],:\" \t\r\n").find(character) == std::string_view::npos;
    if (std::exchange(is_in_token, is_token) != is_token) json += '"';
    json += character;
    if (character == '"' && !is_escaped) is_in_string = !is_in_string;
    is_escaped = is_in_string && character == '\\' && !is_escaped;
  }
  return json;
}

}  // namespace

Message decode_payload(std::string_view payload) {
  if (payload.find_first_of("{[\"") == std::string_view::npos) return {.samples = {convert_text(payload)}};
  try {
    return decode_json(payload);
  } catch (const InputError&) {
    return decode_json(quote_bare_tokens(trim_text(payload)));
  }
}

bool is_heartbeat(const Sample& sample) {
  static const ValueSet heartbeat_words{
      .words = {"alive", "connected", "heartbeat", "keepalive", "ok", "online", "ping"}};
  if (sample.kind == SampleKind::kBoolean && sample.value == 0.0) return false;  // A usual last will.
  return sample.kind == SampleKind::kEmptyContainer ||
         (sample.key.empty() && (sample.value || heartbeat_words.contains(sample)));
}

}  // namespace gridse::ingest::mqtt
