#include "telemetry/outstation/queue_monitor.h"

namespace gridse::telemetry::outstation {
namespace {

// After the last tag that was ahead.
constexpr Milliseconds kFastClockDuration{3'600'000};

}  // namespace

void QueueMonitor::reset_state(std::int64_t time_ms) {
  is_current_ = false;
  activity_time_ms_ = time_ms;
}

bool QueueMonitor::record_event(bool is_state, std::optional<std::int64_t> time_tag_ms, std::int64_t poll_time_ms,
                                std::int64_t time_ms) {
  activity_time_ms_ = time_ms;
  late_lag_.reset();
  if (has_lasting_backlog()) is_current_ = false;
  if (time_tag_ms) {
    const Milliseconds lag(time_ms - *time_tag_ms);
    if (lag < -tolerance_) fast_clock_end_time_ms_ = time_ms + kFastClockDuration.count();
    if (!is_current_ && *time_tag_ms >= poll_time_ms && !has_fast_clock(time_ms) &&
        lag <= get_round_trip() + get_max_delay()) {
      is_current_ = true;
      backlog_duration_ = {};
      min_lag_ = std::min(lag, get_round_trip());
    }
    if (lag > min_lag_.value_or(get_round_trip()) + get_max_delay()) {
      late_lag_ = lag;
    } else if (is_current_) {
      min_lag_ = std::min(lag, min_lag_.value_or(get_round_trip()));
      timely_event_time_ms_ = time_ms;
    }
  }
  // A busy link without tags never proves its queue current. A poll for each of its states is affordable, but one for
  // each measurement is not.
  return is_current_ || !(is_state || has_lasting_backlog() || time_tag_ms.value_or(time_ms) < poll_time_ms);
}

std::optional<std::int64_t> QueueMonitor::record_answer(const Probe& probe, std::int64_t time_ms) {
  const Milliseconds round_trip(time_ms - probe.send_time_ms);
  if (!probe.overlaps_poll)
    round_trips_ = {round_trip, probe.previous_send_time_ms == 0 ? round_trip : round_trips_[0]};
  const bool is_empty =
      is_probe_exact_ ? !probe.has_backlog : Milliseconds(probe.send_time_ms - activity_time_ms_) >= kMaxEventDelay;
  if (is_empty) {
    is_current_ = true;
    // No backlog has followed that event, so the outstation's clock may be slow.
    if (late_lag_ && !is_probe_exact_) min_lag_ = late_lag_;
    late_lag_.reset();
  }
  if (!probe.has_backlog && !late_lag_) {
    backlog_duration_ = {};
    return is_probe_exact_ ? probe.send_time_ms : probe.previous_send_time_ms;
  }
  if (is_current_ && !late_lag_ && timely_event_time_ms_ >= probe.previous_send_time_ms) {
    backlog_duration_ = {};
    return std::min(probe.send_time_ms, timely_event_time_ms_) - get_max_delay().count();
  }
  // The first probe of a snapshot counts the frames of a whole period, so only its own round trip is added.
  const Milliseconds interval(probe.send_time_ms - probe.previous_send_time_ms);
  if (!probe.overlaps_poll)
    backlog_duration_ += backlog_duration_.count() > 0 ? interval : round_trip + Milliseconds(1);
  return std::nullopt;
}

}  // namespace gridse::telemetry::outstation
