#include "telemetry/outstation/master.h"

#include "cluster/switch_table.h"
#include "common/input_error.h"
#include "telemetry/dnp3/session.h"
#include "telemetry/iec104/session.h"

namespace gridse::telemetry::outstation {
namespace {

constexpr Milliseconds kProbeInterval{50};
// After an answer, so that a backlog has the time to show.
constexpr Milliseconds kMinProbePause{20};
// Beyond two round trips, so that the outstation has finished sending and can read the repeated confirmation.
constexpr Milliseconds kConfirmationRetryDelay{100};
// A point that no poll includes may be sent cyclically.
constexpr Milliseconds kMaxUnpolledAge{60'000};
// A smaller step back, as in the estimate of the cluster's time under load, only delays the next probe.
constexpr Milliseconds kMaxClockStep{1000};
constexpr int kStallsPerTimeout = 4;
constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max();

std::int64_t round_down(std::int64_t time_ms, Milliseconds interval) { return time_ms - time_ms % interval.count(); }

}  // namespace

Master::Master(const ClientOptions& options, std::size_t gateway_index, MasterTiming timing, SourceStatus& status,
               MasterHandlers handlers, std::function<void(std::string)> send_bytes, std::int64_t time_ms)
    : options_(options),
      timing_(timing),
      lead_(std::min({2 * kProbeInterval, timing.tolerance, timing.period / 2})),
      status_(status),
      handlers_(std::move(handlers)),
      send_bytes_(std::move(send_bytes)),
      time_ms_(time_ms) {
  if (options.protocol == Protocol::kIec104) {
    session_ = iec104::make_session(options.common_addresses, *this, status);
  } else {
    const std::uint16_t master_address = options.master_addresses[gateway_index % options.master_addresses.size()];
    session_ = dnp3::make_session({.outstation = options.outstation_address, .master = master_address}, *this);
  }
  queue_.emplace(!session_->can_probe_overtake_events(), timing.tolerance);
}

std::int64_t Master::handle_bytes(std::string_view bytes, std::int64_t time_ms) {
  time_ms_ = std::max(time_ms_, time_ms);
  session_->handle_bytes(bytes);
  deliver_messages();
  return handle_tick(time_ms);
}

std::int64_t Master::handle_tick(std::int64_t time_ms) {
  if (Milliseconds(time_ms_ - time_ms) > kMaxClockStep) throw InputError("the cluster's clock has been set back");
  time_ms_ = std::max(time_ms_, time_ms);
  if (get_next_probe_time_ms() <= time_ms_) {
    probe_ = {time_ms_, time_ms_};
    session_->send_probe();
  }
  if (get_next_poll_time_ms() <= time_ms_) send_poll();
  return std::min({supervise_requests(), get_next_probe_time_ms(), get_next_poll_time_ms()});
}

void Master::send_poll() {
  if (requested_poll_time_ms_ && *requested_poll_time_ms_ <= time_ms_) {
    requested_poll_time_ms_.reset();
    earliest_requested_poll_time_ms_ = time_ms_ + timing_.period.count();
  }
  poll_ = {time_ms_, time_ms_, std::exchange(has_missed_events_, false)};
  last_poll_time_ms_ = time_ms_;
  ++poll_count_;
  status_.increment_counter("polls");
  session_->send_poll();
}

void Master::request_poll(std::int64_t time_ms) {
  if (time_ms > last_poll_time_ms_) requested_poll_time_ms_ = std::max(requested_poll_time_ms_.value_or(0), time_ms);
}

std::int64_t Master::supervise_requests() {
  std::int64_t check_time_ms = kNever;
  const auto is_overdue = [&](std::int64_t start_time_ms, Milliseconds limit) {
    if (time_ms_ >= start_time_ms + limit.count()) return true;
    check_time_ms = std::min(check_time_ms, start_time_ms + limit.count());
    return false;
  };
  const auto check_timeout = [&](std::int64_t start_time_ms, const auto& request) {
    if (is_overdue(start_time_ms, options_.timeout)) {
      throw InputError("no answer to {} within {} ms", request, options_.timeout.count());
    }
  };
  if (state_ == State::kStarting) check_timeout(state_time_ms_, session_->describe_start());
  if (poll_) check_timeout(poll_->activity_time_ms, "a poll");
  if (probe_) {
    check_timeout(probe_->activity_time_ms, "a probe");
    if (is_overdue(probe_->activity_time_ms, options_.timeout / kStallsPerTimeout)) status_.set_stalled(true);
  }
  for (const std::optional<Request>& request : {probe_, poll_}) {
    if (request && is_overdue(request->activity_time_ms, 2 * queue_->get_round_trip() + kConfirmationRetryDelay)) {
      session_->repeat_confirmation();
    }
  }
  return check_time_ms;
}

std::int64_t Master::get_next_lead_time_ms(std::int64_t time_ms, Milliseconds interval, Milliseconds lead) {
  return round_down(time_ms + lead.count(), interval) + (interval - lead).count();
}

// The probe at the lead separates the events that count as before the snapshot from the later ones. If its answer
// misses the snapshot, an earlier probe takes the events of the rest of the period.
std::int64_t Master::get_next_probe_time_ms() const {
  if (state_ == State::kStarting || probe_) return kNever;
  const std::int64_t earliest_time_ms = last_answer_time_ms_ + kMinProbePause.count();
  if (state_ == State::kDraining || (state_ == State::kFollowing && !status_.is_delivering())) return earliest_time_ms;
  const Milliseconds cycle = queue_->get_round_trip() + kMinProbePause;
  const Milliseconds lead = cycle <= lead_ ? lead_ : std::min(lead_ + cycle + kMinProbePause, timing_.period / 2);
  const std::int64_t snapshot_id = round_down(last_probe_time_ms_ + lead.count(), timing_.period);
  if (progress_time_ms_ >= std::max(snapshot_id, required_progress_ms_)) {
    return std::max(earliest_time_ms, get_next_lead_time_ms(last_probe_time_ms_, timing_.period, lead));
  }
  const std::int64_t time_ms = std::max(earliest_time_ms, last_probe_time_ms_ + kProbeInterval.count());
  for (const std::int64_t fixed_time_ms : {snapshot_id - lead_.count(), snapshot_id}) {
    if (last_probe_time_ms_ < fixed_time_ms && time_ms + cycle.count() > fixed_time_ms) {
      return std::max(earliest_time_ms, fixed_time_ms);
    }
  }
  return time_ms;
}

std::int64_t Master::get_next_poll_time_ms() const {
  if (state_ < State::kFirstPoll || poll_) return kNever;
  if (state_ == State::kFirstPoll) return time_ms_;
  const Milliseconds interval = std::max<std::int64_t>(options_.poll_interval / timing_.period, 1) * timing_.period;
  return std::min({has_missed_events_ ? get_next_lead_time_ms(last_poll_time_ms_, timing_.period, {})
                                      : get_next_lead_time_ms(last_poll_time_ms_, interval, lead_),
                   retry_delay_.count() > 0 ? last_poll_end_time_ms_ + retry_delay_.count() : kNever,
                   std::max(requested_poll_time_ms_.value_or(kNever), earliest_requested_poll_time_ms_)});
}

void Master::set_state(State state) {
  state_ = state;
  state_time_ms_ = time_ms_;
  if (state == State::kDraining) queue_->reset_state(time_ms_);
}

void Master::handle_start() {
  status_.mark_connected();
  status_.set_stalled(true);
  set_state(State::kDraining);
}

void Master::handle_value(Value value) {
  const bool is_state = value.kind != SampleKind::kScalar;
  // The tag of a polled value is that of its last change.
  const bool has_tag = value.time_tag_ms && !value.is_polled && !timing_.ignores_time_tags;
  const std::optional<std::int64_t> tag_ms =
      has_tag ? options_.time_zone.find_unix_time_ms(*value.time_tag_ms, time_ms_) : std::optional<std::int64_t>();
  if (tag_ms && handlers_.on_time_tag) handlers_.on_time_tag(*tag_ms, time_ms_);
  if (value.is_polled) queue_->record_polled_value(time_ms_);
  const bool may_be_copy = is_state && !value.is_polled && state_ >= State::kFirstPoll && record_state_event(value);
  const bool is_usable = value.is_polled || (queue_->record_event(is_state, tag_ms, last_poll_time_ms_, time_ms_) &&
                                             !session_->is_losing_events() && !may_be_copy);
  if (state_ < State::kFirstPoll || !is_usable) {
    status_.increment_counter("discarded_values");
    if (state_ < State::kFirstPoll) return;
    has_missed_events_ = true;
    if (is_state) request_poll(std::max(time_ms_, last_poll_time_ms_ + 1));
    return;
  }
  apply_value(std::move(value), tag_ms);
}

void Master::apply_value(Value value, std::optional<std::int64_t> tag_ms) {
  const bool is_state = value.kind != SampleKind::kScalar;
  PointState& point = points_[value.address];
  point.kind = value.kind;
  const std::optional<std::int64_t> withdrawn_progress_ms = std::exchange(point.withdrawn_progress_ms, std::nullopt);
  if (value.is_polled) {
    point.polled_count = poll_count_;
    // The outstation may have read it before that event. If it has changed again, another event follows.
    if (poll_ && point.event_count == poll_count_ && !has_missed_events_) return;
  } else {
    point.event_count = poll_count_;
    point.event_time_ms = time_ms_;
    // The topology log takes a state once it is known to have outlasted the previous report.
    if (is_state) required_progress_ms_ = time_ms_ + protocol::kClockToleranceMs + 1;
  }
  point.number = value.number;
  gap_count_ += has_missed_events_ || (poll_ && poll_->replaces_events) ? 1 : 0;
  point.deadband.record_value(value.number, value.is_polled, gap_count_);
  // A value that stands for events has their bounds, and so is not measured.
  const bool is_event = !value.is_polled || (state_ == State::kFollowing && poll_ && poll_->replaces_events);
  std::int64_t earliest_time_ms = is_event ? progress_time_ms_ + 1 : last_poll_time_ms_;
  // No progress has confirmed a state since its withdrawal, which may have been too short to mark an estimate.
  if (is_state && withdrawn_progress_ms) earliest_time_ms = std::min(earliest_time_ms, *withdrawn_progress_ms + 1);
  add_message(std::move(value.address), value.kind, value.number, earliest_time_ms);
  messages_.back().time_ms = tag_ms;
  if (value.is_polled) messages_.back().poll_time_ms = poll_request_time_ms_;
  messages_.back().has_deadband = value.is_polled && point.deadband.has_deadband();
}

// With IEC 104's double transmission, each change is sent without a tag at once, and with one at a lower priority.
bool Master::record_state_event(const Value& value) {
  const auto entry = points_.find(value.address);
  if (entry == points_.end()) return false;
  PointState& point = entry->second;
  const bool is_change = value.number != point.number;
  if (!value.time_tag_ms) {
    point.untagged_change_count += is_change ? 1 : 0;
    return false;
  }
  if (point.untagged_change_count == 0) return false;
  --point.untagged_change_count;
  return is_change;
}

void Master::add_message(std::string address, SampleKind kind, std::optional<double> number,
                         std::int64_t earliest_time_ms) {
  Message& message = messages_.emplace_back(Message{.group = std::move(address)});
  if (number && !std::isfinite(*number)) number.reset();
  message.samples.push_back({.value = number, .kind = kind});
  message.max_delay = Milliseconds(std::max<std::int64_t>(time_ms_ - earliest_time_ms, 0));
  message.round_trip = queue_->get_round_trip();
  message.has_fast_clock = queue_->has_fast_clock(time_ms_);
}

void Master::withdraw_omitted_points(bool is_poll_refused) {
  bool needs_retry = is_poll_refused;
  for (auto& [address, point] : points_) {
    if (std::max(point.polled_count, point.event_count) == poll_count_ ||
        (point.polled_count == 0 && Milliseconds(time_ms_ - point.event_time_ms) <= kMaxUnpolledAge)) {
      continue;
    }
    needs_retry |= point.polled_count != 0;
    if (point.withdrawn_progress_ms) continue;
    point.withdrawn_progress_ms = progress_time_ms_;
    status_.increment_counter("omitted_values");
    add_message(address, point.kind, std::nullopt, last_poll_time_ms_);
  }
  retry_delay_ = needs_retry ? std::clamp(2 * retry_delay_, timing_.period, options_.poll_interval + timing_.period)
                             : Milliseconds(0);
}

void Master::deliver_messages() {
  if (!messages_.empty()) handlers_.on_messages(messages_, time_ms_);
  messages_.clear();
}

void Master::handle_response_part() {
  if (probe_) probe_->activity_time_ms = time_ms_;
  if (poll_) poll_->activity_time_ms = time_ms_;
}

void Master::report_progress() {
  deliver_messages();
  status_.set_stalled(false);
  handlers_.on_progress(progress_time_ms_, time_ms_);
}

void Master::handle_probe_answer(bool has_backlog) {
  if (!probe_) return;
  const std::int64_t probe_time_ms = std::exchange(probe_, std::nullopt)->send_time_ms;
  const bool overlaps_poll = poll_ || last_poll_end_time_ms_ > last_answer_time_ms_;
  const std::optional<std::int64_t> complete_time_ms = queue_->record_answer(
      {probe_time_ms, std::exchange(last_probe_time_ms_, probe_time_ms), has_backlog, overlaps_poll}, time_ms_);
  last_answer_time_ms_ = time_ms_;
  if (session_->is_losing_events()) has_missed_events_ = true;
  if (complete_time_ms && !has_missed_events_ && !(poll_ && poll_->replaces_events)) {
    progress_time_ms_ = std::max(progress_time_ms_, *complete_time_ms);
  }
  // A poll from before a gap must end first.
  if (state_ == State::kDraining && !poll_ &&
      (complete_time_ms >= state_time_ms_ || session_->is_losing_events() ||
       Milliseconds(time_ms_ - state_time_ms_) >= QueueMonitor::kMaxEventDelay)) {
    set_state(State::kFirstPoll);
    // The events before it have been discarded.
    has_missed_events_ = true;
  }
  if (state_ == State::kFollowing) report_progress();
}

void Master::handle_refusal(std::string_view reason) {
  status_.record_error("refused_polls", reason);
  if (poll_) poll_->is_refused = true;
}

void Master::handle_poll_end() {
  const Request poll = *std::exchange(poll_, std::nullopt);
  last_poll_end_time_ms_ = time_ms_;
  if (state_ < State::kFirstPoll) return;
  withdraw_omitted_points(poll.is_refused);
  if (state_ == State::kFirstPoll) {
    set_state(State::kFollowing);
    // The probes continue until a silence can have proved the queue current.
    if (session_->can_probe_overtake_events()) required_progress_ms_ = time_ms_ + QueueMonitor::kMaxEventDelay.count();
  }
  if (!poll.replaces_events) return;
  progress_time_ms_ = std::max(progress_time_ms_, poll.send_time_ms);
  report_progress();
}

void Master::handle_gap(std::string_view reason) {
  if (state_ < State::kFirstPoll) return;
  deliver_messages();
  status_.record_error("delivery_gaps", reason);
  status_.mark_interrupted();
  status_.set_stalled(true);
  set_state(State::kDraining);
}

}  // namespace gridse::telemetry::outstation
