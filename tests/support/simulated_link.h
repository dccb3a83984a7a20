#pragma once

// One gateway's connection to one source. It stands for the socket and for mqtt::Connection, and uses the production
// LinkMonitor and RetainedAudit.

#include "cluster/scheduling.h"
#include "support/simulation.h"
#include "telemetry/collector.h"
#include "telemetry/mqtt/retained_audit.h"

namespace gridse::simulation::telemetry {

using protocol::Duration;

struct Publication {
  gridse::telemetry::Message message;
  std::string payload;
  std::optional<std::size_t> meter_index;
  std::size_t sample_index = 0;  // into Meter::samples
  std::uint64_t sequence_number = 0;
};

// Passes on a source's messages. A phasor unit's retains nothing.
struct Broker {
  bool is_up = true;
  bool has_probes = true;                          // false for a phasor unit
  gridse::telemetry::mqtt::ClientOptions options;  // only state_topics is used
  std::map<std::string, Publication> retained;
  std::map<std::string, Publication> saved;                                    // on its disk
  std::map<std::string, std::function<void(const Publication&)>> subscribers;  // by gateway
};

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

  // The references must outlive the link.
  Link(protocol::Simulation& simulation, protocol::SimulatedNode& node, Index source, Broker& broker,
       const LinkFaults& faults, gridse::telemetry::Collector& collector, Clock get_time_ms, Observer on_publication);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link() { broker_.subscribers.erase(node_.get_node_name()); }

 private:
  using LinkMonitor = gridse::telemetry::mqtt::LinkMonitor;
  static constexpr Duration kReconnectDelay{250};
  // A small queue is full once its oldest packet has waited this long.
  static constexpr std::int64_t kQueueDurationMs = 700;
  static constexpr std::size_t kMessageSize = 50;
  static constexpr std::size_t kLargeMessageSize = 20'000;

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
  void send_retained_message(const std::string& topic);
  void send_packet(Packet packet);
  void read_packets();
  void handle_acknowledgement(int request_id);
  void report_gap();

  protocol::Simulation& simulation_;
  protocol::SimulatedNode& node_;
  protocol::CancellationScope scope_{node_};
  Index source_;
  Broker& broker_;
  const LinkFaults& faults_;
  gridse::telemetry::Collector& collector_;
  Clock get_time_ms_;
  Observer on_publication_;
  std::deque<Packet> packets_;
  std::optional<gridse::telemetry::mqtt::LinkMonitor> monitor_;  // while it is connected to a broker
  gridse::telemetry::mqtt::ClientOptions options_ = broker_.options;
  gridse::telemetry::mqtt::RetainedAudit audit_{options_};
  int request_id_ = 0;
  Time connect_time_;
  bool is_open_ = false;
  bool is_fetching_ = false;
  bool is_gap_reported_ = false;
};

inline Link::Link(protocol::Simulation& simulation, protocol::SimulatedNode& node, Index source, Broker& broker,
                  const LinkFaults& faults, gridse::telemetry::Collector& collector, Clock get_time_ms,
                  Observer on_publication)
    : simulation_(simulation),
      node_(node),
      source_(source),
      broker_(broker),
      faults_(faults),
      collector_(collector),
      get_time_ms_(std::move(get_time_ms)),
      on_publication_(std::move(on_publication)) {
  run_tick();
}

inline void Link::run_tick() {
  scope_.set_timer(LinkMonitor::kProbeInterval, [this] { run_tick(); });
  read_packets();
  // A broker that restarts forgets its subscribers.
  if (is_open_ && (faults_.cut_count > 0 || !broker_.subscribers.contains(node_.get_node_name()) ||
                   (monitor_ && monitor_->has_failed()))) {
    broker_.subscribers.erase(node_.get_node_name());
    packets_.clear();
    monitor_.reset();
    is_open_ = false;
    connect_time_ = get_time() + kReconnectDelay;
    get_status().mark_disconnected("the connection was lost");
  }
  if (!is_open_ && get_time() >= connect_time_ && broker_.is_up && faults_.cut_count == 0) connect_source();
  if (!monitor_) return;
  monitor_->record_probe(++request_id_, get_time());
  if (broker_.subscribers.contains(node_.get_node_name())) {
    send_packet({.kind = Packet::Kind::kAcknowledgement, .request_id = request_id_});
  }
}

