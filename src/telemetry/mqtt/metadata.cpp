#include "telemetry/mqtt/metadata.h"

#include <algorithm>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "telemetry/mqtt/payload.h"
#include "telemetry/text.h"

namespace gridse::telemetry::mqtt {
namespace {

constexpr int kMaxExponent = 20;
using enum KeyRole;
// In the order of their priority.
constexpr auto kConventionalNames = std::to_array<ConventionalName>({{kTimeKey, kTime},
                                                                     {"timestamp", kTime},
                                                                     {"time", kTime},
                                                                     {"datetime", kTime},
                                                                     {"ts", kTime},
                                                                     {"t", kTime},
                                                                     {"quality", kQuality},
                                                                     {"validity", kQuality},
                                                                     {"quality.validity", kQuality},
                                                                     {"q.validity", kQuality},
                                                                     {"q", kShortQuality},
                                                                     {"valid", kValid},
                                                                     {"invalid", kInvalid}});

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
  const std::optional<Timestamp> timestamp = read_timestamp(sample);
  if (!timestamp) throw InputError("{}: expected ISO 8601 or Unix time, got {}", sample.key, describe_value(sample));
  if (const std::optional<std::int64_t> time_ms = find_unix_time_ms(*timestamp)) return *time_ms;
  throw InputError("{} is {}, without a time zone; set time_zone", sample.key, describe_value(sample));
}

const std::optional<Timestamp>& MessageMetadata::read_timestamp(const Sample& sample) const {
  if (last_timestamp_.first != &sample) last_timestamp_ = {&sample, parse_timestamp(sample)};
  return last_timestamp_.second;
}

void MessageMetadata::set_unmapped_samples(std::span<const Sample* const> samples) {
  for (const Sample* sample : samples) {
    if (sample->kind == SampleKind::kEmptyContainer) continue;
    unmapped_samples_.push_back(sample);
    const std::string key = normalize_keyword(sample->key);
    for (const ConventionalName& entry : kConventionalNames) {
      if (!key.ends_with(entry.name)) continue;
      const std::string_view prefix = std::string_view(sample->key).substr(0, key.size() - entry.name.size());
      if (prefix.empty() || (prefix.size() > 1 && prefix.ends_with('.'))) {
        conventional_samples_.emplace_back(prefix.substr(0, prefix.size() - 1), &entry, sample);
      }
    }
    if (key.find("quality.") != std::string::npos || key.find("validity.") != std::string::npos) {
      quality_members_.push_back(sample);
    }
  }
  std::ranges::sort(conventional_samples_);
}

std::optional<std::int64_t> MessageMetadata::find_time_ms(const Point& point) const {
  if (conventional_samples_.empty() && !point.encoding && message_.time_error.empty()) return message_.time_ms;
  const std::string key = normalize_keyword(point.get_encoding().time_key);
  if (!message_.time_error.empty() && (key.empty() || key == kTimeKey)) throw InputError("{}", message_.time_error);
  if (key == kNoKey) return std::nullopt;
  if (key == kTimeKey && message_.time_ms) return message_.time_ms;
  if (!key.empty()) return require_unix_time_ms(get_sample(point.get_encoding().time_key));
  for (const Sample* sample : find_enclosing_samples(point.address->key, kTime)) {
    if (message_.time_ms && sample->key.find('.') == std::string::npos) break;
    const std::optional<Timestamp> timestamp = read_timestamp(*sample);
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
  for (const Sample* sample : find_enclosing_samples("", kTime)) {
    if (const std::optional<Timestamp> timestamp = read_timestamp(*sample)) {
      return find_unix_time_ms(*timestamp);
    }
  }
  return std::nullopt;
} catch (const InputError&) {
  return std::nullopt;
}

// A list of flags is good if each is. An object has no conventional meaning without a member `validity`.
void MessageMetadata::check_quality_members(const Point& point, const ValueSet& good_values) const {
  if (quality_members_.empty()) return;
  const std::string point_key = normalize_keyword(point.address->key);
  for (const Sample* sample : quality_members_) {
    const std::string key = normalize_keyword(sample->key);
    for (std::string_view container = get_container_key(key); !container.empty();
         container = get_container_key(container)) {
      const std::string parent(get_container_key(container));
      const std::string_view name = container.substr(parent.empty() ? 0 : parent.size() + 1);
      if ((name != "quality" && name != "validity") || (!parent.empty() && !point_key.starts_with(parent + '.')) ||
          point_key.starts_with(join_key(container, "")) || !find_samples(join_key(container, "validity")).empty()) {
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
  if (conventional_samples_.empty() && quality_members_.empty() && !point.encoding) return;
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
  Samples qualities = find_enclosing_samples(point.address->key, kQuality);
  const Samples short_keys = find_enclosing_samples(point.address->key, kShortQuality);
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
  for (const Sample* sample : find_enclosing_samples(point.address->key, kValid))
    require_good_value(*sample, true_values);
  for (const Sample* sample : find_enclosing_samples(point.address->key, kInvalid))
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

const MessageMetadata::Samples& MessageMetadata::find_samples(const std::string& normalized_key) const {
  if (samples_by_normalized_key_.empty()) {
    for (const Sample* sample : unmapped_samples_)
      samples_by_normalized_key_[normalize_keyword(sample->key)].push_back(sample);
  }
  return samples_by_normalized_key_[normalized_key];
}

const Sample& MessageMetadata::get_sample(const std::string& key) const {
  const Samples& samples = find_samples(normalize_keyword(key));
  if (samples.empty()) throw InputError("the message lacks the key {:?}, or a row maps it as a value", key);
  if (samples.size() > 1 && std::ranges::count(samples, key, &Sample::key) != 1) {
    throw InputError("the message has {} keys like {:?}, and not exactly one with that spelling", samples.size(), key);
  }
  const Sample& sample = samples.size() == 1 ? *samples.front() : **std::ranges::find(samples, key, &Sample::key);
  if (!sample.named_key.empty()) {
    throw InputError("the array's elements have names, so change the key {} to {}", key, sample.named_key);
  }
  return sample;
}

MessageMetadata::Samples MessageMetadata::find_enclosing_samples(std::string_view key, KeyRole role) const {
  Samples samples;
  do {
    key = get_container_key(key);
    const auto get_container = [](const auto& entry) { return std::get<0>(entry); };
    for (const auto& [container, name, sample] :
         std::ranges::equal_range(conventional_samples_, key, {}, get_container)) {
      if (name->role == role) samples.push_back(sample);
    }
  } while (!key.empty());
  return samples;
}

}  // namespace gridse::telemetry::mqtt
