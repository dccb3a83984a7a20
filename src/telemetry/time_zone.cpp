#include "telemetry/time_zone.h"

#include "common/input_error.h"

namespace gridse::telemetry {
namespace {

constexpr std::int64_t kSecondMs = 1000;

}  // namespace

TimeZone::TimeZone(const std::string& name) {
  // The library would also load the machine's own zone or any file, which may differ between gateways.
  if (name == "localtime" || name.starts_with('/') || name.find_first_of(".:") != std::string::npos ||
      !cctz::load_time_zone(name, &zone_)) {
    throw InputError("expected a name of the time zone database, such as \"Europe/Oslo\", got {:?}", name);
  }
}

std::int64_t TimeZone::get_local_time_ms(std::int64_t unix_time_ms) const {
  const cctz::time_point<cctz::seconds> time{cctz::seconds(unix_time_ms / kSecondMs)};
  return unix_time_ms + zone_.lookup(time).offset * kSecondMs;
}

std::optional<std::int64_t> TimeZone::find_unix_time_ms(std::int64_t local_time_ms,
                                                        std::int64_t reference_time_ms) const {
  const cctz::time_zone::civil_lookup lookup = zone_.lookup(cctz::civil_second() + local_time_ms / kSecondMs);
  if (lookup.kind == cctz::time_zone::civil_lookup::SKIPPED) return std::nullopt;
  const std::int64_t first_ms = lookup.pre.time_since_epoch().count() * kSecondMs + local_time_ms % kSecondMs;
  const std::int64_t second_ms = lookup.post.time_since_epoch().count() * kSecondMs + local_time_ms % kSecondMs;
  return reference_time_ms - first_ms <= second_ms - reference_time_ms ? first_ms : second_ms;
}

}  // namespace gridse::telemetry
