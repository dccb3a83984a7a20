#pragma once

// All that is compiled from one feeder's plan.

#include <deque>

#include "estimation/hypotheses/table_layout.h"
#include "estimation/level/partition.h"
#include "estimation/report/loading_bound.h"
#include "estimation/rows/anchors.h"
#include "estimation/rows/conductor_sweep.h"
#include "estimation/rows/feeder_tree.h"
#include "estimation/rows/phase_moves.h"
#include "grid/reading.h"

namespace gridse::estimation {

struct CorrectedSensor {
  std::size_t reading = 0;  // index into the feeder's readings
  grid::SensorKind kind = grid::SensorKind::kVoltage;
  grid::SensorCorrection correction;
};

// A closed branch to another feeder.
struct FeederBorder {
  Index zone = 0;
  Index current = 0;  // a variable of that zone
  Index own_end = 0;
  Index own_vertex = 0;
  Index foreign_vertex = 0;
};

struct FeederModel {
  explicit FeederModel(std::shared_ptr<const grid::FeederPlan> feeder_plan)
      : plan(std::move(feeder_plan)), tree(*plan), zone_partitions(plan->zones.size()) {
    circuits.reserve(plan->zones.size());
    for (const grid::ZonePlan& zone : plan->zones) {
      circuits.emplace_back(zone, tree.branch_capacities[circuits.size()]);
      loading_bounds.emplace_back(zone, circuits.back());
      for (std::size_t index = first_sensors.back(); const grid::PlanSensor& sensor : zone.sensors) {
        if (sensor.correction != grid::SensorCorrection())
          sensor_corrections.push_back({index, sensor.kind, sensor.correction});
        ++index;
      }
      first_sensors.push_back(first_sensors.back() + zone.sensors.size());
      add_borders(circuits.size() - 1);
    }
    mark_anchors(*plan, tree, circuits);
    table_layout = std::make_shared<const TableLayout>(*this, std::vector(circuits.size(), true));
    if (!is_per_phase()) return;
    mark_phases(*plan, tree, circuits);
    conductor_sweep.emplace(*plan, tree);
    phase_moves = list_phase_moves(*plan, tree);
  }

  [[nodiscard]] bool is_per_phase() const { return !plan->zones.empty() && plan->zones[0].couplings; }

  void add_borders(Index zone) {
    const std::vector<Index>& vertices = tree.bus_vertices[zone];
    for (const RowSource& source : circuits[zone].select_rows(RowKind::kBoundary, RowKind::kBoundary)) {
      if (tree.vertices[vertices[source.bus]].is_owned) continue;
      const auto& ends = plan->zones[zone].branches[source.branch].ends;
      const Index own_end = ends[0].bus == source.bus ? 1 : 0;
      borders.push_back({zone, circuits[zone].branch_variables[source.branch], own_end, vertices[*ends[own_end].bus],
                         vertices[source.bus]});
      if (tree.vertices[vertices[source.bus]].parent != kNoIndex)
        circuits[zone].variables[borders.back().current].tie_side_count = 1;
    }
  }

  [[nodiscard]] std::span<const grid::Reading> select_readings(std::span<const grid::Reading> readings,
                                                               std::size_t zone) const {
    return readings.subspan(first_sensors[zone], plan->zones[zone].sensors.size());
  }

  // The arrays from which the problems are built.
  void prefetch_sources(Prefetch mode) const {
    for (std::size_t zone = 0; const Circuit& circuit : circuits) {
      prefetch_arrays(mode, circuit.rows, circuit.variable_buses, plan->zones[zone].sensors, tree.bus_vertices[zone],
                      tree.branch_vertices[zone]);
      ++zone;
    }
    prefetch_arrays(mode, tree.vertices);
  }

  // The arrays that the table of hypotheses and the reports add to those.
  void queue_elements() const {
    prefetch_arrays(Prefetch::kQueued, table_layout->nodes, table_layout->variables, table_layout->line_nodes);
    for (std::size_t zone = 0; const Circuit& circuit : circuits) {
      prefetch_arrays(Prefetch::kQueued, table_layout->branch_nodes[zone], circuit.bus_variables,
                      circuit.branch_variables, circuit.tap_rows);
      if (circuit.has_branch_corrections || is_per_phase())
        prefetch_arrays(Prefetch::kQueued, plan->zones[zone].branches);
      ++zone;
    }
  }

  std::shared_ptr<const grid::FeederPlan> plan;
  FeederTree tree;
  std::optional<ConductorSweep> conductor_sweep;
  std::vector<PhaseMove> phase_moves;
  std::vector<Circuit> circuits;
  std::vector<LoadingBound> loading_bounds;
  std::vector<std::size_t> first_sensors{0};  // by zone, and then the number of sensors
  std::vector<CorrectedSensor> sensor_corrections;
  std::vector<FeederBorder> borders;
  std::shared_ptr<const TableLayout> table_layout;  // with all zones
  mutable std::deque<PartitionCache> zone_partitions;
  mutable PartitionCache feeder_partitions;
};

}  // namespace gridse::estimation
