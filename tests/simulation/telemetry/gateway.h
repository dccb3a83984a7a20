#pragma once

// One run of a gateway's telemetry: the production state machines, connected as in telemetry/telemetry.cpp.

#include "gateway/ingest.h"
#include "reader/reader.h"
#include "simulation/telemetry/devices.h"

namespace gridse::simulation::telemetry {

struct GatewayFaults {
  std::array<LinkFaults, kSourceCount> links;
  Duration clock_error{0};  // beyond that of its cluster time
};

// What a run of a gateway has been given.
struct Receipts {
  struct Sample {
    std::size_t sample_index = 0;
    std::uint64_t sequence_number = 0;
    std::int64_t arrival_time_ms = 0;
  };

  std::map<std::size_t, std::vector<Sample>> samples;    // by meter index; those that were not fetched
  std::map<std::string, std::int64_t> arrival_times_ms;  // by topic
  std::int64_t start_time_ms = 0;
  std::int64_t recorded_time_ms = 0;  // of the last change that it has read
};

class Gateway final : public protocol::Role {
 public:
  using FrameHandler = std::function<void(const Gateway&, const gridse::telemetry::StreamFrame&)>;

  struct Context {
    protocol::Simulation& simulation;
    const protocol::ClusterDescription& cluster;
    gridse::telemetry::TelemetryModel& model;
    gridse::telemetry::Timing timing;
    Devices& devices;
    FrameHandler on_frame;
    // The largest error of any gateway's time so far.
    std::int64_t max_clock_error_ms = 0;
  };

  Gateway(Context& context, protocol::SimulatedNode& node, protocol::Ingest& ingest, const GatewayFaults& faults);

  void start() override;
  void handle_message(const std::string& sender, const protocol::Envelope& message) override;
  void fill_report(protocol::NodeReport& report) const override;

  [[nodiscard]] const std::string& get_name() const { return node_.get_node_name(); }
  [[nodiscard]] const Receipts& get_receipts() const { return receipts_; }

 private:
  void start_when_time_is_known();
  [[nodiscard]] std::int64_t get_time_ms() const;
  void record_publication(const Publication& publication);
  void release_due_frames();

  Context& context_;
  protocol::SimulatedNode& node_;
  protocol::Ingest& ingest_;
  const GatewayFaults& faults_;
  protocol::Reader reader_;
  Receipts receipts_;
  std::unique_ptr<gridse::telemetry::Collector> collector_;
  std::optional<gridse::telemetry::TopologyFollower> follower_;
  std::list<Link> links_;
};

}  // namespace gridse::simulation::telemetry