inline void Link::connect_source() {
  is_open_ = true;
  broker_.subscribers[node_.get_node_name()] = [this](const Publication& publication) {
    if (faults_.silent_loss_count == 0) send_packet({.publication = publication});
  };
  if (!broker_.has_probes) {
    get_status().mark_connected();
  } else {
    monitor_.emplace(get_time());
    start_fetch();
  }
}

inline void Link::start_fetch() {
  monitor_->begin_fetch();
  audit_.begin_fetch();
  is_gap_reported_ = false;
  is_fetching_ = true;
  if (!broker_.subscribers.contains(node_.get_node_name())) return;
  for (const auto& [topic, publication] : broker_.retained) send_retained_message(topic);
  send_packet({.kind = Packet::Kind::kFetchEnd});
}

inline void Link::send_retained_message(const std::string& topic) {
  const auto entry = broker_.retained.find(topic);
  if (entry == broker_.retained.end() || !broker_.subscribers.contains(node_.get_node_name())) return;
  Publication publication = entry->second;
  publication.message.is_retained = true;
  send_packet({.publication = std::move(publication)});
}

inline void Link::send_packet(Packet packet) {
  packet.arrival_time_ms = simulation_.get_time_ms() + faults_.latency.count();
  if (monitor_ && faults_.has_small_queue && packet.kind != Packet::Kind::kFetchEnd && !packets_.empty() &&
      packet.arrival_time_ms - packets_.front().arrival_time_ms > kQueueDurationMs) {
    // It stands for the traffic that has filled the queue.
    if (packets_.back().kind == Packet::Kind::kLargeMessage) return;
    packet.kind = Packet::Kind::kLargeMessage;
  }
  packets_.push_back(std::move(packet));
  scope_.set_timer(faults_.latency, [this] { read_packets(); });
}

inline void Link::read_packets() {
  const auto has_input = [this] {
    return faults_.stall_count == 0 && !packets_.empty() &&
           packets_.front().arrival_time_ms <= simulation_.get_time_ms();
  };
  if (monitor_) {
    const bool was_stalled = monitor_->is_stalled();
    monitor_->record_poll(has_input(), get_time());
    if (monitor_->is_stalled() && !was_stalled) get_status().set_stalled(true);
  }
  // A connection that is cut ends within its backlog.
  for (int count = 0; has_input() && (faults_.cut_count == 0 || count < 3); ++count) {
    Packet packet = std::move(packets_.front());
    packets_.pop_front();
    if (packet.kind == Packet::Kind::kAcknowledgement) {
      handle_acknowledgement(packet.request_id);
    } else if (packet.kind == Packet::Kind::kFetchEnd) {
      is_fetching_ = false;
      monitor_->end_fetch(get_time());
      get_status().mark_connected();
    } else if (!monitor_) {
      on_publication_(packet.publication);
      collector_.handle_stream_message(source_, packet.publication.message, get_time_ms_());
    } else {
      monitor_->record_message(packet.kind == Packet::Kind::kLargeMessage ? kLargeMessageSize : kMessageSize);
      report_gap();
      if (packet.kind == Packet::Kind::kLargeMessage) continue;
      packet.publication.message.max_delay = monitor_->get_max_delay(get_time());
      packet.publication.message.max_age = monitor_->get_max_age(get_time());
      if (!audit_.check_message(packet.publication.message.group, packet.publication.payload,
                                monitor_->get_acknowledged_time(), get_time(), packet.publication.message)) {
        continue;
      }
      on_publication_(packet.publication);
      collector_.handle_message(source_, packet.publication.message, get_time_ms_());
    }
  }
}

inline void Link::handle_acknowledgement(int request_id) {
  const std::optional<Time> probe_time = monitor_->record_acknowledgement(request_id, get_time());
  report_gap();
  if (!probe_time) return;
  if (monitor_->has_gap()) {
    if (is_fetching_) return;
    get_status().mark_interrupted();
    start_fetch();
  }
  get_status().set_stalled(false);
  const std::int64_t time_ms = get_time_ms_();
  collector_.handle_progress(source_, time_ms - (get_time() - *probe_time) / Duration(1), time_ms);
  if (is_fetching_) return;
  for (const std::string& topic : audit_.take_due_topics(*probe_time, get_time())) send_retained_message(topic);
}

inline void Link::report_gap() {
  if (!monitor_->has_gap() || std::exchange(is_gap_reported_, true)) return;
  get_status().mark_interrupted();
  get_status().set_stalled(true);
}

}  // namespace gridse::simulation::telemetry
