#include "ingest/mqtt/metadata.h"

#include "common/input_error.h"
#include "ingest/mqtt/payload.h"
#include "ingest/mqtt/timestamp.h"
#include "ingest/text.h"

namespace gridse::ingest::mqtt {
namespace {

void require_good_value(const Sample& sample, const ValueSet& good_values) {
  if (good_values.contains(sample)) return;
  throw InputError("{} is {}, but good_values are {}", sample.key, describe_value(sample),
                   format_value_set(good_values));
}

std::optional<std::int64_t> find_unix_time_ms(const Timestamp& timestamp, const ClientOptions& options) {
  if (!timestamp.has_zone && !options.utc_offset) return std::nullopt;
  const Milliseconds offset = timestamp.has_zone ? Milliseconds(0) : *options.utc_offset;
  return std::max<std::int64_t>(0, timestamp.time_ms - offset.count());
}

std::int64_t require_unix_time_ms(const Sample& sample, const ClientOptions& options) {
  const std::optional<Timestamp> timestamp = parse_timestamp(sample);
  if (!timestamp) throw InputError("{}: expected ISO 8601 or Unix time, got {}", sample.key, describe_value(sample));
  if (const std::optional<std::int64_t> time_ms = find_unix_time_ms(*timestamp, options)) return *time_ms;
  throw InputError("{} is {}, without a time zone; set utc_offset_minutes", sample.key, describe_value(sample));
}

}  // namespace

void MessageMetadata::add_unmapped_sample(const Sample& sample) {
  unmapped_samples_.emplace(normalize_keyword(sample.key), &sample);
}

std::optional<std::int64_t> MessageMetadata::find_time_ms(const Point& point, std::int64_t arrival_time_ms) const {
  if (unmapped_samples_.empty() && !point.encoding) return message_.time_ms;
  const std::string& key = point.get_encoding().time_key;
  if (key == kNoKey) return std::nullopt;
  if (key == kTimeKey && message_.time_ms) return message_.time_ms;
  if (!key.empty()) return require_unix_time_ms(get_sample(key), options_);
  for (const Sample* sample : find_enclosing_samples(point, {kTimeKey, "timestamp", "time", "datetime", "ts", "t"})) {
    if (message_.time_ms && sample->key.find('.') == std::string::npos) break;
    const std::optional<Timestamp> timestamp = parse_timestamp(*sample);
    if (!timestamp) continue;  // It may be an uptime or a temperature.
    if (const std::optional<std::int64_t> time_ms = find_unix_time_ms(*timestamp, options_)) return time_ms;
    if (Milliseconds(std::abs(timestamp->time_ms - arrival_time_ms)) > kMaxUtcOffset) {
      throw InputError("{} is {}, which is not the present in any time zone", sample->key, describe_value(*sample));
    }
  }
  return message_.time_ms;
}

void MessageMetadata::check_quality(const Point& point) const {
  if (unmapped_samples_.empty() && !point.encoding) return;
  static const ValueSet good_words{.words = {"good", "ok", "valid", "true"}};
  static const ValueSet true_values{{1}, {"true", "yes"}};
  static const ValueSet false_values{{0}, {"false", "no"}};
  const PointEncoding& encoding = point.get_encoding();
  const ValueSet& good_values = encoding.good_values.is_empty() ? good_words : encoding.good_values;
  if (!encoding.quality_key.empty()) {
    if (encoding.quality_key != kNoKey) require_good_value(get_sample(encoding.quality_key), good_values);
    return;
  }
  for (const Sample* sample :
       find_enclosing_samples(point, {"quality", "validity", "quality.validity", "q.validity"})) {
    require_good_value(*sample, good_values);
  }
  for (const Sample* sample : find_enclosing_samples(point, {"q"})) {
    if (!sample->text.empty()) require_good_value(*sample, good_values);  // A number may be a reactive power.
  }
  for (const Sample* sample : find_enclosing_samples(point, {"valid"})) require_good_value(*sample, true_values);
  for (const Sample* sample : find_enclosing_samples(point, {"invalid"})) require_good_value(*sample, false_values);
}

const Sample& MessageMetadata::get_sample(const std::string& key) const {
  const auto entry = unmapped_samples_.find(key);
  if (entry == unmapped_samples_.end())
    throw InputError("the message lacks the key {:?}, or a row maps it as a value", key);
  return *entry->second;
}

std::vector<const Sample*> MessageMetadata::find_enclosing_samples(
    const Point& point, std::initializer_list<std::string_view> names) const {
  std::vector<const Sample*> samples;
  for (std::string prefix = normalize_keyword(point.address->key) + '.'; !prefix.empty();) {
    prefix.pop_back();
    prefix.resize(prefix.rfind('.') + 1);
    for (const std::string_view name : names) {
      const auto entry = unmapped_samples_.find(std::string(prefix).append(name));
      if (entry != unmapped_samples_.end()) samples.push_back(entry->second);
    }
  }
  return samples;
}

}  // namespace gridse::ingest::mqtt
