#pragma once

// The measurements that a zone's sensors can give, by power-grid-model's rules for combining sensors.

#include "estimation/feeder_layout.h"

namespace gridse::estimation {

// All of a measurement that no reading affects.
struct MeasurementSource {
  MeasurementKind kind = MeasurementKind::kMagnitude;
  bool needs_substation = false;
  bool is_at_open_branch = false;
  Index bus = 0;
  Index first_term = 0;
  Index term_count = 0;
  // Its value is the signed sum, over these groups of sensors, of each group's weighted mean.
  Index first_group = 0;
  Index group_count = 0;
  double path_impedance = 0;
};

struct MeasurementSources {
  std::shared_ptr<std::vector<Term>> terms = std::make_shared<std::vector<Term>>();
  // One per bus with voltage sensors. They are one group, but each gives its own measurements.
  std::vector<MeasurementSource> voltages;
  // Injections, and flows of closed branches and connected shunts.
  std::vector<MeasurementSource> currents;
  std::vector<double> constraint_weights;  // one per zero injection
  IndexLists group_sensors;
  std::vector<std::int8_t> group_signs;
};

MeasurementSources list_measurement_sources(const grid::ZonePlan& plan, const FeederLayout& layout, Index zone_index);

}  // namespace gridse::estimation
