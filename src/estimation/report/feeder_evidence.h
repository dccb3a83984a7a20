#pragma once

// A solved feeder as one graph, for the checks that span zones. A vertex is a bus, numbered as in FeederLayout.

#include "estimation/feeder_layout.h"
#include "estimation/report/zone_report.h"

namespace gridse::estimation {

struct FeederEvidence {
  explicit FeederEvidence(const FeederLayout& layout) : buses(layout.vertex_count), voltages(layout.vertex_count) {}

  // The plan and the measurements of `solution` must outlive this object.
  void add_zone(const ZoneSolution& solution, std::span<const Index> vertices);

  struct ClosedBranch {
    const grid::PlanBranch* branch = nullptr;
    Index from = 0;
    Index to = 0;
  };
  struct OpenBranchEnd {
    Id branch_id = 0;
    Index vertex = 0;
  };
  struct BranchReading {
    const grid::PlanBranch* branch = nullptr;
    const grid::PlanSensor* sensor = nullptr;
    grid::Reading reading;
  };
  struct VoltageReading {
    Index vertex = 0;
    double magnitude = 0;
    double variance = 0;
  };
  struct Rejection {
    MeasurementKind kind = MeasurementKind::kMagnitude;
    FaultCause cause = FaultCause::kSensor;
    Index vertex = 0;
  };

  std::vector<grid::PlanBus> buses;
  std::vector<Complex> voltages;
  std::vector<ClosedBranch> closed_branches;  // a branch between two of the zones appears twice
  std::vector<OpenBranchEnd> open_branch_ends;
  std::vector<BranchReading> branch_readings;
  std::vector<VoltageReading> voltage_readings;  // also on de-energized buses
  std::vector<Index> loaded_vertices;            // with an injection reading that is clearly not zero
  std::vector<Rejection> rejections;
};

}  // namespace gridse::estimation
