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

inline constexpr std::int64_t kUnboundedTimeMs = std::numeric_limits<std::int64_t>::max();
// Without a stall, a source progresses in smaller steps than this, and a message reaches the gateways within it.
inline constexpr std::int64_t kArrivalToleranceMs = 500;

struct HoldRecord {
  std::optional<double> value;  // empty for a withdrawal, which ends the hold
  std::int64_t time_ms = 0;
  std::int64_t confirmation_time_ms = 0;  // from which it ages
  bool has_device_time = false;
  bool is_replaced = false;
  std::int64_t end_time_ms = kUnboundedTimeMs;  // the earliest time of its withdrawal
  // Precedes time_ms if the record was moved behind a withdrawal. It orders the samples that follow.
  std::int64_t sample_time_ms = time_ms;
  // Delivery::message_time_ms. A withdrawal gets the latest of the records that it follows.
  std::int64_t message_time_ms = 0;

  [[nodiscard]] std::int64_t get_send_time_ms() const { return std::max(time_ms, message_time_ms); }
};

// What stays true of a point whichever gateway has its last message. A copy adds to it.
struct PointFacts {
  static constexpr std::size_t kWithdrawalCount = 8;

  // The last one recorded. It may be announced ahead, so it does not apply to the snapshots before it. It is copied
  // because the log lacks a report that confirms an entry.
  TimeRange last_switching;
  std::int64_t earlier_switching_time_ms = 0;  // the latest end of all others, which applies to every snapshot
  // Ascending: the last withdrawals that arrived at their own time. Any other may be a last will, which has the time
  // of its connection, and which a later connection can repeat.
  std::vector<std::int64_t> withdrawal_times_ms;
};

// What one gateway knows of a point's messages. No outage clears it.
struct HoldState {
  // A value may be ahead of the oldest open snapshot by twice the wait, which is less than two periods.
  static constexpr std::size_t kRecordCount = 3;

  // Ascending by time; the newest of each period that ends with a snapshot.
  boost::container::small_vector<HoldRecord, kRecordCount> records;
  std::int64_t arrival_time_ms = 0;     // of its last message
  std::int64_t known_until_ms = 0;      // no later message was sent before this time
  bool is_retained = false;             // its last message was fetched, and so may have an unretained successor
  std::optional<double> undated_value;  // without records: that of a retained message without a time
};

// For another gateway.
struct HoldCopy : HoldState {
  PointFacts facts;
  // Every message from the arrival or the fetch of the last record up to this time was received.
  std::int64_t confirmable_until_ms = 0;
};

// The time in which a source's messages were lost or late. It starts at 0 if the connection was interrupted.
struct Outage {
  std::int64_t start_time_ms = 0;
  std::int64_t end_time_ms = kUnboundedTimeMs;
  std::int64_t arrival_time_ms = 0;  // while it lasts: of the last message, which may be older than a merged one

  bool operator==(const Outage&) const = default;
};

class Substitutes {
 public:
  struct Delivery {
    TimeRange arrival;
    bool is_retained = false;
    std::optional<std::int64_t> message_time_ms;  // a value's own time may be that of its last change
  };

  // The first two arguments must outlive this object.
  Substitutes(const TelemetryModel& model, const std::vector<SourceStatus>& statuses, Milliseconds period)
      : model_(model), statuses_(statuses), period_(period), continuities_(model.config.sources.size()) {}

