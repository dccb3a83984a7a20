#pragma once

// Held values and pseudo-measurements, for the points that have no measurement at a snapshot and a rule for one.
//
// A held value is a last-writer-wins register. Two values with a device's time are ordered by it. Any other write is
// later than one that had arrived before it can have been sent. If their intervals overlap, as for a fetched write or
// one of a backlog, the write that is known for longer to be the point's last message wins. If two writes cannot be
// ordered, nothing is held.
//
// A held value is modelled as a random walk: variance = sigma^2 + drift^2 * age / age_limit.

#include <boost/container/small_vector.hpp>

#include "grid/reading.h"
#include "telemetry/model.h"
#include "telemetry/point_sample.h"

namespace gridse::telemetry {

struct LabelledValue {
  PointValue value;
  double sigma = 0;
  grid::Origin origin = grid::Origin::kMeasured;
  bool has_deadband = false;  // it is measured, and a working sensor may repeat it
};

struct HoldRecord {
  static constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();

  std::optional<double> value;            // empty for a withdrawal, which ends the hold
  std::int64_t time_ms = 0;               // from which it applies
  std::int64_t confirmation_time_ms = 0;  // from which it ages
  // Only an outstation's values have these, and no other gateway learns them.
  std::int64_t measured_snapshot_id = 0;   // as in Delivery
  std::int64_t oldest_snapshot_id = 0;     // likewise
  std::int64_t earliest_time_ms = kNever;  // from which it may have applied
  bool has_deadband = false;               // as in Delivery
};

struct HoldRegister {
  // A value may be ahead of the oldest open snapshot by twice the wait, which is less than two periods.
  static constexpr std::size_t kRecordCount = 3;

  // The last write, after those that still apply to an open snapshot.
  boost::container::small_vector<HoldRecord, kRecordCount> records;
  std::int64_t device_time_ms = 0;   // of the newest value; 0 if that had none
  std::int64_t sent_after_ms = 0;    // of the last write; 0 if that was fetched
  std::int64_t arrival_time_ms = 0;  // of the last write
  std::int64_t known_until_ms = 0;   // no later message was sent before this time
  bool is_fetched = false;           // so it may have an unretained successor
};

class Substitutes {
 public:
  // The first two arguments must outlive this object.
  Substitutes(const TelemetryModel& model, const std::vector<SourceStatus>& statuses, Milliseconds period)
      : model_(model),
        statuses_(statuses),
        period_ms_(period.count()),
        entries_(model.max_hold.count() > 0 ? model.map.points.size() : 0) {}

  void prefetch_point(Index point) const {
    if (!entries_.empty()) __builtin_prefetch(&entries_[point]);
  }
  // Except in the last two functions, the point must have a hold.
  void record_sample(const PointSample& sample, const Delivery& delivery);
  // `other` is from find_register of another gateway, and has a record.
  void merge_register(Index point, const HoldRegister& other);
  void clear_register(Index point);
  // The topology changed during `time`. From its start on, the point's values from before its end are not held.
  void record_switching(Index point, TimeRange time);
  // The topology may have changed at `time_ms`, while no gateway listened. An older fetched value is not held.
  void record_possible_switching(Index point, std::int64_t time_ms);
  // While it is set, no value is held, and values are still recorded.
  void set_holds_suspended(bool is_suspended) { are_holds_suspended_ = is_suspended; }

  [[nodiscard]] bool are_holds_suspended() const { return are_holds_suspended_; }
  // Empty unless the point has a record and, unless `since_ms` is 0, this gateway has had a sample of it since then.
  [[nodiscard]] std::optional<HoldRegister> find_register(Index point, std::int64_t since_ms) const;
  // Returns the time from which the point's last value ages, or 0 if it has none.
  [[nodiscard]] std::int64_t get_confirmation_time_ms(Index point) const;
  [[nodiscard]] std::optional<LabelledValue> find_pseudo_value(Index point, std::int64_t snapshot_id) const;
  // Prefers a held value within its age limit to a pseudo-measurement. That of an outstation may be measured.
  [[nodiscard]] std::optional<LabelledValue> find_substitute(Index point, std::int64_t snapshot_id) const;

 private:
  struct Entry {
    HoldRegister state;
    // The interruption counts of its source during which a successor would arrive, and a heartbeat confirms the value.
    // They differ for a fetched value.
    std::optional<std::uint32_t> current_count;
    std::optional<std::uint32_t> confirmable_count;
    std::int64_t update_time_ms = 0;  // the arrival of the last sample
    // A different write may have been sent up to this time. Nothing is held until the gateway's own messages tell.
    std::int64_t required_progress_ms = 0;
    // The last one recorded. It may be announced ahead, so it does not apply to the snapshots before it.
    TimeRange last_switching;
    std::int64_t earlier_switching_time_ms = 0;  // the latest end of all others
    std::int64_t possible_switching_time_ms = 0;
  };

  [[nodiscard]] const SourceStatus& get_status(Index point) const { return statuses_[*model_.point_sources[point]]; }
  [[nodiscard]] std::int64_t get_known_until_ms(Index point, const Entry& entry) const;
  void record_live_sample(const PointSample& sample, const Delivery& delivery, Entry& entry);
  void record_fetched_sample(const PointSample& sample, const Delivery& delivery, Entry& entry);
  // Whether the last record is an outstation's first since a switching that applies to the snapshot before that record.
  // It is then the nearest value for that snapshot, which may still be open.
  [[nodiscard]] bool is_first_after_switching(const Entry& entry) const;
  void append_record(HoldRecord record, HoldRegister& state, bool keeps_last_record = false) const;
  void take_last_write(const HoldRegister& other, HoldRegister& state) const;
  // Returns null unless a record applies to the snapshot, and no switching has ended it.
  [[nodiscard]] const HoldRecord* find_record(Index point, std::int64_t snapshot_id) const;
  [[nodiscard]] std::optional<LabelledValue> find_held_value(Index point_index, std::int64_t snapshot_id) const;
  [[nodiscard]] double compute_profile_factor(const std::string& profile, std::int64_t time_ms) const;

  const TelemetryModel& model_;
  const std::vector<SourceStatus>& statuses_;
  std::int64_t period_ms_;
  std::vector<Entry> entries_;  // by point index; empty if no point has a hold
  bool are_holds_suspended_ = false;
};

}  // namespace gridse::telemetry
