#pragma once

// One gateway's connection to one source. It stands for the socket and for mqtt::Connection, and uses the production
// LinkMonitor.

#include "simulation/telemetry/devices.h"
#include "telemetry/collector.h"
#include "telemetry/mqtt/link_monitor.h"

namespace gridse::simulation::telemetry {

// They outlast a restart of the gateway. A count is that of the faults in progress.
struct LinkFaults {
  Duration latency{1};
  int stall_count = 0;
  int cut_count = 0;
  int silent_loss_count = 0;     // of messages, but not of acknowledgements
  bool has_small_queue = false;  // the broker drops what follows a backlog
};

class Link {
 public:
  using Clock = std::function<std::int64_t()>;
  // Receives each publication just before the collector does.
  using Observer = std::function<void(const Publication&)>;

  // The references must outlive the link, and `node` must not outlive it.
  Link(protocol::Simulation& simulation, protocol::SimulatedNode& node, Index source, Broker& broker,
       const LinkFaults& faults, gridse::telemetry::Collector& collector, Clock get_time_ms, Observer on_publication);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link() { broker_.subscribers.erase(node_.get_node_name()); }

 private:
  using Time = gridse::telemetry::mqtt::LinkMonitor::Time;
  struct Packet {
    enum class Kind : std::uint8_t { kMessage, kAcknowledgement, kFetchEnd, kLargeMessage };

    Kind kind = Kind::kMessage;
    Publication publication;
    int request_id = 0;
    std::int64_t arrival_time_ms = 0;
  };

  [[nodiscard]] Time get_time() const { return Time(node_.get_monotonic_time()); }
  [[nodiscard]] gridse::telemetry::SourceStatus& get_status() const { return collector_.get_statuses()[source_]; }
  void run_tick();
  void connect_source();
  void start_fetch();
  void send_packet(Packet packet);
  void read_packets();
  void handle_acknowledgement(int request_id);
  void report_gap();

  protocol::Simulation& simulation_;
  protocol::SimulatedNode& node_;
  Index source_;
  Broker& broker_;
  const LinkFaults& faults_;
  gridse::telemetry::Collector& collector_;
  Clock get_time_ms_;
  Observer on_publication_;
  std::deque<Packet> packets_;
  std::optional<gridse::telemetry::mqtt::LinkMonitor> monitor_;  // while it is connected to a broker
  int request_id_ = 0;
  Time connect_time_;
  bool is_open_ = false;
  bool is_fetching_ = false;
  bool is_gap_reported_ = false;
};

}  // namespace gridse::simulation::telemetry
