#include "telemetry/mqtt/metadata.h"

#include <algorithm>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "telemetry/mqtt/payload.h"
#include "telemetry/text.h"

namespace gridse::telemetry::mqtt {
namespace {

constexpr int kMaxExponent = 20;
const std::initializer_list<std::string_view> kTimeNames = {kTimeKey, "timestamp", "time", "datetime", "ts", "t"};

// Whether the sample says that the quality is not good. Under another name, such as `error`, false may be good.
bool is_negated_quality(const Sample& sample) {
  if (sample.text != "false") return false;
  std::string key = normalize_keyword(sample.key);
  key.erase(key.find_last_not_of("0123456789.") + 1);  // An array's index.
  const std::string name = key.substr(key.rfind('.') + 1);
  return name == "quality" || name == "validity" || name == "valid" || name == "q";
}

void require_good_value(const Sample& sample, const ValueSet& good_values) {
  if (is_negated_quality(sample) ? good_values.contains({.text = sample.text}) : good_values.contains(sample)) return;
  throw InputError("{} is {}, but good_values are {}", sample.key, describe_value(sample),
                   format_value_set(good_values));
}

}  // namespace

// A retained message may be old, so of a repeated local time it gets the earlier instant.
std::optional<std::int64_t> MessageMetadata::find_unix_time_ms(const Timestamp& timestamp) const {
  if (!timestamp.has_zone && !options_.time_zone) return std::nullopt;
  const std::optional<std::int64_t> time_ms =
      timestamp.has_zone
          ? timestamp.time_ms
          : options_.time_zone->find_unix_time_ms(timestamp.time_ms, message_.is_retained ? 0 : arrival_time_ms_);
  if (!time_ms) throw InputError("time_zone skips the message's local time; check the device's clock");
  return std::max<std::int64_t>(0, *time_ms);
}

std::int64_t MessageMetadata::require_unix_time_ms(const Sample& sample) const {
  const std::optional<Timestamp> timestamp = parse_timestamp(sample);
  if (!timestamp) throw InputError("{}: expected ISO 8601 or Unix time, got {}", sample.key, describe_value(sample));
  if (const std::optional<std::int64_t> time_ms = find_unix_time_ms(*timestamp)) return *time_ms;
  throw InputError("{} is {}, without a time zone; set time_zone", sample.key, describe_value(sample));
}

void MessageMetadata::add_unmapped_sample(const Sample& sample) {
  if (sample.kind == SampleKind::kEmptyContainer) return;
  const std::string key = normalize_keyword(sample.key);
  unmapped_samples_[key].push_back(&sample);
  if (key.find("quality.") != std::string::npos || key.find("validity.") != std::string::npos) {
    quality_members_.push_back(&sample);
  }
}

std::optional<std::int64_t> MessageMetadata::find_time_ms(const Point& point) const {
  if (unmapped_samples_.empty() && !point.encoding && message_.time_error.empty()) return message_.time_ms;
  const std::string key = normalize_keyword(point.get_encoding().time_key);
  if (!message_.time_error.empty() && (key.empty() || key == kTimeKey)) throw InputError("{}", message_.time_error);
  if (key == kNoKey) return std::nullopt;
  if (key == kTimeKey && message_.time_ms) return message_.time_ms;
  if (!key.empty()) return require_unix_time_ms(get_sample(point.get_encoding().time_key));
  for (const Sample* sample : find_enclosing_samples(point.address->key, kTimeNames)) {
    if (message_.time_ms && sample->key.find('.') == std::string::npos) break;
    const std::optional<Timestamp> timestamp = parse_timestamp(*sample);
    if (!timestamp && is_date_and_time(*sample)) return require_unix_time_ms(*sample);
    if (!timestamp) continue;  // It may be an uptime or a temperature.
    if (const std::optional<std::int64_t> time_ms = find_unix_time_ms(*timestamp)) return time_ms;
    if (Milliseconds(std::abs(timestamp->time_ms - arrival_time_ms_)) > kMaxUtcOffset) {
      throw InputError("{} is {}, which is not the present in any time zone", sample->key, describe_value(*sample));
    }
  }
  return message_.time_ms;
}

std::optional<std::int64_t> MessageMetadata::find_message_time_ms() const try {
  if (message_.time_ms) return message_.time_ms;
  for (const Sample* sample : find_enclosing_samples("", kTimeNames)) {
    if (const std::optional<Timestamp> timestamp = parse_timestamp(*sample)) {
      return find_unix_time_ms(*timestamp);
    }
  }
  return std::nullopt;
} catch (const InputError&) {
  return std::nullopt;
}

// A list of flags is good if each is. An object has no conventional meaning without a member `validity`.
void MessageMetadata::check_quality_members(const Point& point, const ValueSet& good_values) const {
  const std::string point_key = normalize_keyword(point.address->key);
  for (const Sample* sample : quality_members_) {
    const std::string key = normalize_keyword(sample->key);
    for (std::string_view container = get_container_key(key); !container.empty();
         container = get_container_key(container)) {
      const std::string parent(get_container_key(container));
      const std::string_view name = container.substr(parent.empty() ? 0 : parent.size() + 1);
      if ((name != "quality" && name != "validity") || (!parent.empty() && !point_key.starts_with(parent + '.')) ||
          point_key.starts_with(join_key(container, "")) ||
          unmapped_samples_.contains(join_key(container, "validity"))) {
        continue;
      }
      if (!parse_number<int>(key.substr(container.size() + 1))) {
        throw InputError("{} is an object; name its member in quality_key, or set that to none", container);
      }
      require_good_value(*sample, good_values);
    }
  }
}

void MessageMetadata::check_quality(const Point& point) const {
  if (unmapped_samples_.empty() && !point.encoding) return;
  static const ValueSet good_words{.words = {"good", "ok", "valid", "true"}};
  static const ValueSet true_values{{1}, {"true", "yes"}};
  static const ValueSet false_values{{0}, {"false", "no"}};
  const PointEncoding& encoding = point.get_encoding();
  const ValueSet& good_values = encoding.good_values.is_empty() ? good_words : encoding.good_values;
  if (!encoding.quality_key.empty()) {
    if (normalize_keyword(encoding.quality_key) != kNoKey)
      require_good_value(get_sample(encoding.quality_key), good_values);
    return;
  }
  check_quality_members(point, good_values);
  std::vector<const Sample*> qualities =
      find_enclosing_samples(point.address->key, {"quality", "validity", "quality.validity", "q.validity"});
  const std::vector<const Sample*> short_keys = find_enclosing_samples(point.address->key, {"q"});
  std::ranges::copy_if(short_keys, std::back_inserter(qualities),
                       [](const Sample* sample) { return !sample->text.empty(); });
  // A number may also be a reactive power. If it is a good code, the value is valid either way.
  if (qualities.empty() && !encoding.good_values.numbers.empty()) {
    const bool has_lower_case =
        std::ranges::any_of(short_keys, [](const Sample* key) { return key->key.ends_with('q'); });
    for (const Sample* sample : short_keys) {
      if (good_values.contains(*sample) || (has_lower_case && !sample->key.ends_with('q'))) continue;
      throw InputError(
          "{0} is {1}, but good_values are {2}; set quality_key to {0} if that is the quality, or else to none",
          sample->key, describe_value(*sample), format_value_set(good_values));
    }
  }
  for (const Sample* sample : qualities) require_good_value(*sample, good_values);
  for (const Sample* sample : find_enclosing_samples(point.address->key, {"valid"}))
    require_good_value(*sample, true_values);
  for (const Sample* sample : find_enclosing_samples(point.address->key, {"invalid"}))
    require_good_value(*sample, false_values);
}

std::optional<PointValue> MessageMetadata::read_value(const Point& point, const Sample& sample) const {
  check_quality(point);
  if (!point.encoding || point.encoding->exponent_key.empty()) return convert_sample(point, sample);
  const Sample& exponent = get_sample(point.encoding->exponent_key);
  const double number = exponent.text.empty() ? exponent.value.value_or(NAN) : NAN;
  if (number != std::trunc(number) || std::abs(number) > kMaxExponent) {
    throw InputError("{0}: expected an integer from -{1} to {1}, got {2}", exponent.key, kMaxExponent,
                     describe_value(exponent));
  }
  return convert_sample(point, sample, static_cast<int>(number));
}

const Sample& MessageMetadata::get_sample(const std::string& key) const {
  const auto entry = unmapped_samples_.find(normalize_keyword(key));
  if (entry == unmapped_samples_.end())
    throw InputError("the message lacks the key {:?}, or a row maps it as a value", key);
  const auto& samples = entry->second;
  if (samples.size() > 1 && std::ranges::count(samples, key, &Sample::key) != 1) {
    throw InputError("the message has {} keys like {:?}, and not exactly one with that spelling", samples.size(), key);
  }
  const Sample& sample = samples.size() == 1 ? *samples.front() : **std::ranges::find(samples, key, &Sample::key);
  if (!sample.named_key.empty()) {
    throw InputError("the array's elements have names, so change the key {} to {}", key, sample.named_key);
  }
  return sample;
}

std::vector<const Sample*> MessageMetadata::find_enclosing_samples(
    const std::string& key, std::initializer_list<std::string_view> names) const {
  std::vector<const Sample*> samples;
  std::string_view container = key;
  do {
    container = get_container_key(container);
    const std::string prefix = container.empty() ? "" : normalize_keyword(container) + '.';
    for (const std::string_view name : names) {
      const auto entry = unmapped_samples_.find(std::string(prefix).append(name));
      if (entry == unmapped_samples_.end()) continue;
      // The names of two array elements may differ only in case.
      std::ranges::copy_if(entry->second, std::back_inserter(samples),
                           [container](const Sample* sample) { return sample->key.starts_with(container); });
    }
  } while (!container.empty());
  return samples;
}

}  // namespace gridse::telemetry::mqtt