  // Of two values with the same time, the later arrival stands unless it is retained. Returns false for a retained
  // value that a known message has superseded. A withdrawal that may be a last will supersedes newer values too.
  bool record_value(Index point, HoldRecord record, const Delivery& delivery);
  // States that the point's value has not changed up to `time_ms`. Has no effect if its source was interrupted since
  // the value arrived, because the message with a change may be lost. Returns whether it had an effect.
  bool confirm_value(Index point, std::int64_t time_ms, std::int64_t arrival_time_ms);
  // States that the point's newest value may have been replaced, so that nothing confirms it any more.
  void end_confirmation(Index point);
  // The point has this value since an unknown time, so a different one is no longer held. Returns whether one was.
  bool record_undated_value(Index point, std::optional<double> value, std::int64_t arrival_time_ms);
  // Each message that the source sent before `time_ms` has been delivered, or counted as an interruption.
  void record_progress(Index source, std::int64_t time_ms);
  // Takes another gateway's state if that covers this one's. Returns whether it did.
  bool merge_state(Index point, const HoldCopy& state, std::int64_t time_ms);
  // The topology changed during `time`. From its start on, the point's values from before its end are not held.
  void record_switching(Index point, TimeRange time, std::int64_t recorded_time_ms);
  // The recorded switchings that end during `time` may have happened as late as its end.
  void extend_switchings(TimeRange time, std::int64_t recorded_time_ms);
  // While it is set, no value is held, and values are still recorded.
  void set_holds_suspended(bool is_suspended) { are_holds_suspended_ = is_suspended; }

  [[nodiscard]] bool are_holds_suspended() const { return are_holds_suspended_; }
  [[nodiscard]] std::int64_t get_progress_time_ms(Index source) const { return continuities_[source].range.latest_ms; }
  [[nodiscard]] Outage get_last_outage(Index source) const;
  // Empty unless the point has had a message since `since_ms`, or a switching was recorded since `switching_since_ms`.
  // With a `since_ms` of 0, a merged message counts too.
  [[nodiscard]] std::optional<HoldCopy> find_state(Index point, std::int64_t since_ms,
                                                   std::int64_t switching_since_ms) const;
  [[nodiscard]] std::optional<LabelledValue> find_pseudo_value(Index point, std::int64_t snapshot_id) const;
  // Prefers a held value within its age limit to a pseudo-measurement.
  [[nodiscard]] std::optional<LabelledValue> find_substitute(Index point, std::int64_t snapshot_id) const;

 private:
  struct History {
    HoldState state;
    PointFacts facts;
    // The interruption counts of its source during which it has the point's last message, and can be confirmed.
    std::optional<std::uint32_t> current_count;
    std::optional<std::uint32_t> confirmable_count;
    std::int64_t update_time_ms = 0;  // the arrival of the last value or heartbeat
    std::int64_t switching_recorded_time_ms = 0;
    std::int64_t heartbeat_time_ms = 0;  // of the newest message that would have confirmed a value
    // Of another gateway's fetch of a message that may still be waiting for this one, which holds no value meanwhile.
    std::int64_t pending_fetch_time_ms = 0;
  };

  struct Continuity {
    std::optional<std::uint32_t> interruption_count;  // during `range`
    TimeRange range;                                  // in which all messages were received
    Outage last_outage;                               // that has ended
    std::int64_t arrival_time_ms = 0;                 // of the last value

    // Whether every message since `time_ms` was received. `current_count` is the source's interruption count.
    [[nodiscard]] bool is_complete_since(std::int64_t time_ms, std::uint32_t current_count) const {
      return interruption_count == current_count && time_ms >= range.earliest_ms;
    }
  };

  [[nodiscard]] std::uint32_t get_interruption_count(Index point) const;
  [[nodiscard]] std::int64_t get_known_until_ms(Index point, const History& history) const;
  bool merge_records(Index point, const HoldState& state);
  // Continues the confirmations of a value that another gateway has too. Returns whether `state` has a later one.
  bool merge_confirmation(Index point, const HoldCopy& state);
  static void order_after_withdrawal(HoldRecord& record, const Delivery& delivery, const HoldRecord& last);
  void insert_record(HoldRecord record, HoldState& state) const;
  [[nodiscard]] std::optional<LabelledValue> find_held_value(Index point_index, std::int64_t snapshot_id) const;
  [[nodiscard]] double compute_profile_factor(const std::string& profile, std::int64_t time_ms) const;

  const TelemetryModel& model_;
  const std::vector<SourceStatus>& statuses_;
  Milliseconds period_;
  boost::unordered_flat_map<Index, History> histories_;
  bool are_holds_suspended_ = false;
  std::vector<Continuity> continuities_;  // by source index
};

}  // namespace gridse::ingest
