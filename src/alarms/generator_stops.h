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
  SensorKeys running_sensors;  // those that were far from zero
  std::map<grid::RowKey, double> active_powers;
};

class GeneratorStops {
 public:
  GeneratorStops(const estimation::FeederTree& tree, const grid::FeederPlan& plan,
                 std::span<const grid::Reading> readings, const EarlierReadings& earlier);

  // Whether the nearest power flow above `vertex` has lost the unmetered loads of its subtree.
  [[nodiscard]] bool has_lost_loads(Index vertex) const;
  // Whether generators outside the subtree of `vertex` still run, and none of those has stopped.
  [[nodiscard]] bool is_stop_local(Index vertex) const;

 private:
  // An active power toward the loads, per unit.
  struct PowerChange {
    double earlier = 0;
    double present = 0;
    double variance = 0;  // of their difference

    void add_change(const PowerChange& other);
  };

  struct Subtree {
    PowerChange metered;
    double unmetered_power = 0;  // the specified one of the other loads
    int running_count = 0;       // of generators
    int stopped_count = 0;
    bool has_neighbor = false;
    std::optional<PowerChange> flow;  // in the branch above it
  };

  void add_zone(Index zone, const grid::ZonePlan& plan, std::span<const grid::Reading> readings,
                const EarlierReadings& earlier);
  // `is_metered` is by appliance.
  void add_unmetered_loads(Index zone, const grid::ZonePlan& plan, const std::vector<bool>& is_metered);

  const estimation::FeederTree& tree_;
  std::vector<Subtree> subtrees_;  // by vertex
};

}  // namespace gridse::alarms
