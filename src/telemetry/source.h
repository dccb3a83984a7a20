#pragma once

// A source is one connection to a phasor unit, a concentrator, a broker or an outstation. It turns its protocol into
// messages, and knows nothing of the network. A value's address is SOURCE/GROUP#KEY.

#include <algorithm>
#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace gridse::telemetry {

using Milliseconds = std::chrono::milliseconds;

inline std::int64_t get_wall_time_ms() { return std::chrono::system_clock::now().time_since_epoch() / Milliseconds(1); }

enum class SampleKind : std::uint8_t {
  kScalar,
  kVoltagePhasor,
  kCurrentPhasor,
  kBoolean,
  kEmptyContainer,
  // An outstation states these types.
  kSinglePoint,
  kDoublePoint,
  kStepPosition,
};

// What the numbers of a status mean. No message shows that, because 1 is closed in one encoding and open in the other.
enum class StatusEncoding : std::uint8_t {
  kUndeclared,
  kSinglePoint,  // 0 is open, and 1 closed
  kDoublePoint,  // 1 is open, and 2 closed
};

struct Sample {
  std::string key;              // a channel name or a JSON key
  std::optional<double> value;  // finite; the magnitude of a phasor; empty if the device marks it as invalid
  std::optional<double> angle;  // of a synchronized phasor, in rad
  double angle_sigma = 0;       // the part that the device's clock error causes
  SampleKind kind = SampleKind::kScalar;
  std::string text;        // of a boolean, or of a string that is no number
  std::string_view error;  // why `value` is empty, if that is worth reporting for a mapped sample; static storage
  // If `key` has the index of an array element that has a name: the key that selects this element by that name.
  std::string named_key;
};

// Returns the sample's text or number for a message.
std::string describe_value(const Sample& sample);

struct Message {
  std::string group;                    // a PMU ID, a topic, or the address of an outstation's point
  std::optional<std::int64_t> time_ms;  // Unix time of the measurement; not negative
  bool is_retained = false;             // a broker stored it, so its arrival time says nothing about its age
  std::vector<Sample> samples;
  std::string time_error;                                          // why the payload's time is unusable
  std::optional<std::chrono::steady_clock::time_point> read_time;  // if another thread read it
  Milliseconds max_delay{};             // how long it may have waited before it was read, beyond the link's latency
  std::optional<Milliseconds> max_age;  // when it was read, including that latency
  Milliseconds round_trip{};            // of an outstation's link
  std::optional<std::int64_t> poll_time_ms;  // when the request for this value was sent
  bool has_fast_clock = false;               // that outstation's time tags have been ahead
  bool has_deadband = false;                 // it is polled, and a working sensor may repeat it
  bool is_unsynchronized = false;            // the device states that its clock may be wrong
  bool is_audited = false;                   // it was not delivered live; see mqtt/retained_audit.h
  bool repeats_payload = false;              // it is audited, and equals a recent message
  bool is_withheld = false;                  // its samples were sent, but this gateway cannot use them
};

class SourceStatus {
 public:
  explicit SourceStatus(std::string name) : name_(std::move(name)) {}

  // `counter` must have static storage duration.
  void increment_counter(std::string_view counter, std::uint64_t amount = 1);
  // Also logs `error`, at most once in ten seconds.
  void record_error(std::string_view counter, std::string_view error);
  // Only the client of an outstation states it.
  void mark_connecting() { is_connecting_ = true; }
  void mark_connected();
  void mark_disconnected(std::string_view reason);
  // Records that a message may have been lost, as a disconnection also does.
  void mark_interrupted() { ++interruption_count_; }
  // A stalled connection is open, but its messages are overdue.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  // Another gateway has the connection to an outstation for one master.
  void set_standby(bool is_standby) { is_standby_ = is_standby; }
  // See ProgressHandler. It has no effect while the source is not connected.
  void record_progress(std::int64_t progress_time_ms, std::int64_t time_ms);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] bool is_connecting() const { return is_connecting_; }
  [[nodiscard]] bool is_standby() const { return is_standby_ && !is_connected_; }
  [[nodiscard]] bool is_delivering() const { return is_connected_ && !is_stalled_; }
  [[nodiscard]] std::uint32_t get_interruption_count() const { return interruption_count_; }
  // Both return the last progress, or 0. The second considers only the time with that interruption count.
  [[nodiscard]] std::int64_t get_progress_time_ms() const {
    return spans_.empty() ? 0 : spans_.back().progress_time_ms;
  }
  [[nodiscard]] std::int64_t get_progress_time_ms(std::uint32_t interruption_count) const;
  // Whether each message that was sent after `time_ms` has been delivered, or is still to come.
  [[nodiscard]] bool is_complete_since(std::int64_t time_ms) const;
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }
  [[nodiscard]] const std::map<std::string_view, std::uint64_t>& get_counters() const { return counters_; }

 private:
  // A time without an interruption.
  struct Span {
    std::uint32_t interruption_count = 0;
    std::int64_t start_time_ms = 0;
    std::int64_t progress_time_ms = 0;
  };

  std::string name_;
  std::deque<Span> spans_;  // the last few
  bool is_connected_ = false;
  bool is_connecting_ = false;
  bool is_stalled_ = false;
  bool is_standby_ = false;
  std::uint32_t interruption_count_ = 0;
  std::string last_error_;
  std::chrono::steady_clock::time_point next_log_time_;
  std::map<std::string_view, std::uint64_t> counters_;
};

using MessageHandler = std::function<void(const Message&)>;
// States that each message that the peer sent before `time` has been delivered, or counted as an interruption.
using ProgressHandler = std::function<void(std::chrono::steady_clock::time_point time)>;

// Connects on construction, reconnects after any failure, and calls its MessageHandler on its event loop.
class Source {
 public:
  virtual ~Source() = default;

  // Only an outstation needs these. It waits for the permission before it connects.
  virtual void set_link_permitted(bool /*is_permitted*/) {}
  // Its values from before the cluster time `time_ms` are obsolete.
  virtual void request_poll(std::int64_t /*time_ms*/) {}
};

}  // namespace gridse::telemetry
