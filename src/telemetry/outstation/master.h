#pragma once

// Supervises one connection to an outstation, whatever its protocol. It has no clock and does no I/O.
//
// It first discards the events that the outstation has buffered, because they could follow newer polled values. Then it
// polls all values, and from then on follows the events. Probes around each snapshot's time show up to when the events
// are complete. That is the source's progress, which confirms the unchanged values and bounds the age of the next
// event. While the events cannot be trusted (queue_monitor.h) or are being lost, a poll at each snapshot replaces them,
// and only its end is progress. A point that a poll omits becomes invalid.

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>

#include "telemetry/outstation/deadband_detector.h"
#include "telemetry/outstation/options.h"
#include "telemetry/outstation/queue_monitor.h"
#include "telemetry/outstation/session.h"

namespace gridse::telemetry::outstation {

struct MasterTiming {
  Milliseconds period{};
  Milliseconds tolerance{};  // as in SourceConfig
  bool ignores_time_tags = false;
};

// All times are the cluster's.
struct MasterHandlers {
  std::function<void(std::span<const Message>, std::int64_t time_ms)> on_messages;
  std::function<void(std::int64_t progress_time_ms, std::int64_t time_ms)> on_progress;
  // Optional. It also gets the tags of the discarded events.
  std::function<void(std::int64_t tag_ms, std::int64_t time_ms)> on_time_tag;
};

class Master final : private SessionListener {
 public:
  // The references must outlive this object. `status` is connected once the outstation has answered, and stalled until
  // its values are complete.
  Master(const ClientOptions& options, std::size_t gateway_index, MasterTiming timing, SourceStatus& status,
         MasterHandlers handlers, std::function<void(std::string)> send_bytes, std::int64_t time_ms);

  // Both return the time at which to call handle_tick, and throw InputError if the connection must be replaced.
  std::int64_t handle_bytes(std::string_view bytes, std::int64_t time_ms);
  std::int64_t handle_tick(std::int64_t time_ms);
  // Unless a poll has begun since `time_ms`, one begins then, or a period after the last one that was requested.
  void request_poll(std::int64_t time_ms);

 private:
  enum class State : std::uint8_t { kStarting, kDraining, kFirstPoll, kFollowing };
  struct Request {
    std::int64_t send_time_ms = 0;
    std::int64_t activity_time_ms = 0;  // of its response's last part, or else send_time_ms
    // Of a poll.
    bool replaces_events = false;
    bool is_refused = false;
  };
  struct PointState {
    SampleKind kind = SampleKind::kScalar;
    // The number of polls that had been sent at its last polled value and at its last event, or 0.
    std::uint64_t polled_count = 0;
    std::uint64_t event_count = 0;
    std::int64_t event_time_ms = 0;
    std::optional<std::int64_t> withdrawn_progress_ms;  // the last progress before a poll omitted it
    DeadbandDetector deadband;
    // Of a state: its last value, and its changes without a tag that no event with one has followed.
    std::optional<double> number;
    std::uint64_t untagged_change_count = 0;
  };

  void send_bytes(std::string bytes) override { send_bytes_(std::move(bytes)); }
  void handle_start() override;
  void handle_value(Value value) override;
  void handle_poll_request() override { poll_request_time_ms_ = time_ms_; }
  void handle_response_part() override;
  void handle_probe_answer(bool has_backlog) override;
  void handle_refusal(std::string_view reason) override;
  void handle_poll_end() override;
  void handle_gap(std::string_view reason) override;

  void set_state(State state);
  void send_poll();
  void apply_value(Value value, std::optional<std::int64_t> tag_ms);
  void add_message(std::string address, SampleKind kind, std::optional<double> number, std::int64_t earliest_time_ms);
  // Returns whether the event may be the late, tagged copy of a state that has changed again since.
  bool record_state_event(const Value& value);
  void withdraw_omitted_points(bool is_poll_refused);
  void deliver_messages();
  void report_progress();
  // Returns the time of the next check.
  std::int64_t supervise_requests();
  // Returns the first time after `time_ms` that precedes a multiple of `interval` by `lead`.
  [[nodiscard]] static std::int64_t get_next_lead_time_ms(std::int64_t time_ms, Milliseconds interval,
                                                          Milliseconds lead);
  [[nodiscard]] std::int64_t get_next_probe_time_ms() const;
  [[nodiscard]] std::int64_t get_next_poll_time_ms() const;

  const ClientOptions& options_;
  MasterTiming timing_;
  Milliseconds lead_;  // of a regular poll, and the least of a snapshot's first probe
  SourceStatus& status_;
  MasterHandlers handlers_;
  std::function<void(std::string)> send_bytes_;

  std::int64_t time_ms_;  // of the current call
  State state_ = State::kStarting;
  std::int64_t state_time_ms_ = time_ms_;
  std::optional<Request> probe_;
  std::optional<Request> poll_;
  std::int64_t last_probe_time_ms_ = 0;  // of the last answered one
  std::int64_t last_answer_time_ms_ = 0;
  std::int64_t last_poll_time_ms_ = 0;
  std::int64_t poll_request_time_ms_ = 0;  // of its last request
  std::optional<std::int64_t> requested_poll_time_ms_;
  std::int64_t earliest_requested_poll_time_ms_ = 0;
  std::int64_t progress_time_ms_ = 0;
  std::int64_t required_progress_ms_ = 0;
  std::int64_t last_poll_end_time_ms_ = 0;
  std::uint64_t poll_count_ = 0;
  bool has_missed_events_ = false;  // since the last poll was sent
  std::uint64_t gap_count_ = 0;     // as in DeadbandDetector
  // Of the poll that requests the omitted points again; 0 without any.
  Milliseconds retry_delay_{};
  boost::unordered_flat_map<std::string, PointState> points_;  // by address
  std::optional<QueueMonitor> queue_;                          // from the start of the session
  std::vector<Message> messages_;
  std::unique_ptr<Session> session_;  // last, because it sends at once
};

}  // namespace gridse::telemetry::outstation
