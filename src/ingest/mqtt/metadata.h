#pragma once

// Finds the time and the quality of each value of a message. Unless its row names the key, a conventional name counts
// in any object that encloses the value, provided that no row maps that key as a value.

#include "ingest/model.h"

namespace gridse::ingest::mqtt {

class MessageMetadata {
 public:
  // The topics and keys of the members `q` that have had a fraction, and so are no quality codes.
  using PowerAddresses = std::set<std::pair<std::string, std::string>>;

  // All arguments must outlive this object. check_quality adds to `power_addresses`, which belongs to the source.
  MessageMetadata(const Message& message, const ClientOptions& options, PowerAddresses& power_addresses)
      : message_(message), options_(options), power_addresses_(power_addresses) {}

  // Call it first, for each sample of the message that no row maps.
  void add_unmapped_sample(const Sample& sample);

  // Returns nothing if the arrival time applies. Throws InputError if the time is invalid, or is required and absent.
  [[nodiscard]] std::optional<std::int64_t> find_time_ms(const Point& point, std::int64_t arrival_time_ms) const;
  // Returns the valid time at the root of the message, if there is one.
  [[nodiscard]] std::optional<std::int64_t> find_message_time_ms() const;
  // Throws InputError unless the quality is good, or is neither given nor required.
  void check_quality(const Point& point) const;

 private:
  void check_quality_members(const Point& point, const ValueSet& good_values) const;
  // Of keys that differ only in case, it returns the one that is spelled like `key`.
  [[nodiscard]] const Sample& get_sample(const std::string& key) const;
  // Returns the samples with one of `names` in the objects that enclose the value at `key`, innermost first.
  [[nodiscard]] std::vector<const Sample*> find_enclosing_samples(const std::string& key,
                                                                  std::initializer_list<std::string_view> names) const;

  const Message& message_;
  const ClientOptions& options_;
  PowerAddresses& power_addresses_;
  boost::unordered_flat_map<std::string, boost::container::small_vector<const Sample*, 1>>
      unmapped_samples_;                        // by normalized key
  std::vector<const Sample*> quality_members_;  // those inside an object or array with the name of a quality
};

}  // namespace gridse::ingest::mqtt
