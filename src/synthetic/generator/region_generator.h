#pragma once

// Generates one region and its snapshots, each a pure function of (options, region, snapshot index).

#include "grid/scenario.h"
#include "synthetic/generator/instruments.h"
#include "synthetic/generator/model_errors.h"
#include "synthetic/generator/part_scope.h"
#include "synthetic/generator/true_values.h"

namespace gridse::synthetic {

struct GrossError {
  Id sensor_id = 0;
  GrossErrorKind kind = GrossErrorKind::kSpike;
  double normalized_error = 0;  // in standard deviations; a frozen or zero value may be close to the truth
  bool is_persistent = false;
  std::optional<std::size_t> phase;  // of an asymmetric sensor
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

  void append_errors(const InjectedErrors& other);
};

struct GeneratedSnapshot {
  grid::Scenario scenario;  // what the estimator receives
  TrueState truth;
  InjectedErrors errors;
};

class RegionGenerator {
 public:
  RegionGenerator(const GeneratorOptions& options, const Region& region);
  RegionGenerator(const RegionGenerator&) = delete;
  RegionGenerator& operator=(const RegionGenerator&) = delete;

  [[nodiscard]] const RegionGrid& get_grid() const { return grid_; }
  [[nodiscard]] const power_flow::Circuit& get_circuit() const { return power_flow_.get_solver().get_circuit(); }
  [[nodiscard]] const TrueEquipment& get_true_equipment() const { return true_equipment_; }

  // Has the readings of the substations that are in the part. `overrides` are states of lines and transformers, of any
  // region, that replace the generator's own.
  GeneratedSnapshot generate_snapshot(std::uint64_t snapshot_index, const grid::TopologyChange& overrides = {});

 private:
  struct SimulatedChannel : Channel {
    Id sensor_id = 0;
    grid::Component sensor_component = grid::Component::kSymVoltageSensor;
    // They key its random numbers: the positions of its sensor in the network, and of itself among all channels.
    Index sensor_index = 0;
    Index channel_index = 0;
    Instrument instrument;
    Complex frozen_value;
    Complex polled_value;  // if held: the true value when its group last reported
  };

  // Its channels are in the order of its frame, so that a snapshot reads them sequentially.
  struct SimulatedStream {
    std::string name;
    Index index = 0;  // among all streams of the region
    std::vector<SimulatedChannel> channels;
  };

  void create_streams();
  [[nodiscard]] Complex sum_specified_power(const Channel& channel) const;
  [[nodiscard]] SensorSite locate_channel(const Channel& channel) const;
  TrueState solve_state(grid::TopologyChange topology, OperatingPoint point);
  // Requires that `state` is the result of the last call to solve_state.
  [[nodiscard]] Complex read_true_value(const SimulatedChannel& channel, const TrueState& state) const;
  [[nodiscard]] grid::TopologyChange compute_switching_state(std::uint64_t snapshot_index) const;
  [[nodiscard]] grid::TopologyChange compute_reported_topology(std::uint64_t snapshot_index,
                                                               const grid::TopologyChange& overrides) const;
  void poll_held_meters(std::int64_t snapshot_index, const grid::TopologyChange& overrides);
  [[nodiscard]] bool has_unreported_switching(std::uint64_t snapshot_index) const;
  void add_unreported_switching(std::uint64_t snapshot_index, GeneratedSnapshot& snapshot);
  // `channels` are those of one sensor.
  void add_reading(std::uint64_t snapshot_index, std::span<const SimulatedChannel> channels,
                   GeneratedSnapshot& snapshot) const;
  grid::SensorValues read_channel(std::int64_t snapshot_index, const SimulatedChannel& channel,
                                  GeneratedSnapshot& snapshot) const;
  // Returns what the channel reads at `snapshot_index`, and appends its gross error, if any, to `gross_errors`.
  grid::SensorValues measure_value(std::int64_t snapshot_index, const SimulatedChannel& channel, Complex true_value,
                                   std::vector<GrossError>& gross_errors) const;

  GeneratorOptions options_;
  std::uint64_t seed_;
  Index region_index_;
  Index region_count_;
  RegionGrid grid_;
  grid::ElementIndex index_;
  TrueEquipment true_equipment_;
  PowerFlow power_flow_;
  std::vector<SimulatedStream> streams_;  // of the substations in the part
  // By polling group: the snapshot index of its polled values.
  std::array<std::optional<std::int64_t>, kPollingGroupCount> polling_indices_;
};

}  // namespace gridse::synthetic
