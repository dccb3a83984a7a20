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
// An outstation that is never idle is assumed to queue an event for no longer, beyond the tolerance. So its values are
// still confirmed, but no event is measured.
constexpr Milliseconds kMaxBacklogDelay{400};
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
  if (get_next_poll_time_ms() <= time_ms_) {
    if (requested_poll_time_ms_ && *requested_poll_time_ms_ <= time_ms_) {
      requested_poll_time_ms_.reset();
      earliest_requested_poll_time_ms_ = time_ms_ + timing_.period.count();
    }
    poll_ = {time_ms_, time_ms_};
    last_poll_time_ms_ = time_ms_;
    changed_addresses_.clear();
    status_.increment_counter("polls");
    session_->send_poll();
  }
  return std::min({supervise_requests(), get_next_probe_time_ms(), get_next_poll_time_ms()});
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
  return check_time_ms;
}

std::int64_t Master::get_next_lead_time_ms(std::int64_t time_ms, Milliseconds interval) const {
  return round_down(time_ms + lead_.count(), interval) + (interval - lead_).count();
}

std::int64_t Master::get_next_probe_time_ms() const {
  if (state_ == State::kStarting || probe_) return kNever;
  const std::int64_t earliest_time_ms = last_answer_time_ms_ + kMinProbePause.count();
  if (state_ == State::kDraining || (state_ == State::kFollowing && !status_.is_delivering())) return earliest_time_ms;
  const std::int64_t snapshot_id = round_down(last_probe_time_ms_ + lead_.count(), timing_.period);
  if (progress_time_ms_ >= std::max(snapshot_id, required_progress_ms_)) {
    return std::max(earliest_time_ms, get_next_lead_time_ms(last_probe_time_ms_, timing_.period));
  }
  // One probe has the snapshot's time.
  const std::int64_t next_time_ms = last_probe_time_ms_ + kProbeInterval.count();
  return std::max(earliest_time_ms,
                  last_probe_time_ms_ < snapshot_id ? std::min(next_time_ms, snapshot_id) : next_time_ms);
}

std::int64_t Master::get_next_poll_time_ms() const {
  if (state_ < State::kFirstPoll || poll_) return kNever;
  if (state_ == State::kFirstPoll) return time_ms_;
  const Milliseconds interval = std::max<std::int64_t>(options_.poll_interval / timing_.period, 1) * timing_.period;
  return std::min(get_next_lead_time_ms(last_poll_time_ms_, interval),
                  std::max(requested_poll_time_ms_.value_or(kNever), earliest_requested_poll_time_ms_));
}

void Master::set_state(State state) {
  state_ = state;
  state_time_ms_ = time_ms_;
}

void Master::handle_start() {
  status_.mark_connected();
  status_.set_stalled(true);
  set_state(State::kDraining);
}

void Master::handle_value(Value value) {
  if (state_ < State::kFirstPoll) {
    status_.increment_counter("discarded_values");
    return;
  }
  if (value.is_polled) {
    // The outstation may have read it before that event. If it has changed again, another event follows.
    if (changed_addresses_.contains(value.address)) return;
  } else {
    if (poll_) changed_addresses_.insert(value.address);
    // The topology log takes a state once it is known to have outlasted the previous report.
    if (value.kind != SampleKind::kScalar) required_progress_ms_ = time_ms_ + protocol::kClockToleranceMs + 1;
  }
  Message& message = messages_.emplace_back(Message{.group = std::move(value.address)});
  if (value.number && !std::isfinite(*value.number)) value.number.reset();
  message.samples.push_back({.value = value.number, .kind = value.kind});
  // The tag of a polled value is that of its last change.
  if (value.time_tag_ms && !value.is_polled) {
    message.time_ms = options_.time_zone.find_unix_time_ms(*value.time_tag_ms, time_ms_);
  }
  const std::int64_t earliest_time_ms = value.is_polled ? last_poll_time_ms_ : progress_time_ms_ + 1;
  message.max_delay = Milliseconds(std::max<std::int64_t>(time_ms_ - earliest_time_ms, 0));
}

void Master::deliver_messages() {
  if (!messages_.empty()) handlers_.on_messages(messages_, time_ms_);
  messages_.clear();
}

void Master::handle_response_part() {
  if (probe_) probe_->activity_time_ms = time_ms_;
  if (poll_) poll_->activity_time_ms = time_ms_;
}

void Master::handle_probe_answer(bool has_backlog) {
  if (!probe_) return;
  const std::int64_t probe_time_ms = std::exchange(probe_, std::nullopt)->send_time_ms;
  const std::int64_t previous_time_ms = std::exchange(last_probe_time_ms_, probe_time_ms);
  last_answer_time_ms_ = time_ms_;
  std::int64_t complete_time_ms = session_->can_probe_overtake_events() ? previous_time_ms : probe_time_ms;
  if (has_backlog) complete_time_ms = probe_time_ms - (kMaxBacklogDelay + timing_.tolerance).count();
  progress_time_ms_ = std::max(progress_time_ms_, complete_time_ms);
  // A poll from before a gap must end first.
  if (state_ == State::kDraining && !poll_ &&
      (has_backlog ? Milliseconds(time_ms_ - state_time_ms_) >= options_.timeout
                   : complete_time_ms >= state_time_ms_)) {
    set_state(State::kFirstPoll);
  }
  if (state_ != State::kFollowing) return;
  deliver_messages();
  status_.set_stalled(false);
  handlers_.on_progress(progress_time_ms_, time_ms_);
}

void Master::handle_poll_end() {
  poll_.reset();
  if (state_ == State::kFirstPoll) set_state(State::kFollowing);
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
