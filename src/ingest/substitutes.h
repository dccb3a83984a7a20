#pragma once

// Held values and pseudo-measurements, for the points that have no measurement at a snapshot and a rule for one.
//
// A held value is modelled as a random walk: variance = sigma^2 + drift^2 * age / age_limit.

#include <boost/container/small_vector.hpp>

#include "grid/reading.h"
#include "ingest/model.h"

namespace gridse::ingest {

struct LabelledValue {
  PointValue value;
  double sigma = 0;
  grid::Origin origin = grid::Origin::kMeasured;
};

// The times between which something happened. They differ for a message without a time that may have waited.
struct TimeRange {
  std::int64_t earliest_ms = 0;
  std::int64_t latest_ms = 0;
};

class Substitutes {
 public:
  // `model` must outlive this object.
  Substitutes(const TelemetryModel& model, Milliseconds period)
      : model_(model), period_(period), first_hold_times_ms_(model.config.sources.size()) {}

  // Of two values with the same time, the later arrival stands.
  // An empty `value` ends the hold. `interruption_count` is that of the point's source.
  void record_value(Index point, TimeRange time, std::optional<double> value, std::uint32_t interruption_count);
  // States that the point's value has not changed up to `time_ms`. Has no effect if its source was interrupted since
  // the value arrived, because the message with a change may be lost. Returns whether it had an effect.
  bool confirm_value(Index point, std::int64_t time_ms, std::uint32_t interruption_count);
  // States that the point's newest value may have been replaced, so that nothing confirms it any more.
  void end_confirmation(Index point);
  // The point has this value since an unknown time, so a different one is no longer held.
  void record_undated_value(Index point, std::optional<double> value);
  // Discards the point's values if its source was interrupted since the newest arrived.
  void discard_interrupted_values(Index point, std::uint32_t interruption_count);
  // The topology changed during `time`. From its start on, the point's values from before its end are not held.
  void record_switching(Index point, TimeRange time);
  // The recorded switchings that end during `time` may have happened as late as its end.
  void extend_switchings(TimeRange time);
  // While it is set, no value is held, and values are still recorded.
  void set_holds_suspended(bool is_suspended) { are_holds_suspended_ = is_suspended; }
  // Another gateway has messages of the source that this one has not received yet, or has received too late to date
  // them. The source's values are not held for the snapshots before `end_time_ms`.
  void mark_source_behind(Index source, std::int64_t end_time_ms) {
    first_hold_times_ms_[source] = std::max(first_hold_times_ms_[source], end_time_ms);
  }
  void mark_source_current(Index source, std::int64_t time_ms) {
    first_hold_times_ms_[source] = std::min(first_hold_times_ms_[source], time_ms);
  }

  [[nodiscard]] bool are_holds_suspended() const { return are_holds_suspended_; }
  // Whether a gateway without this one's outages, the last of which ended at `outage_time_ms`, may hold a newer value.
  [[nodiscard]] bool may_lack_value(Index point, std::int64_t snapshot_id, std::uint32_t interruption_count,
                                    std::int64_t outage_time_ms) const;
  [[nodiscard]] std::optional<LabelledValue> find_pseudo_value(Index point, std::int64_t snapshot_id) const;
  // Prefers a held value within its age limit to a pseudo-measurement.
  [[nodiscard]] std::optional<LabelledValue> find_substitute(Index point, std::int64_t snapshot_id) const;

 private:
  struct Record {
    std::optional<double> value;
    std::int64_t time_ms = 0;
    std::int64_t confirmation_time_ms = 0;
    std::uint32_t interruption_count = 0;
    bool is_replaced = false;
    std::int64_t end_time_ms = std::numeric_limits<std::int64_t>::max();  // the earliest time of its withdrawal
  };
  // A value may be ahead of the oldest open snapshot by twice the wait, which is less than two periods.
  static constexpr std::size_t kRecordCount = 3;
  struct History {
    // Ascending by time; the newest of each period that ends with a snapshot.
    boost::container::small_vector<Record, kRecordCount> records;
    std::int64_t heartbeat_time_ms = 0;  // of the newest message that would have confirmed a value
    // The last one recorded. It may be announced ahead, so it does not apply to the snapshots before it.
    TimeRange last_switching;
    std::int64_t earlier_switching_time_ms = 0;  // the latest end of all others, which applies to every snapshot
  };

  [[nodiscard]] std::optional<LabelledValue> find_held_value(Index point_index, std::int64_t snapshot_id) const;
  [[nodiscard]] double compute_profile_factor(const std::string& profile, std::int64_t time_ms) const;

  const TelemetryModel& model_;
  Milliseconds period_;
  boost::unordered_flat_map<Index, History> histories_;
  bool are_holds_suspended_ = false;
  std::vector<std::int64_t> first_hold_times_ms_;  // by source index
};

}  // namespace gridse::ingest
