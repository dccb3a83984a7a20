#include "telemetry/meters/meter_file.h"

#include <boost/unordered/unordered_flat_map.hpp>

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

constexpr int kMinutesPerHour = 60;
constexpr std::int64_t kMinuteMs = 60'000;
constexpr std::int64_t kHourMs = kMinutesPerHour * kMinuteMs;
constexpr std::int64_t kFirstTimeMs = 946'684'800'000;  // the year 2000
constexpr double kMaxEnergyKwh = 1e7;
constexpr std::size_t kCachedStartLimit = 200'000;

struct HourSums {
  std::int32_t day = 0;
  std::uint64_t minute_mask = 0;  // of the minutes that the intervals cover
  // Each value is weighted by its minutes.
  double minutes = 0, p = 0, squared_p = 0;
  double q_minutes = 0, q = 0;
};

struct StartTime {
  std::int64_t local_minute = 0;
  bool is_repeated = false;  // by the end of daylight saving
};

// A data frame with a missing cell writes its column's integers as 15.0.
std::optional<int> parse_integer(std::string_view text) {
  return parse_number<int>(text.substr(0, text.size() - (text.ends_with(".0") || text.ends_with(",0") ? 2 : 0)));
}

// Also reads a spreadsheet's local times, except 01/02/2027, whose order of day and month depends on the locale.
std::optional<mqtt::Timestamp> parse_start_time(const std::string& text) {
  if (const auto timestamp = mqtt::parse_timestamp({.value = parse_number<double>(text), .text = text}))
    return timestamp;
  for (const std::string_view date_format : {"%d.%m.%E4Y", "%E4Y/%m/%d", "%d %b %E4Y", "%d-%b-%E4Y"}) {
    for (const std::string_view time_format : {"%H:%M", "%H:%M:%S"}) {
      cctz::time_point<Milliseconds> time;
      if (cctz::parse(fmt::format("{} {}", date_format, time_format), text, cctz::utc_time_zone(), &time)) {
        return mqtt::Timestamp{time.time_since_epoch().count(), false};
      }
    }
  }
  return std::nullopt;
}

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

  // An empty energy is a missing reading.
  void add_row(const CsvTable& table, const CsvRow& row) {
    if (!row.error.empty()) throw InputError("{}", row.error);
    const auto read_cell = [&](std::string_view column, const auto& convert) {
      return call_with_error_context(column, [&] { return convert(table.get_text(row, column)); });
    };
    const auto read_energy = [&table](std::string_view text) {
      const std::optional<double> number = table.convert_number(text);
      if (!text.empty() && !(number && std::abs(*number) <= kMaxEnergyKwh)) {
        throw InputError("expected a number up to {:g}, or an empty cell for a missing reading, got {:?}",
                         kMaxEnergyKwh, text);
      }
      return number;
    };
    const Id id = read_cell("load", std::bind_front(&MeterReader::find_load, this));
    const StartTime start = read_cell("start", std::bind_front(&MeterReader::read_start, this));
    const int minutes = read_cell("minutes", std::bind_front(&MeterReader::read_minutes, this));
    const std::optional<double> active_kwh = read_cell("kwh", read_energy);
    const std::optional<double> reactive_kvarh = read_cell("kvarh", read_energy);
    if (active_kwh) add_interval(id, start, minutes, *active_kwh, reactive_kvarh);
  }

  [[nodiscard]] MeteredWeek compute_week() const {
    MeteredWeek week;
    for (std::size_t day = 0; day < week.size(); ++day) {
      for (const auto& [id, all_sums] : sums_.at(day)) {
        std::ranges::transform(all_sums, week.at(day)[id].begin(), [](const HourSums& sums) {
          if (sums.day == 0) return MeteredHour();
          const double p = sums.p / sums.minutes;
          const double q = sums.q_minutes > 0 ? sums.q / sums.q_minutes : std::numeric_limits<double>::quiet_NaN();
          const double deviation = std::sqrt(std::max((sums.squared_p / sums.minutes) - (p * p), 0.0));
          return MeteredHour{sums.day, static_cast<float>(p), static_cast<float>(q), static_cast<float>(deviation)};
        });
      }
    }
    return week;
  }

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

  StartTime read_start(std::string_view text) {
    if (const auto entry = starts_.find(text); entry != starts_.end()) return entry->second;
    const auto timestamp = parse_start_time(std::string(text));
    if (!timestamp || timestamp->time_ms < kFirstTimeMs) {
      throw InputError("expected a time since the year 2000 such as 2027-01-31T08:15+01:00, got {:?}", text);
    }
    const TimeZone& zone = options_.time_zone;
    const std::int64_t local_ms = timestamp->has_zone ? zone.get_local_time_ms(timestamp->time_ms) : timestamp->time_ms;
    const std::optional<std::int64_t> first_ms = zone.find_unix_time_ms(local_ms, 0);
    // It would hide the data that follows, until that date.
    if (first_ms > options_.time_ms) throw InputError("{:?} is in the future; check the time zone", text);
    const bool is_repeated = first_ms != zone.find_unix_time_ms(local_ms, local_ms + (kHoursPerDay * kHourMs));
    if (starts_.size() == kCachedStartLimit) starts_.clear();
    return starts_[std::string(text)] = {local_ms / kMinuteMs, is_repeated};
  }

  int read_minutes(std::string_view text) const {
    const std::optional<int> minutes = text.empty() ? options_.interval_minutes : parse_integer(text);
    if (!minutes || *minutes < 1 || *minutes > kMinutesPerHour) {
      throw InputError("expected the interval's length from 1 to {}, here or as interval_minutes, got {:?}",
                       kMinutesPerHour, text);
    }
    return *minutes;
  }

  // It counts for the hour of its middle.
  void add_interval(Id id, StartTime start, int minutes, double active_kwh, std::optional<double> reactive_kvarh) {
    const std::int64_t hour = (start.local_minute + ((minutes - 1) / 2)) / kMinutesPerHour;
    const auto day = static_cast<std::int32_t>(hour / kHoursPerDay);
    auto& loads = sums_.at(protocol::get_weekday(day));
    HourSums& sums = loads[id].at(hour % kHoursPerDay);
    if (loads.size() > kMeteredLoadLimit) throw std::length_error("");
    if (day < sums.day) return;
    if (day > sums.day) sums = {day};
    std::uint64_t mask = 0;
    for (int minute = 0; minute < minutes; ++minute) mask |= 1ULL << ((start.local_minute + minute) % kMinutesPerHour);
    if ((sums.minute_mask & mask) != 0 && !start.is_repeated) {
      throw InputError("start: the interval overlaps an earlier one of load {}; add up the meters of one load", id);
    }
    const double watts_per_kwh = 1e3 * kMinutesPerHour / minutes;
    const double p = active_kwh * watts_per_kwh;
    sums.minute_mask |= mask;
    sums.minutes += minutes;
    sums.p += minutes * p;
    sums.squared_p += minutes * p * p;
    sums.q_minutes += reactive_kvarh ? minutes : 0;
    sums.q += minutes * reactive_kvarh.value_or(0) * watts_per_kwh;
  }

  const MeterFileOptions& options_;
  std::vector<Id> ids_;
  std::map<std::string, std::set<Id>> ids_by_name_;       // by normalize_name
  std::map<std::string, StartTime, std::less<>> starts_;  // by their text, which every load repeats
  std::array<std::unordered_map<Id, std::array<HourSums, kHoursPerDay>>, protocol::kDaysPerWeek> sums_;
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
  grid::ViolationList errors;
  std::size_t error_count = 0;
  table.visit_rows(csv, is_value, [&](const CsvRow& row) {
    ++file.row_count;
    try {
      reader.add_row(table, row);
    } catch (const InputError& error) {
      errors.add(fmt::format("row {}", row.number), "", error.what());
      if (++error_count == grid::ViolationList::kDefaultLimit) errors.throw_if_any();
    } catch (const std::length_error&) {
      throw InputError("row {}: the file has more than {} loads", row.number, kMeteredLoadLimit);
    }
  });
  errors.throw_if_any();
  file.week = reader.compute_week();
  if (std::ranges::all_of(file.week, &MeteredDay::empty)) throw InputError("no row has a value of kwh");
  return file;
}

}  // namespace gridse::telemetry
