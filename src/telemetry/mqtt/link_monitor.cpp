#include "telemetry/mqtt/link_monitor.h"

#include <algorithm>

namespace gridse::telemetry::mqtt {
namespace {

constexpr Milliseconds kDelayResolution = 3 * LinkMonitor::kProbeInterval;
constexpr Milliseconds kStallDelay{500};
constexpr int kStalledProbeLimit = std::chrono::seconds(10) / LinkMonitor::kProbeInterval;
// A smaller backlog fits into the default send buffer of a TCP socket, so it has not entered the broker's queue.
constexpr std::size_t kSocketBufferSize = 16'384;

}  // namespace

void LinkMonitor::record_probe(int request_id, Time time) {
  probes_.push_back({request_id, time});
  probe_time_ = time;
  if (is_stalled_ || !min_round_trip_time_) ++stalled_probe_count_;
}

std::optional<LinkMonitor::Time> LinkMonitor::record_acknowledgement(int request_id, Time time) {
  const auto probe = std::ranges::find(probes_, request_id, &Probe::request_id);
  if (probe == probes_.end()) return std::nullopt;
  if (probe != probes_.begin()) has_gap_ = true;
  acknowledged_time_ = probe->time;
  probes_.erase(probes_.begin(), probe + 1);
  min_round_trip_time_ = std::min(min_round_trip_time_.value_or(Time::duration::max()), time - acknowledged_time_);
  if (!first_acknowledgement_time_) first_acknowledgement_time_ = time;
  const bool is_late = get_lag(time) > kDelayResolution || (is_stalled_ && !has_second_round_trip());
  if (acknowledged_time_ >= silence_end_time_) {
    silence_end_time_.reset();
    backlog_byte_count_ = 0;
  }
  if (is_late) return is_stalled_ ? std::nullopt : std::optional(acknowledged_time_);
  if (fetch_end_time_ && acknowledged_time_ >= *fetch_end_time_) fetch_end_time_.reset();
  is_stalled_ = false;
  stalled_probe_count_ = 0;
  return acknowledged_time_;
}

void LinkMonitor::record_poll(bool has_input, Time time) {
  if (min_round_trip_time_ || !probes_.empty()) {
    // The handshake before the first probe is no silence.
    const Time start_time = min_round_trip_time_ ? input_time_ : std::max(input_time_, probes_.front().time);
    const bool is_silent = time - start_time > kStallDelay;
    if (is_silent) silence_end_time_ = time;
    if (is_silent || (min_round_trip_time_ && !fetch_end_time_ && get_lag(time) > kStallDelay)) is_stalled_ = true;
  }
  if (has_input) input_time_ = time;
}

void LinkMonitor::record_message(std::size_t byte_count) {
  if (silence_end_time_) backlog_byte_count_ += byte_count;
  if (backlog_byte_count_ >= kSocketBufferSize) has_gap_ = true;
}

void LinkMonitor::begin_fetch() {
  fetch_end_time_ = Time::max();
  has_gap_ = false;
}

Milliseconds LinkMonitor::get_max_delay(Time time) const {
  // On a link with a long round trip time, every message is as old as one that has waited.
  const Time::duration lag = has_second_round_trip() ? std::max(get_lag(time), time - acknowledged_time_ - kStallDelay)
                                                     : time - acknowledged_time_;
  return lag > kDelayResolution ? std::chrono::ceil<Milliseconds>(lag) : Milliseconds(0);
}

bool LinkMonitor::has_second_round_trip() const {
  return acknowledged_time_ >= first_acknowledgement_time_.value_or(Time::max());
}

bool LinkMonitor::has_failed() const { return stalled_probe_count_ > kStalledProbeLimit; }

LinkMonitor::Time::duration LinkMonitor::get_lag(Time time) const {
  return time - acknowledged_time_ - min_round_trip_time_.value_or(Time::duration::zero());
}

}  // namespace gridse::telemetry::mqtt
