#pragma once

// Finds the time and the quality of each value of a message. Unless its row names the key, a conventional name counts
// in any object that encloses the value, provided that no row maps that key as a value.

#include "ingest/model.h"

namespace gridse::ingest::mqtt {

class MessageMetadata {
 public:
  // All arguments must outlive this object.
  MessageMetadata(const Message& message, const ClientOptions& options) : message_(message), options_(options) {}

  // Call it first, for each sample of the message that no row maps.
  void add_unmapped_sample(const Sample& sample);

  // Returns nothing if the arrival time applies. Throws InputError if the time is invalid, or is required and absent.
  [[nodiscard]] std::optional<std::int64_t> find_time_ms(const Point& point, std::int64_t arrival_time_ms) const;
  // Throws InputError unless the quality is good, or is neither given nor required.
  void check_quality(const Point& point) const;

 private:
  [[nodiscard]] const Sample& get_sample(const std::string& key) const;
  // Returns the samples with one of `names` in the objects that enclose the point's value, innermost first.
  [[nodiscard]] std::vector<const Sample*> find_enclosing_samples(const Point& point,
                                                                  std::initializer_list<std::string_view> names) const;

  const Message& message_;
  const ClientOptions& options_;
  boost::unordered_flat_map<std::string, const Sample*> unmapped_samples_;  // by normalized key
};

}  // namespace gridse::ingest::mqtt
