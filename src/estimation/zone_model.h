#pragma once

// Turns a zone's readings into measurements on its buses, by power-grid-model's rules for combining sensors.

#include "estimation/feeder_layout.h"
#include "estimation/options.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::estimation {

class ZoneModel {
 public:
  // The plan must outlive the model.
  ZoneModel(const grid::ZonePlan& plan, const FeederLayout& layout, Index zone_index);

  // `readings` has one entry per sensor of the plan.
  [[nodiscard]] MeasurementSet build_measurements(std::span<const grid::Reading> readings,
                                                  const EstimatorOptions& options) const;

 private:
  void index_sensors(const grid::ZonePlan& plan);
  [[nodiscard]] bool needs_substation(const Measurement& item, std::span<const Term> terms) const;
  void append_voltages(Index bus, std::span<const grid::Reading> readings, bool combine, MeasurementSet& set) const;
  void append_injections(Index bus, std::span<const grid::Reading> readings, MeasurementSet& set) const;
  void append_flow(Index sensor, const grid::Reading& reading, MeasurementSet& set) const;

  const grid::ZonePlan* plan_;
  // By owned bus.
  IndexLists voltage_sensors_;
  IndexLists node_power_sensors_;
  IndexLists injecting_appliances_;
  std::vector<Index> first_injection_terms_{0};
  std::vector<Term> injection_terms_;
  std::vector<double> path_impedances_;
  std::vector<bool> has_open_branch_;
  // By appliance.
  IndexLists appliance_sensors_;
  // On closed branches and connected shunts.
  std::vector<Index> flow_sensors_;
  // Most of its feeder's buses are shared with other feeders, so it cannot check its own flows.
  bool is_busbar_zone_ = false;
  // Its feeder has a closed tie, so the feeder's injections cannot check the flow at its head.
  bool has_tie_ = false;
};

}  // namespace gridse::estimation
