#pragma once

// Finds the time, the quality and the exponent of each value of a message. Unless its row names the key, a conventional
// name counts in any object that encloses the value, provided that no row maps that key as a value.

#include <span>

#include "telemetry/model.h"
#include "telemetry/mqtt/timestamp.h"

namespace gridse::telemetry::mqtt {

enum class KeyRole : std::uint8_t { kTime, kQuality, kShortQuality, kValid, kInvalid };

struct ConventionalName {
  std::string_view name;
  KeyRole role;
};

class MessageMetadata {
 public:
  // `message` and `options` must outlive this object.
  MessageMetadata(const Message& message, const ClientOptions& options, std::int64_t arrival_time_ms)
      : message_(message), options_(options), arrival_time_ms_(arrival_time_ms) {}

  // Call it first, with the samples of the message that no row maps.
  void set_unmapped_samples(std::span<const Sample* const> samples);

  // Returns nothing if the arrival time applies. Throws InputError if the time is invalid, or is required and absent.
  [[nodiscard]] std::optional<std::int64_t> find_time_ms(const Point& point) const;
  // Returns the valid time at the root of the message, if there is one.
  [[nodiscard]] std::optional<std::int64_t> find_message_time_ms() const;
  // Throws InputError unless the quality is good, or is neither given nor required.
  void check_quality(const Point& point) const;
  // Checks the quality, and returns convert_sample's result with the message's exponent. Throws InputError.
  [[nodiscard]] std::optional<PointValue> read_value(const Point& point, const Sample& sample) const;

 private:
  using Samples = boost::container::small_vector<const Sample*, 2>;

  // Returns nothing for a time that names no zone, unless the source has one. Throws InputError if that skips it.
  [[nodiscard]] std::optional<std::int64_t> find_unix_time_ms(const Timestamp& timestamp) const;
  [[nodiscard]] std::int64_t require_unix_time_ms(const Sample& sample) const;
  [[nodiscard]] const std::optional<Timestamp>& read_timestamp(const Sample& sample) const;
  void check_quality_members(const Point& point, const ValueSet& good_values) const;
  // Returns the unmapped samples whose key is `normalized_key` in any case.
  [[nodiscard]] const Samples& find_samples(const std::string& normalized_key) const;
  // Of keys that differ only in case, it returns the one that is spelled like `key`.
  [[nodiscard]] const Sample& get_sample(const std::string& key) const;
  // Returns the samples with that role in the objects that enclose the value at `key`, innermost first.
  [[nodiscard]] Samples find_enclosing_samples(std::string_view key, KeyRole role) const;

  const Message& message_;
  const ClientOptions& options_;
  std::int64_t arrival_time_ms_;
  boost::container::small_vector<const Sample*, 8> unmapped_samples_;
  // Those with a conventional name, ascending by the key of the object that they describe, and by the name's priority.
  boost::container::small_vector<std::tuple<std::string_view, const ConventionalName*, const Sample*>, 4>
      conventional_samples_;
  Samples quality_members_;  // those inside an object or array with the name of a quality
  // Both are filled on demand.
  mutable boost::unordered_flat_map<std::string, Samples> samples_by_normalized_key_;
  mutable std::pair<const Sample*, std::optional<Timestamp>> last_timestamp_;
};

}  // namespace gridse::telemetry::mqtt
