#pragma once

// The parameters that a seed fixes before the run: the cluster's shape, the fault mode and the timeline.
//
//   start_time_ms ... fault_start_ms ... fault_end_ms ... recovery_time_ms ... last_snapshot_id

#include <set>
#include <string>

#include "cluster/cluster.h"
#include "simulation/random.h"
#include "simulation/random_network.h"

namespace gridse::simulation {

using protocol::NodeRole;
using protocol::SnapshotId;
using protocol::TopologyVersion;
using NodeSet = std::set<std::string>;

enum class FaultMode : std::uint8_t {
  kNone,
  // Any number of faults, all on `faulty_machines`. They must not cost a snapshot.
  kTolerated,
  // Faults on any nodes at once. They may cost snapshots until `recovery_time_ms`.
  kOverlapping,
};

struct Scenario {
  FaultMode fault_mode = FaultMode::kNone;
  protocol::ClusterDescription cluster;
  // `tolerated_failures` machines or those of one site. Only there does a store's clock jump alone. Empty under
  // FaultMode::kNone.
  std::set<std::string> faulty_machines;
  // Also the renewal interval of plans.
  std::size_t archive_record_count = 0;
  std::size_t inline_update_byte_limit = 0;
  NetworkShape network_shape;
  Index zone_size = 0;
  Index area_size = 0;
  // Upper bounds without a fault: on the duration of one message or task, and on the error of a clock.
  Duration latency{};
  Duration clock_skew{};
  // Added to each message between two sites.
  Duration site_delay{};
  // The probability that a frame is late or is never sent.
  double late_frame_probability = 0;
  // Each stream has its own delay and jitter, which add up to at most get_punctuality_limit().
  bool has_stream_delays = false;
  // One stream sends nothing before this time.
  std::int64_t dead_stream_return_ms = 0;

  std::int64_t start_time_ms = 0;
  std::int64_t fault_start_ms = 0;
  std::int64_t fault_end_ms = 0;
  std::int64_t recovery_time_ms = 0;
  SnapshotId last_snapshot_id = 0;

  // A frame sent this long after its snapshot's time reaches the workers before the input cutoff.
  [[nodiscard]] Duration get_punctuality_limit() const {
    return cluster.cutoffs.inputs - clock_skew - (8 * latency) - site_delay;
  }
  [[nodiscard]] NodeSet get_all_nodes() const;
  [[nodiscard]] NodeSet get_machine_nodes(const std::set<std::string>& machines) const;
  [[nodiscard]] bool has_sites() const { return !cluster.nodes.front().site.empty(); }
  // Returns the machines of one site, or `tolerated_failures` machines.
  std::set<std::string> draw_tolerated_machines(Random& random) const;
  // Returns a time in [fault_start_ms, fault_end_ms), most often one at which a snapshot is in flight.
  std::int64_t draw_event_time(Random& random) const;
  [[nodiscard]] std::string format_parameters() const;
};

std::string_view get_mode_name(FaultMode mode);

Scenario draw_scenario(Random random);
// Like draw_scenario, with 3 to 40 substations and up to as many areas.
Scenario draw_area_scenario(Random random);

using ScenarioSource = std::function<Scenario(Random)>;

}  // namespace gridse::simulation
