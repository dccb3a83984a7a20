#pragma once

// The subtrees of a feeder in which all measured readings are zero. One snapshot cannot tell an opening from idle
// loads, so the estimator only lists their sensors, and the alarms compare those with earlier snapshots.

#include <functional>

#include "estimation/result.h"
#include "estimation/rows/feeder_tree.h"
#include "grid/reading.h"

namespace gridse::estimation {

struct FeederModel;

// Returns the vertex that is without supply if the sensor reads 0, or kNoIndex. `plan` is that of the index `zone`.
Index find_sensor_vertex(const FeederTree& tree, Index zone, const grid::ZonePlan& plan,
                         const grid::PlanSensor& sensor);

bool is_zero_reading(const grid::PlanSensor& sensor, const grid::Reading& reading);

// In standard deviations, squared. A voltage counts as infinitely far from 0, or as 0.
double compute_square_distance_from_zero(const grid::PlanSensor& sensor, const grid::Reading& reading);

// What the measured readings at and beyond one vertex of a FeederTree show.
struct SectionReadings {
  bool has_supply = false;
  // Of the zeros, a flow or this many readings were running before.
  bool has_stopped_flow = false;
  int stopped_count = 0;
  int appliance_count = 0;  // without those that were idle already
  int load_count = 0;       // likewise
  int zero_count = 0;
  // Of the zeros, a stop of the generators alone does not explain this many, nor one that was running before.
  int load_zero_count = 0;
  bool has_stopped_load = false;
  Id sensor_id = 0;  // one of the zeros

  void add_section(const SectionReadings& other);
  // One appliance can stop by itself.
  [[nodiscard]] bool has_stopped() const {
    return !has_supply && appliance_count > 1 && (stopped_count > 1 || has_stopped_flow);
  }
};

// Returns one entry per vertex. `was_running(zone, sensor, vertex)` is called with the indices of each zero.
std::vector<SectionReadings> sum_section_readings(const FeederTree& tree, const grid::FeederPlan& plan,
                                                  std::span<const grid::Reading> readings,
                                                  const std::function<bool(Index, Index, Index)>& was_running);

// Returns for each vertex the first one of the stopped section that it is in, or kNoIndex. A section begins with a
// branch that is in no loop.
std::vector<Index> find_stopped_sections(const FeederTree& tree, std::span<const SectionReadings> sections);

// Sets ZoneResult::zero_sensors.
void list_zero_sensors(const FeederModel& model, std::span<const grid::Reading> readings, std::span<ZoneResult> zones);

}  // namespace gridse::estimation
