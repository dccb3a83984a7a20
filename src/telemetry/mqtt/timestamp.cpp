#include "telemetry/mqtt/timestamp.h"

#include <cctz/time_zone.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>

namespace gridse::telemetry::mqtt {
namespace {

std::optional<Timestamp> convert_unix_time(double number) {
  constexpr double kMinTimeMs = 1e12;
  constexpr double kMaxTimeMs = 1e13;
  for (const double unit_ms : {1e3, 1.0, 1e-3, 1e-6}) {
    if (const double time_ms = number * unit_ms; time_ms >= kMinTimeMs && time_ms <= kMaxTimeMs) {
      return Timestamp{std::llround(time_ms)};
    }
  }
  return std::nullopt;
}

std::optional<Timestamp> parse_iso_time(std::string text) {
  constexpr std::size_t kDateSize = 10;
  if (text.empty() || std::isdigit(static_cast<unsigned char>(text.front())) == 0) return std::nullopt;
  // RFC 3339 permits lower case, and RFC 9557 a zone's name in brackets after the offset.
  std::ranges::transform(text, text.begin(), [](unsigned char character) { return std::toupper(character); });
  boost::replace_all(text, "\u2212", "-");
  if (const std::size_t bracket = text.find('['); bracket != std::string::npos && text.ends_with(']')) {
    text.resize(bracket);
  }
  if (text.ends_with("UTC") || text.ends_with("GMT")) text.replace(text.size() - 3, 3, "Z");
  if (text.size() > kDateSize && text[kDateSize] == ' ') text[kDateSize] = 'T';
  std::ranges::replace(text, ',', '.');
  static const std::array<std::string, 3> formats = {"%E4Y-%m-%dT%H:%M:%E*S", "%E4Y-%m-%dT%H:%M", "%E4Y%m%dT%H%M%E*S"};
  for (const std::string& format : formats) {
    for (const bool has_zone : {true, false}) {
      cctz::time_point<std::chrono::microseconds> time;
      if (!cctz::parse(has_zone ? format + " %Ez" : format, text, cctz::utc_time_zone(), &time)) continue;
      return Timestamp{std::chrono::round<Milliseconds>(time.time_since_epoch()).count(), has_zone};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Timestamp> parse_timestamp(const Sample& sample) {
  return sample.value ? convert_unix_time(*sample.value) : parse_iso_time(sample.text);
}

bool is_date_and_time(const Sample& sample) {
  if (sample.value) {
    constexpr double kMinCompactTime = 2000'01'01'00'00;
    static const std::regex compact_time(R"(20\d\d(0[1-9]|1[0-2])[0-3]\d[0-2]\d[0-5]\d([0-5]\d(\d{3})?)?)");
    return *sample.value >= kMinCompactTime &&
           std::regex_match(fmt::format("{:.0f}", std::floor(*sample.value)), compact_time);
  }
  static const std::regex year_first(R"(^\d{4}[-/.W\d]{3,6}[Tt _]\d|^/Date\()");
  // Three fields with one separator, a year that is no fraction of a second, or an English month.
  static const std::regex date(R"(\d([-/.]) ?(\d\d?|[a-z]{3})\1 ?\d|(^|[^\d:.])(19|20)\d\d(?!\d)|)"
                               R"(\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec))",
                               std::regex::icase);
  static const std::regex time_of_day(R"(\d[:h]\d| \d\d?[-.]?\d\d)");
  // Numbers with units, or a day count, before optional hours and minutes. The bounds limit the recursion depth.
  static const std::regex duration(R"( ?(up(time)?:? ?)?(\d{1,4}[T.]|(P?T?\d{1,9}(\.\d{1,9})? ?)"
                                   R"((w|weeks?|d|days?|h|hrs?|hours?|m|min(ute)?s?|m?s|sec(ond)?s?))"
                                   R"(,? {0,2}(and )?){0,6})(\d{1,9}:\d\d(:\d\d){0,2}(\.\d{1,9})?)? ?(ago)?)",
                                   std::regex::icase);
  if (std::regex_match(sample.text, duration)) return false;
  return std::regex_search(sample.text, year_first) ||
         (std::regex_search(sample.text, time_of_day) && std::regex_search(sample.text, date));
}

}  // namespace gridse::telemetry::mqtt
