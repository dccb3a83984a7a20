#include "telemetry/meters/meter_file.h"

#include <boost/container/static_vector.hpp>

#include "common/error_context.h"
#include "common/parse_number.h"
#include "grid/violation.h"
#include "telemetry/mqtt/timestamp.h"
#include "telemetry/points/csv_table.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

using protocol::kHoursPerDay;

constexpr auto kMeterColumns = std::to_array<CsvColumn>({
    {.name = "load", .is_required = true},
    {.name = "start", .is_required = true},
    {.name = "kwh", .is_required = true, .is_numeric = true},
    {.name = "kvarh", .is_numeric = true},
    {.name = "minutes"},
});

constexpr std::int64_t kMinuteMs = 60'000;
constexpr std::int64_t kHourMs = kMinutesPerHour * kMinuteMs;
constexpr std::int64_t kFirstTimeMs = 946'684'800'000;  // the year 2000
constexpr double kMaxEnergyKwh = 1e7;
constexpr std::size_t kCachedStartLimit = 200'000;

// As normalize_keyword returns them, so "_" is a hyphen.
constexpr auto kMissingReadings =
    std::to_array<std::string_view>({"", "_", "\u2013", "\u2014", "nan", "na", "n/a", "#n/a", "null", "none"});

// A local minute, and its slot (MeteredInterval).
struct LocalMinute {
  std::int32_t day = 0;
  std::uint16_t slot = 0;
};

struct StartTime {
  LocalMinute start;
  LocalMinute next_hour;
};

// Two if the time has no offset, and the end of daylight saving repeats it.
using StartTimes = boost::container::static_vector<StartTime, 2>;

struct DatedInterval {
  std::int32_t day = 0;
  MeteredInterval interval;
};

// An interval that passes the end of an hour has two.
using IntervalParts = boost::container::static_vector<DatedInterval, 2>;

LocalMinute make_local_minute(std::int64_t local_ms, bool is_repetition) {
  const std::int64_t hour = local_ms / kHourMs;
  const std::int64_t minute = (local_ms % kHourMs / kMinuteMs) + (is_repetition ? kMinutesPerHour : 0);
  return {static_cast<std::int32_t>(hour / kHoursPerDay),
          static_cast<std::uint16_t>((hour % kHoursPerDay * kSlotsPerHour) + minute)};
}

StartTime locate_start(const TimeZone& zone, std::int64_t time_ms) {
  const auto locate_minute = [&zone](std::int64_t unix_ms) {
    const std::int64_t local_ms = zone.get_local_time_ms(unix_ms);
    return make_local_minute(local_ms, zone.find_unix_time_ms(local_ms, 0) != unix_ms);
  };
  return {locate_minute(time_ms), locate_minute(time_ms + kHourMs - (zone.get_local_time_ms(time_ms) % kHourMs))};
}

IntervalParts split_interval(const StartTime& time, int minutes, float p, float q) {
  IntervalParts parts;
  for (const LocalMinute& start : {time.start, time.next_hour}) {
    const int part_minutes = std::min(minutes, kMinutesPerHour - (start.slot % kMinutesPerHour));
    if (part_minutes > 0) parts.push_back({start.day, {start.slot, static_cast<std::uint16_t>(part_minutes), p, q}});
    minutes -= part_minutes;
  }
  return parts;
}

// A data frame with a missing cell writes its column's integers as 15.0.
std::optional<int> parse_integer(std::string_view text) {
  return parse_number<int>(text.substr(0, text.size() - (text.ends_with(".0") || text.ends_with(",0") ? 2 : 0)));
}

// `date_format` is that of cctz.
std::optional<mqtt::Timestamp> parse_local_time(const std::string& text, std::string_view date_format) {
  for (const std::string_view time_format : {"%H:%M", "%H:%M:%S", "%I:%M %p", "%I:%M:%S %p"}) {
    if (time_format.ends_with("%p") && date_format.find('/') == std::string_view::npos) break;
    cctz::time_point<Milliseconds> time;
    if (cctz::parse(fmt::format("{} {}", date_format, time_format), text, cctz::utc_time_zone(), &time)) {
      return mqtt::Timestamp{time.time_since_epoch().count(), false};
    }
  }
  return std::nullopt;
}

// Also reads a spreadsheet's local times, except 01/02/2027, whose order of day and month depends on the locale.
std::optional<mqtt::Timestamp> parse_start_time(const std::string& text) {
  if (const auto timestamp = mqtt::parse_timestamp({.value = parse_number<double>(text), .text = text}))
    return timestamp;
  for (const std::string_view date_format : {"%d.%m.%E4Y", "%E4Y/%m/%d", "%d %b %E4Y", "%d-%b-%E4Y"}) {
    if (const auto timestamp = parse_local_time(text, date_format)) return timestamp;
  }
  return std::nullopt;
}

