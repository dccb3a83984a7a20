#include "telemetry/meters/metered_intervals.h"

#include "cluster/record_codec.h"
#include "common/compression.h"
#include "records/calibration/metered_intervals.pb.h"

namespace gridse::telemetry {
namespace {

using protocol::kHoursPerDay;
using HourIntervals = std::vector<MeteredInterval>;

auto select_hour(const std::vector<MeteredInterval>& intervals, int hour) {
  return std::ranges::equal_range(intervals, hour, {}, &MeteredInterval::get_hour);
}

MeteredHour get_stored_hour(const protocol::MeteredDay& record, int load_index, int hour) {
  const int index = (load_index * kHoursPerDay) + hour;
  return {record.days().at(index), record.p().at(index), record.q().at(index), record.deviations().at(index)};
}

template <typename Record>
Record decode_day_record(std::string_view content) {
  return content.empty() ? Record() : protocol::decode_record<Record>(decompress_content(content));
}

std::vector<MeteredInterval> list_stored_intervals(const protocol::MeteredIntervals& record, Id id) {
  std::vector<MeteredInterval> intervals;
  const auto entry = std::partition_point(record.loads().begin(), record.loads().end(),
                                          [id](const auto& load) { return load.id() < id; });
  if (entry == record.loads().end() || entry->id() != id) return intervals;
  const protocol::MeteredIntervals::Load& columns = *entry;
  intervals.reserve(columns.first_slots_size());
  for (int index = 0; index < columns.first_slots_size(); ++index) {
    intervals.push_back({static_cast<std::uint16_t>(columns.first_slots(index)),
                         static_cast<std::uint16_t>(columns.minutes().at(index)), columns.p().at(index),
                         columns.q().at(index)});
  }
  return intervals;
}

MeteredInterval make_whole_hour(int hour, const MeteredHour& summary) {
  return {static_cast<std::uint16_t>(hour * kSlotsPerHour), kMinutesPerHour, summary.p, summary.q};
}

// Returns `older` with the minutes that `newer` covers replaced. Adjacent intervals with equal powers become one.
HourIntervals overlay_intervals(int hour, const HourIntervals& older, const HourIntervals& newer) {
  std::array<const MeteredInterval*, kSlotsPerHour> slots{};
  for (const HourIntervals* list : {&older, &newer}) {
    for (const MeteredInterval& interval : *list) {
      std::ranges::fill(std::span(slots).subspan(interval.first_slot % kSlotsPerHour, interval.minutes), &interval);
    }
  }
  HourIntervals intervals;
  const MeteredInterval* previous = nullptr;
  for (int slot = hour * kSlotsPerHour; const MeteredInterval* const source : slots) {
    if (source != nullptr) {
      if (previous == nullptr || !previous->has_equal_powers(*source)) {
        intervals.push_back({static_cast<std::uint16_t>(slot), 0, source->p, source->q});
      }
      ++intervals.back().minutes;
    }
    previous = source;
    ++slot;
  }
  return intervals;
}

MeteredHour summarize_hour(std::int32_t day, const HourIntervals& intervals) {
  double minutes = 0, p_sum = 0, squared_p_sum = 0, q_minutes = 0, q_sum = 0;
  for (const MeteredInterval& interval : intervals) {
    const double weight = interval.minutes;
    minutes += weight;
    p_sum += weight * interval.p;
    squared_p_sum += weight * interval.p * interval.p;
    if (std::isnan(interval.q)) continue;
    q_minutes += weight;
    q_sum += weight * interval.q;
  }
  const double p = p_sum / minutes;
  return {day, round_mantissa(p), round_mantissa(q_minutes > 0 ? q_sum / q_minutes : NAN),
          round_mantissa(std::sqrt(std::max((squared_p_sum / minutes) - (p * p), 0.0)))};
}

// Appends one load's hours to `merged`, and returns its intervals. `load_index` is its index in `stored`, if that has
// it.
protocol::MeteredIntervals::Load merge_load(const LoadIntervals& update, const protocol::MeteredDay& stored,
                                            std::optional<int> load_index,
                                            const std::vector<MeteredInterval>& stored_intervals,
                                            protocol::MeteredDay& merged) {
  protocol::MeteredIntervals::Load columns;
  for (int hour = 0; hour < kHoursPerDay; ++hour) {
    MeteredHour summary = load_index ? get_stored_hour(stored, *load_index, hour) : MeteredHour();
    const auto stored_range = select_hour(stored_intervals, hour);
    HourIntervals intervals(stored_range.begin(), stored_range.end());
    if (const std::int32_t day = update.days.at(hour); day != 0 && day >= summary.day) {
      if (intervals.empty()) intervals = {make_whole_hour(hour, summary)};
      if (day > summary.day) intervals.clear();
      HourIntervals newer;
      for (const auto& [first_slot, minutes, p, q] : select_hour(update.intervals, hour)) {
        newer.push_back({first_slot, minutes, round_mantissa(p), round_mantissa(q)});
      }
      intervals = overlay_intervals(hour, intervals, newer);
      summary = summarize_hour(day, intervals);
      if (intervals.size() == 1 && intervals[0].first_slot % kSlotsPerHour == 0 &&
          intervals[0].minutes == kMinutesPerHour) {
        intervals.clear();
      }
    }
    merged.add_days(summary.day);
    merged.add_p(summary.p);
    merged.add_q(summary.q);
    merged.add_deviations(summary.deviation);
    for (const MeteredInterval& interval : intervals) {
      columns.add_first_slots(interval.first_slot);
      columns.add_minutes(interval.minutes);
      columns.add_p(interval.p);
      columns.add_q(interval.q);
    }
  }
  return columns;
}

}  // namespace

const MeteredInterval* LoadIntervals::find_overlap(std::int32_t day, const MeteredInterval& interval) const {
  if (day != days.at(interval.get_hour())) return nullptr;
  const auto entry = std::ranges::partition_point(
      intervals, [&](const MeteredInterval& other) { return other.first_slot + other.minutes <= interval.first_slot; });
  return entry != intervals.end() && entry->first_slot < interval.first_slot + interval.minutes ? &*entry : nullptr;
}

void LoadIntervals::add_interval(std::int32_t day, const MeteredInterval& interval) {
  std::int32_t& newest_day = days.at(interval.get_hour());
  if (day < newest_day) return;
  if (std::exchange(newest_day, day) != day) {
    const auto outdated = select_hour(intervals, interval.get_hour());
    intervals.erase(outdated.begin(), outdated.end());
  }
  intervals.insert(std::ranges::upper_bound(intervals, interval.first_slot, {}, &MeteredInterval::first_slot),
                   interval);
}

StoredDay merge_intervals(const IntervalDay& update, StoredDay day, std::span<const Id> load_ids) {
  const auto stored = decode_day_record<protocol::MeteredDay>(day.hours);
  const auto is_kept = [load_ids](Id id) { return std::ranges::binary_search(load_ids, id); };
  if (!day.intervals.empty() && update.empty() && std::ranges::all_of(stored.ids(), is_kept)) return day;
  const auto stored_intervals = decode_day_record<protocol::MeteredIntervals>(day.intervals);
  std::map<Id, std::optional<int>> load_indices;
  for (const auto& [id, intervals] : update) load_indices.try_emplace(id);
  for (int index = 0; const Id id : stored.ids()) load_indices[id] = index++;
  protocol::MeteredDay merged;
  protocol::MeteredIntervals merged_intervals;
  const LoadIntervals no_intervals;
  for (const auto& [id, load_index] : load_indices) {
    if (!is_kept(id)) continue;
    merged.add_ids(id);
    const auto entry = update.find(id);
    protocol::MeteredIntervals::Load load = merge_load(entry == update.end() ? no_intervals : entry->second, stored,
                                                       load_index, list_stored_intervals(stored_intervals, id), merged);
    load.set_id(id);
    if (!load.first_slots().empty()) *merged_intervals.add_loads() = std::move(load);
  }
  return {compress_content(protocol::encode_record(std::move(merged))),
          compress_content(protocol::encode_record(std::move(merged_intervals)))};
}

MeteredDay decode_metered_day(std::string_view content) {
  const auto record = decode_day_record<protocol::MeteredDay>(content);
  MeteredDay day;
  for (int load_index = 0; const Id id : record.ids()) {
    for (int hour = 0; MeteredHour & summary : day[id]) summary = get_stored_hour(record, load_index, hour++);
    ++load_index;
  }
  return day;
}

}  // namespace gridse::telemetry
