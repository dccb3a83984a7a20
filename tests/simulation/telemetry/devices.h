#pragma once

// A feeder's switches and meters, and all that they have sent. They report through two brokers, of which one declares
// the device's times and one the arrival's, and through a phasor unit.

#include <deque>

#include "cluster/switch_table.h"
#include "simulation/random.h"
#include "simulation/run_log.h"
#include "support/simulated_link.h"

namespace gridse::simulation::telemetry {

inline constexpr Index kTimedSource = 0;
inline constexpr Index kUntimedSource = 1;
inline constexpr Index kPhasorSource = 2;
inline constexpr Index kSourceCount = 3;
inline constexpr Duration kHoldDuration{12'000};
inline constexpr Duration kStateTimeout{4000};

struct Scenario {
  gridse::telemetry::Timing timing;
  // Messages are also lost unnoticed, replayed, restored from an old disk, or only sometimes retained. The switches
  // then repeat their states, which expire after kStateTimeout.
  bool is_lossy = false;
};

struct Device {
  Index source = 0;
  std::string topic;
  bool is_retained = false;
  bool has_whole_seconds = false;
  Duration clock_error{0};
  bool has_had_wrong_clock = false;
  bool has_replayed = false;
  std::deque<Publication> recent_publications;
};

struct Switch : Device {
  protocol::SwitchKey key;
  grid::Component component = grid::Component::kLine;
  int highest_value = 1;
  // Each state with the time from which the device has reported it.
  std::vector<std::pair<std::int64_t, int>> history;
  std::int64_t last_report_time_ms = 0;
  bool has_equal_times = false;           // in two reports of different states
  std::set<std::int64_t> early_times_ms;  // of the reports that it sent while its clock was fast

  [[nodiscard]] int get_value() const { return history.back().second; }
};

struct Meter : Device {
  enum class Kind : std::uint8_t { kEverySnapshot, kHeld, kOnChange };
  enum class Content : std::uint8_t { kValue, kWithdrawal, kHeartbeat };
  // A value is its index plus 1.
  struct Sample {
    Content content = Content::kValue;
    std::int64_t send_time_ms = 0;
    std::int64_t time_ms = 0;  // the device's, or else send_time_ms
    bool is_newest = true;     // no earlier sample has a later time
    std::uint64_t last_sequence_number = 0;
  };

  Id sensor_id = 0;
  Kind kind = Kind::kEverySnapshot;
  bool is_voltage = false;  // so any switching ends its hold
  std::vector<Sample> samples;
};

const std::string& get_network_json();

class Devices {
 public:
  Devices(protocol::Simulation& simulation, const Scenario& scenario, Random random, RunLog& log);

  [[nodiscard]] gridse::telemetry::TelemetryModel make_model() const;
  // Starts the periodic messages.
  void start_reporting();
  // The following do nothing while the device's source is down.
  void operate_switch(Switch& device);
  void report_state(Switch& device);
  void report_invalid_state(Switch& device);
  void send_sample(Meter& meter, Meter::Content content);
  // Sends one of the last messages again, or all from it on.
  void replay_messages(Device& device);

  std::array<Broker, kSourceCount> brokers;
  std::vector<Switch> switches;
  std::vector<Meter> meters;
  bool has_faults = true;

 private:
  void run_periodically(Duration interval, const std::function<void()>& callback);
  [[nodiscard]] std::int64_t read_clock(const Device& device) const;
  void send_phasor_frame();
  void publish_payload(Device& device, std::string_view members, std::int64_t time_ms, Publication publication,
                       bool is_retained);
  void publish_message(Index source, Publication publication, bool is_retained);

  protocol::Simulation& simulation_;
  Scenario scenario_;
  Random random_;
  RunLog& log_;
  std::uint64_t publication_count_ = 0;
};

}  // namespace gridse::simulation::telemetry