// Returns the format of the file's dates such as 01/02/2027 if a day above 12 shows it, and otherwise "".
std::string_view find_slash_format(const CsvTable& table, std::string_view csv,
                                   const CsvTable::ValuePredicate& is_value) {
  constexpr int kMonthCount = 12;
  constexpr int kMaxDay = 31;
  std::set<std::string_view> formats;
  table.visit_rows(csv, is_value, [&](const CsvRow& row) {
    std::string_view text = table.get_text(row, "start");
    for (const std::string_view format : {"%d/%m/%E4Y", "%m/%d/%E4Y"}) {
      const std::size_t slash = text.find('/');
      const int number = parse_number<int>(text.substr(0, slash)).value_or(0);
      if (slash == std::string_view::npos || number > kMaxDay) return;
      if (number > kMonthCount) formats.insert(format);
      text.remove_prefix(slash + 1);
    }
  });
  return formats.size() == 1 ? *formats.begin() : "";
}

using SlashFormatReader = std::function<std::string_view()>;

class MeterReader {
 public:
  MeterReader(const grid::Network& network, const MeterFileOptions& options)
      : options_(options), ids_(list_meterable_ids(network)) {
    for (const auto* texts : {&network.names, &network.external_ids}) {
      for (const auto& [id, text] : *texts) {
        if (std::ranges::binary_search(ids_, id)) ids_by_name_[normalize_name(text)].insert(id);
      }
    }
  }

  [[nodiscard]] bool has_name(std::string_view text) const { return ids_by_name_.contains(normalize_name(text)); }

  // `read_slash_format` is called at most once, since it reads the whole file.
  void add_row(const CsvTable& table, const CsvRow& row, const SlashFormatReader& read_slash_format) {
    if (!row.error.empty()) throw InputError("{}", row.error);
    const auto read_cell = [&](std::string_view column, const auto& convert) {
      return call_with_error_context(column, [&] { return convert(table.get_text(row, column)); });
    };
    const auto read_energy = [&table](std::string_view text) {
      const std::optional<double> number = table.convert_number(text);
      if (number ? std::abs(*number) > kMaxEnergyKwh
                 : std::ranges::count(kMissingReadings, normalize_keyword(text)) == 0) {
        throw InputError("expected a number up to {:g}, or an empty cell for a missing reading, got {:?}",
                         kMaxEnergyKwh, text);
      }
      return number;
    };
    const Id id = read_cell("load", std::bind_front(&MeterReader::find_load, this));
    const StartTimes starts =
        read_cell("start", [&](std::string_view text) { return read_start(text, read_slash_format); });
    const int minutes = read_cell("minutes", std::bind_front(&MeterReader::read_minutes, this));
    const std::optional<double> active_kwh = read_cell("kwh", read_energy);
    const std::optional<double> reactive_kvarh = read_cell("kvarh", read_energy);
    if (active_kwh) add_interval(id, starts, minutes, *active_kwh, reactive_kvarh);
  }

  IntervalWeek take_week() { return std::move(week_); }

 private:
  Id find_load(std::string_view text) const {
    constexpr std::string_view kIdPrefix = "id:";
    const auto entry = ids_by_name_.find(normalize_name(text));
    std::set<Id> ids = entry == ids_by_name_.end() ? std::set<Id>() : entry->second;
    if (const auto id = parse_integer(text.substr(text.starts_with(kIdPrefix) ? kIdPrefix.size() : 0));
        id && std::ranges::binary_search(ids_, *id)) {
      ids.insert(*id);
    }
    if (ids.empty()) throw InputError("the network has no load or generator with the ID or name {:?}", text);
    if (ids.size() > 1) {
      throw InputError("{:?} is the ID or name of {}; write the ID as in id:{}", text, fmt::join(ids, ", "),
                       *ids.begin());
    }
    return *ids.begin();
  }

  StartTimes read_start(std::string_view text, const SlashFormatReader& read_slash_format) {
    if (const auto entry = starts_.find(text); entry != starts_.end()) return entry->second;
    std::optional<mqtt::Timestamp> timestamp = parse_start_time(std::string(text));
    const bool needs_slash_format = !timestamp && text.find('/') != std::string_view::npos;
    if (needs_slash_format) {
      if (!slash_format_) slash_format_ = read_slash_format();
      timestamp = parse_local_time(std::string(text), *slash_format_);
    }
    if (!timestamp || timestamp->time_ms < kFirstTimeMs) {
      throw InputError("expected a time since the year 2000 such as 2027-01-31T08:15+01:00, got {:?}{}", text,
                       needs_slash_format && slash_format_ == ""
                           ? "; the file's dates do not show whether the day or the month comes first"
                           : "");
    }
    const TimeZone& zone = options_.time_zone;
    // A meter's clock or a spreadsheet's rounding gives 08:59:59, which would overlap the previous interval.
    const std::int64_t local_ms = (timestamp->time_ms + (kMinuteMs / 2)) / kMinuteMs * kMinuteMs;
    const std::optional<std::int64_t> first_ms = timestamp->has_zone ? local_ms : zone.find_unix_time_ms(local_ms, 0);
    // It would hide the data that follows, until that date.
    if (first_ms ? *first_ms > options_.time_ms : local_ms > zone.get_local_time_ms(options_.time_ms)) {
      throw InputError("{:?} is in the future; check the time zone", text);
    }
    // A meter without daylight saving also reports the hour that the zone skips. Its last interval continues in the
    // next hour's second set of slots, because the interval before the skipped hour continues in the first.
    const std::int64_t next_hour_ms = local_ms + kHourMs - (local_ms % kHourMs);
    StartTimes times{first_ms ? locate_start(zone, *first_ms)
                              : StartTime{make_local_minute(local_ms, false), make_local_minute(next_hour_ms, true)}};
    if (const auto last_ms = zone.find_unix_time_ms(local_ms, local_ms + (kHoursPerDay * kHourMs));
        !timestamp->has_zone && last_ms && last_ms != first_ms) {
      times.push_back(locate_start(zone, *last_ms));
    }
    if (starts_.size() == kCachedStartLimit) starts_.clear();
    return starts_[std::string(text)] = times;
  }

