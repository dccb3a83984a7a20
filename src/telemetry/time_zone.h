#pragma once

#include <cctz/time_zone.h>

#include <chrono>
#include <optional>
#include <string>

namespace gridse::telemetry {

// A fixed offset, or a zone of the system's time zone database. A local time counts from 1970-01-01 00:00 on its clock.
class TimeZone {
 public:
  TimeZone() = default;  // UTC
  explicit TimeZone(std::chrono::minutes utc_offset) : zone_(cctz::fixed_time_zone(utc_offset)) {}
  // Takes an IANA name, such as Europe/Oslo. Throws InputError.
  explicit TimeZone(const std::string& name);

  [[nodiscard]] std::int64_t get_local_time_ms(std::int64_t unix_time_ms) const;
  // Of the two instants of a repeated local time, it returns the one nearer to `reference_time_ms`. Returns nothing for
  // a local time that the zone skips.
  [[nodiscard]] std::optional<std::int64_t> find_unix_time_ms(std::int64_t local_time_ms,
                                                              std::int64_t reference_time_ms) const;

 private:
  cctz::time_zone zone_ = cctz::utc_time_zone();
};

}  // namespace gridse::telemetry
