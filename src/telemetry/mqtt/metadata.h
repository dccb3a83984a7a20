#pragma once

// Finds the time, the quality and the exponent of each value of a message. Unless its row names the key, a conventional
// name counts in any object that encloses the value, provided that no row maps that key as a value.

#include "telemetry/model.h"
#include "telemetry/mqtt/timestamp.h"

namespace gridse::telemetry::mqtt {

class MessageMetadata {
 public:
  // `message` and `options` must outlive this object.
  MessageMetadata(const Message& message, const ClientOptions& options, std::int64_t arrival_time_ms)
      : message_(message), options_(options), arrival_time_ms_(arrival_time_ms) {}

  // Call it first, for each sample of the message that no row maps.
  void add_unmapped_sample(const Sample& sample);

  // Returns nothing if the arrival time applies. Throws InputError if the time is invalid, or is required and absent.
  [[nodiscard]] std::optional<std::int64_t> find_time_ms(const Point& point) const;
  // Returns the valid time at the root of the message, if there is one.
  [[nodiscard]] std::optional<std::int64_t> find_message_time_ms() const;
  // Throws InputError unless the quality is good, or is neither given nor required.
  void check_quality(const Point& point) const;
  // Checks the quality, and returns convert_sample's result with the message's exponent. Throws InputError.
  [[nodiscard]] std::optional<PointValue> read_value(const Point& point, const Sample& sample) const;

 private:
  // Returns nothing for a time that names no zone, unless the source has one. Throws InputError if that skips it.
  [[nodiscard]] std::optional<std::int64_t> find_unix_time_ms(const Timestamp& timestamp) const;
  [[nodiscard]] std::int64_t require_unix_time_ms(const Sample& sample) const;
  void check_quality_members(const Point& point, const ValueSet& good_values) const;
  // Of keys that differ only in case, it returns the one that is spelled like `key`.
  [[nodiscard]] const Sample& get_sample(const std::string& key) const;
  // Returns the samples with one of `names` in the objects that enclose the value at `key`, innermost first.
  [[nodiscard]] std::vector<const Sample*> find_enclosing_samples(const std::string& key,
                                                                  std::initializer_list<std::string_view> names) const;

  const Message& message_;
  const ClientOptions& options_;
  std::int64_t arrival_time_ms_;
  boost::unordered_flat_map<std::string, boost::container::small_vector<const Sample*, 1>>
      unmapped_samples_;                        // by normalized key
  std::vector<const Sample*> quality_members_;  // those inside an object or array with the name of a quality
};

}  // namespace gridse::telemetry::mqtt