  int read_minutes(std::string_view text) const {
    const std::optional<int> minutes = text.empty() ? options_.interval_minutes : parse_integer(text);
    if (!minutes || *minutes < 1 || *minutes > kMinutesPerHour) {
      throw InputError("expected the interval's length from 1 to {}, here or as interval_minutes, got {:?}",
                       kMinutesPerHour, text);
    }
    return *minutes;
  }

  LoadIntervals& find_or_add_load(Id id, std::int32_t day) {
    IntervalDay& loads = week_.at(protocol::get_weekday(day));
    LoadIntervals& load = loads[id];
    if (loads.size() > kMeteredLoadLimit) throw std::length_error("");
    return load;
  }

  // It takes the first of `starts` at which it overlaps nothing. A row that is repeated unchanged counts once.
  void add_interval(Id id, const StartTimes& starts, int minutes, double active_kwh,
                    std::optional<double> reactive_kvarh) {
    const double watts_per_kwh = 1e3 * kMinutesPerHour / minutes;
    const auto is_free = [&](const DatedInterval& part) {
      return find_or_add_load(id, part.day).find_overlap(part.day, part.interval) == nullptr;
    };
    const auto is_repeated = [&](const DatedInterval& part) {
      const MeteredInterval* const other = find_or_add_load(id, part.day).find_overlap(part.day, part.interval);
      return other != nullptr && other->first_slot == part.interval.first_slot &&
             other->minutes == part.interval.minutes && other->has_equal_powers(part.interval);
    };
    bool is_duplicate = false;
    for (const StartTime& start : starts) {
      const IntervalParts parts = split_interval(start, minutes, static_cast<float>(active_kwh * watts_per_kwh),
                                                 static_cast<float>(reactive_kvarh.value_or(NAN) * watts_per_kwh));
      if (std::ranges::all_of(parts, is_free)) {
        for (const auto& [day, interval] : parts) find_or_add_load(id, day).add_interval(day, interval);
        return;
      }
      is_duplicate = is_duplicate || std::ranges::all_of(parts, is_repeated);
    }
    if (!is_duplicate) {
      throw InputError("start: the interval overlaps an earlier one of load {}; add up the meters of one load", id);
    }
  }

  const MeterFileOptions& options_;
  std::vector<Id> ids_;
  std::map<std::string, std::set<Id>> ids_by_name_;        // by normalize_name
  std::map<std::string, StartTimes, std::less<>> starts_;  // by their text, which every load repeats
  std::optional<std::string_view> slash_format_;
  IntervalWeek week_;
};

}  // namespace

std::vector<Id> list_meterable_ids(const grid::Network& network) {
  std::vector<Id> ids;
  grid::visit_equipment(network, [&ids](grid::Component /*component*/, const auto& elements) {
    for (const auto& element : elements) {
      if constexpr (requires { element.p_specified; }) ids.push_back(element.id);
    }
  });
  std::ranges::sort(ids);
  return ids;
}

MeterFile parse_meter_file(std::string_view csv, const grid::Network& network, const MeterFileOptions& options) {
  MeterReader reader(network, options);
  const auto is_value = [&reader](const CsvTable& /*table*/, const CsvRow& row) {
    return reader.has_name(row.cells.front());
  };
  const CsvTable table(csv, kMeterColumns, is_value);
  MeterFile file{.ignored_columns = table.get_unknown_columns()};
  const SlashFormatReader read_slash_format = [&] { return find_slash_format(table, csv, is_value); };
  grid::ViolationList errors;
  std::size_t error_count = 0;
  table.visit_rows(csv, is_value, [&](const CsvRow& row) {
    ++file.row_count;
    try {
      reader.add_row(table, row, read_slash_format);
    } catch (const InputError& error) {
      errors.add(fmt::format("row {}", row.number), "", error.what());
      if (++error_count == grid::ViolationList::kDefaultLimit) errors.throw_if_any();
    } catch (const std::length_error&) {
      throw InputError("row {}: the file has more than {} loads", row.number, kMeteredLoadLimit);
    }
  });
  errors.throw_if_any();
  file.week = reader.take_week();
  if (std::ranges::all_of(file.week, [](const IntervalDay& day) { return day.empty(); }))
    throw InputError("no row has a value of kwh");
  return file;
}

}  // namespace gridse::telemetry
