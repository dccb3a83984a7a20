#include "client/selection.h"

#include <fmt/chrono.h>

#include <ctime>
#include <regex>

#include "common/input_error.h"
#include "wire/parameters.h"

namespace gridse::client {

std::string Selection::format_parameters(bool allows_absent_buses) const {
  const auto format_ids = [](std::string_view name, const std::vector<Id>& ids) {
    return ids.empty() ? "" : fmt::format("&{}={}", name, fmt::join(ids, ","));
  };
  return (allows_absent_buses ? "allow_absent=all" : "allow_absent=true") + format_ids("feeder", feeder_ids) +
         format_ids("zone", zone_ids) + format_ids("bus", bus_ids) + format_ids("area", area_ids);
}

std::int64_t parse_time_ms(const std::string& text) {
  if (text.find_first_not_of("0123456789") == std::string::npos) {
    return api::parse_integer("time", text);
  }
  std::smatch fraction;
  const bool has_fraction = std::regex_search(text, fraction, std::regex(R"((T\d\d:\d\d:\d\d)\.(\d{1,9}))"));
  const std::string whole_seconds = has_fraction ? fraction.format("$`$1$'") : text;
  std::tm fields{};
  const char* end = strptime(whole_seconds.c_str(), "%Y-%m-%dT%H:%M:%S%z", &fields);
  std::tm normalized = fields;
  const std::int64_t time_s = timegm(&normalized) - fields.tm_gmtoff;
  if (end == nullptr || *end != '\0' || normalized.tm_mday != fields.tm_mday || time_s < 0) {
    throw InputError("time: expected Unix milliseconds, or a time such as 2027-01-08T04:30:00Z, got {:?}", text);
  }
  return 1000 * time_s + std::stoi((fraction.str(2) + "000").substr(0, 3));
}

std::string format_time(std::int64_t time_ms) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::time_t{time_ms / 1000}), time_ms % 1000);
}

}  // namespace gridse::client
