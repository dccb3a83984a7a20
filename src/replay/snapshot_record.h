#pragma once

// The replayer's assessment of one snapshot.

#include <future>
#include <limits>
#include <span>

#include "grid/network.h"
#include "replay/received_estimate.h"

namespace gridse::replay {

struct ErrorStatistics {
  std::uint64_t sample_count = 0;
  double sum_of_squares = 0;
  double maximum = 0;

  void add_sample(double error);
  void merge_samples(const ErrorStatistics& other);
  // Both are empty without samples.
  [[nodiscard]] std::optional<double> get_rms() const;
  [[nodiscard]] std::optional<double> get_maximum() const;
};

struct Proportion {
  std::uint64_t match_count = 0;
  std::uint64_t sample_count = 0;

  void add_sample(bool is_match);
  void merge_samples(const Proportion& other);
  // Empty without samples.
  [[nodiscard]] std::optional<double> get_fraction() const;
};

enum class Outcome : std::uint8_t {
  kPublished,
  kSkipped,
  kNotReceived,
  kInconsistent,  // two reads gave different statuses or topology versions
};

struct SnapshotRecord {
  std::int64_t snapshot_id = 0;
  Outcome outcome = Outcome::kNotReceived;
  std::string reason;  // unless published
  bool is_hit = false;
  // From the snapshot's time until the reader holds all decoded values. Infinite unless published.
  double wait_ms = std::numeric_limits<double>::infinity();

  std::int64_t topology_version = 0;
  Index zone_count = 0;
  Index stale_zone_count = 0;
  Index suspect_zone_count = 0;
  Index bus_count = 0;
  Index withheld_bus_count = 0;    // absent, or less determined than the sent readings allow
  Index unmeasured_bus_count = 0;  // withheld, and undetermined or in a zone without any reading
  bool has_lost_frame = false;     // the estimate lacks one of SnapshotTruth::timely_streams

  // Over the energized buses, or over their phases, in per unit.
  ErrorStatistics magnitude_errors;
  ErrorStatistics phasor_errors;
  ErrorStatistics published_sigmas;
  // Of the energized buses with a magnitude.
  Proportion coverage;  // the 95% interval contains the truth
  Proportion suspect_share;
};

struct HitCriteria {
  double deadline_ms = 1500;
  // Excuses withheld buses also in zones that have readings.
  bool allow_unobservable = false;
};

// Each vector is by node index, or empty if unknown.
struct SnapshotTruth {
  std::vector<Complex> voltages;         // of a per-phase network, three for each node
  std::vector<bool> lacks_reading;       // no reading of a terminal at this node was sent before the deadline
  bool has_all_readings = false;         // every replayed sensor's reading was sent without a delay
  std::set<std::string> timely_streams;  // those whose frame was sent before the default input cutoff
  // The nodes that those readings cannot determine. It is deferred, because few snapshots need it.
  std::shared_future<std::vector<bool>> undetermined_nodes;
  bool is_three_phase = false;  // `voltages` is not compared with an estimate of the other mode
  // Ascending: all streams of the network that the replayer has, which with --part is only its regions.
  std::span<const std::string> known_streams;
};

// Assesses the buses that `estimate` has. A bus that `index` lacks has no truth.
SnapshotRecord assess_estimate(const ReceivedEstimate& estimate, double wait_ms, const HitCriteria& criteria,
                               const grid::ElementIndex& index, const SnapshotTruth& truth);

// Combines the records of one snapshot from reads of disjoint sets of buses, of which there must be at least one. The
// result is a hit if all are and they have `expected_bus_count` buses, and its wait is the longest.
SnapshotRecord combine_records(std::span<const SnapshotRecord> records, std::optional<Index> expected_bus_count);

}  // namespace gridse::replay
