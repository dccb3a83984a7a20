#pragma once

// Generators stop together without any opening, on a curtailment order or after a voltage dip. So a section in which
// only generators have stopped needs further evidence (docs/alarms.md#unreported-openings).

#include <map>
#include <set>

#include "estimation/rows/feeder_tree.h"
#include "grid/reading.h"
#include "grid/row_keys.h"

namespace gridse::alarms {

// Per phase, each channel counts as a sensor.
using SensorKeys = std::set<grid::RowKey>;

// A feeder's readings before an interruption.
struct EarlierReadings {
  SensorKeys running_sensors;                      // those that were far from zero
  std::map<grid::RowKey, grid::Reading> readings;  // the measured ones of one snapshot
};

class GeneratorStops {
 public:
  GeneratorStops(const estimation::FeederTree& tree, const grid::FeederPlan& plan,
                 std::span<const grid::Reading> readings, const EarlierReadings& earlier);

  // Whether the nearest flow sensor above `vertex` shows that the unmetered loads of its subtree are lost.
  [[nodiscard]] bool has_lost_loads(Index vertex) const;
  // Whether no generator outside the subtree of `vertex` has stopped, and either one of those still runs or the nearest
  // flow sensor above does not show that the subtree's unmetered loads remain.
  [[nodiscard]] bool is_opening_plausible(Index vertex) const;

 private:
  // A power toward the loads, or the magnitude of a current, per unit.
  struct PowerChange {
    Complex earlier;
    Complex present;
    double variance = 0;  // of the difference of their real parts

    void add_change(const PowerChange& other);
  };

  struct Subtree {
    PowerChange metered;
    double unmetered_power = 0;  // the specified one of the other loads
    Complex unmetered_sum;       // the same, with its angle
    int running_count = 0;       // of generators
    int stopped_count = 0;
    bool has_neighbor = false;
    bool has_unmetered_generator = false;
    std::optional<PowerChange> flow;     // in the branch above it
    std::optional<PowerChange> current;  // likewise, by an ammeter

    // The change of the unmetered power that losses and the noise of `sensor` and of the meters explain.
    [[nodiscard]] double compute_tolerance(const PowerChange& sensor) const;
  };

  // Returns the subtree of the nearest `sensor` above `vertex`, or nullptr if its flow shows no loads of `vertex`.
  [[nodiscard]] const Subtree* find_upper_subtree(Index vertex, std::optional<PowerChange> Subtree::* sensor) const;
  [[nodiscard]] bool has_kept_loads(Index vertex) const;

  void add_zone(Index zone, const grid::ZonePlan& plan, std::span<const grid::Reading> readings,
                const EarlierReadings& earlier);
  // `is_metered` is by appliance.
  void add_unmetered_loads(Index zone, const grid::ZonePlan& plan, const std::vector<bool>& is_metered);

  const estimation::FeederTree& tree_;
  std::vector<Subtree> subtrees_;  // by vertex
};

}  // namespace gridse::alarms
