#include "telemetry/mqtt/payload.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <cmath>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "grid/json/document.h"
#include "telemetry/mqtt/timestamp.h"
#include "telemetry/points/value_set.h"
#include "telemetry/text.h"

namespace gridse::telemetry::mqtt {
namespace {

constexpr std::size_t kKeySizeLimit = 256;
// An array element with text in one of these members is identified by that text, and not by its index.
constexpr auto kNameMembers = std::to_array<std::string_view>({"name", "id", "key", "tag", "metric"});
// Selects the position of an element that has no such member.
constexpr std::string_view kIndexSelector = "index";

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

std::optional<std::string> find_selector_value(grid::JsonValue element, std::string_view member) {
  const std::optional<grid::JsonValue> value = grid::find_member(element, member);
  if (!value) return std::nullopt;
  const auto text = grid::get_as<std::string_view>(*value);
  return text ? std::string(*text) : simdjson::minify(*value);
}

// Returns a selector such as [name=p], or an empty string if `element` has no name.
std::string find_name_selector(grid::JsonValue element) {
  const auto object = grid::get_as<grid::JsonObject>(element);
  if (!object) return "";
  for (const auto [member, value] : *object) {
    const auto text = grid::get_as<std::string_view>(value);
    if (text && std::ranges::count(kNameMembers, normalize_keyword(member)) > 0) {
      return fmt::format("[{}={}]", member, *text);
    }
  }
  return "";
}

// The fields of a Sample with these names.
struct Keys {
  std::string key;
  std::string named_key;
};

Keys make_member_keys(const Keys& container, std::string_view name) {
  return {join_key(container.key, name), container.named_key.empty() ? "" : join_key(container.named_key, name)};
}

Keys make_element_keys(const Keys& array, int index, grid::JsonValue element, const ArraySelectors& selectors) {
  if (const auto entry = selectors.find(array.key); entry != selectors.end()) {
    std::optional<std::string> value = find_selector_value(element, entry->second);
    if (!value && entry->second == kIndexSelector) value = std::to_string(index);
    if (value) {
      const std::string selector = fmt::format("[{}={}]", entry->second, *value);
      return {array.key + selector, array.named_key.empty() ? "" : array.named_key + selector};
    }
  }
  Keys keys = make_member_keys(array, std::to_string(index));
  if (const std::string selector = find_name_selector(element); !selector.empty()) {
    keys.named_key = (array.named_key.empty() ? array.key : array.named_key) + selector;
  }
  return keys;
}

// JsonDocument limits the depth of the recursion.
void append_samples(Keys keys, grid::JsonValue value, const ArraySelectors& selectors, std::vector<Sample>& samples) {
  if (keys.key == kTimeKey) return;
  if (keys.key.size() > kKeySizeLimit) {
    throw InputError("a key has {} bytes; the limit is {}", keys.key.size(), kKeySizeLimit);
  }
  keys.named_key.resize(std::min(keys.named_key.size(), kKeySizeLimit));
  const std::size_t previous_count = samples.size();
  if (const auto object = grid::get_as<grid::JsonObject>(value)) {
    for (const auto [name, member] : *object) append_samples(make_member_keys(keys, name), member, selectors, samples);
  } else if (const auto array = grid::get_as<grid::JsonArray>(value)) {
    for (int index = 0; const grid::JsonValue element : *array) {
      append_samples(make_element_keys(keys, index++, element, selectors), element, selectors, samples);
    }
  } else {
    Sample& sample = samples.emplace_back(convert_value(value));
    sample.key = std::move(keys.key);
    sample.named_key = std::move(keys.named_key);
    return;
  }
  if (samples.size() == previous_count && !keys.key.empty()) {
    samples.push_back({.key = std::move(keys.key), .kind = SampleKind::kEmptyContainer});
  }
}

Message decode_json(std::string_view payload, const ArraySelectors& selectors) {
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
  append_samples({}, document.get_root(), selectors, message.samples);
  return message;
}

// Returns the size of the character or escape sequence that starts `text`, or 0 if a JSON string cannot contain it. An
// escaped surrogate counts as invalid.
std::size_t measure_string_character(std::string_view text) {
  if (text.starts_with("\\u")) {
    constexpr std::size_t kEscapeSize = 6;
    std::uint32_t code_point = 0;
    const std::string_view escape = text.substr(0, kEscapeSize);
    const char* end = std::from_chars(escape.data() + 2, escape.data() + escape.size(), code_point, 16).ptr;
    const bool is_complete = static_cast<std::size_t>(end - escape.data()) == kEscapeSize;
    return is_complete && boost::locale::utf::is_valid_codepoint(code_point) ? kEscapeSize : 0;
  }
  if (text.starts_with('\\')) return text.substr(1, 1).find_first_of("\"\\/bfnrt") == 0 ? 2 : 0;
  const auto* end = text.begin();
  const auto code_point = boost::locale::utf::utf_traits<char>::decode(end, text.end());
  return code_point >= ' ' && boost::locale::utf::is_valid_codepoint(code_point) ? end - text.begin() : 0;
}

// Firmware that prints JSON with printf writes tokens such as nan and 06.000, which become strings, and unescaped bytes
// in strings. Each of those is replaced, not removed, so that the rest cannot form a number or a state.
std::string repair_json(std::string_view payload) {
  std::string json;
  bool is_in_string = false;
  bool is_in_token = false;
  while (!payload.empty()) {
    const bool is_token =
        !is_in_string && std::string_view("{}[],:\" \t\r\n").find(payload.front()) == std::string_view::npos;
    if (std::exchange(is_in_token, is_token) != is_token) json += '"';
    const std::size_t size = is_in_string ? measure_string_character(payload) : 1;
    json += size == 0 ? "\uFFFD" : payload.substr(0, size);
    if (payload.front() == '"') is_in_string = !is_in_string;
    payload.remove_prefix(std::max<std::size_t>(size, 1));
  }
  return json;
}

}  // namespace

Message decode_payload(std::string_view payload, const ArraySelectors& selectors) {
  payload = payload.substr(0, payload.find_last_not_of('\0') + 1);  // Firmware may send a C string's terminator.
  if (payload.find_first_of("{[\"") == std::string_view::npos) return {.samples = {convert_text(payload)}};
  try {
    return decode_json(payload, selectors);
  } catch (const InputError&) {
    return decode_json(repair_json(trim_text(payload)), selectors);
  }
}

bool is_heartbeat(const Sample& sample) {
  static const ValueSet heartbeat_words{
      .words = {"alive", "connected", "heartbeat", "keepalive", "ok", "online", "ping"}};
  if (sample.kind == SampleKind::kBoolean && sample.value == 0.0) return false;  // A usual last will.
  return sample.kind == SampleKind::kEmptyContainer ||
         (sample.key.empty() && (sample.value || heartbeat_words.contains(sample)));
}

}  // namespace gridse::telemetry::mqtt
