#pragma once

// Generates a network and its snapshots. A snapshot is a pure function of (options, snapshot index), so snapshots may
// be generated in any order, and by several processes that never communicate.

#include "grid/scenario.h"
#include "synthetic/generator/grid_generator.h"
#include "synthetic/generator/power_flow.h"
#include "synthetic/generator/sensor_errors.h"

namespace gridse::synthetic {

struct GrossError {
  Id sensor_id = 0;
  GrossErrorKind kind = GrossErrorKind::kSpike;
  double normalized_error = 0;  // in standard deviations; a frozen or zero value may be close to the truth
};

// A line or transformer whose true state differs from the reported one.
struct UnreportedSwitching {
  Id id = 0;
  grid::Component component = grid::Component::kLine;
  // The largest effect on any node, compared with the power flow in the reported state.
  double max_magnitude_change_pu = 0;
  double max_phasor_change_pu = 0;
};

struct InjectedErrors {
  std::vector<GrossError> gross_errors;
  std::vector<Id> dropped_sensor_ids;  // excludes the sensors of dropped streams
  std::vector<std::string> dropped_streams;
  std::optional<UnreportedSwitching> unreported_switching;
};

struct TrueState {
  grid::TopologyChange topology;  // relative to the network
  OperatingPoint operating_point;
  std::vector<Complex> voltages;  // per unit, in the phasor units' frame, by node index
};

struct GeneratedSnapshot {
  grid::Scenario scenario;  // what the estimator receives
  TrueState truth;
  InjectedErrors errors;
};

class SnapshotGenerator {
 public:
  explicit SnapshotGenerator(const GeneratorOptions& options);
  SnapshotGenerator(const SnapshotGenerator&) = delete;
  SnapshotGenerator& operator=(const SnapshotGenerator&) = delete;

  [[nodiscard]] const grid::Network& get_network() const { return grid_.network; }
  [[nodiscard]] const SyntheticGrid& get_grid() const { return grid_; }

  // `overrides` are states of lines and transformers that replace the generator's own.
  GeneratedSnapshot generate_snapshot(std::uint64_t snapshot_index, const grid::TopologyChange& overrides = {});

 private:
  struct MeasuredObject {
    grid::ElementLocation element;
    Index node = 0;  // at the measured terminal
  };

  [[nodiscard]] MeasuredObject locate_measured_object(const grid::Sensor& sensor) const;
  TrueState solve_state(grid::TopologyChange topology, OperatingPoint point);
  // Requires that `state` is the result of the last call to solve_state.
  [[nodiscard]] Complex compute_true_value(Index sensor_index, const TrueState& state) const;
  void add_unreported_switching(std::uint64_t snapshot_index, GeneratedSnapshot& snapshot);
  void add_reading(std::uint64_t snapshot_index, Index sensor_index, GeneratedSnapshot& snapshot) const;

  GeneratorOptions options_;
  SyntheticGrid grid_;
  grid::ElementIndex index_;
  PowerFlow power_flow_;
  std::vector<MeasuredObject> measured_objects_;  // by sensor index
  std::vector<Complex> frozen_values_;            // by sensor index
};

}  // namespace gridse::synthetic
