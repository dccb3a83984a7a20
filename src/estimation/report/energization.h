#pragma once

// Compares the energization that the switch states imply with the readings. A feeder collects its own evidence before
// the pass, tells its neighbors on the way up, and judges with theirs on the way down.

#include "estimation/report/zone_report.h"
#include "estimation/rows/feeder_model.h"

namespace gridse::estimation {

// What the measured readings of a subtree say about its supply.
struct SupplyEvidence {
  int live_count = 0;       // voltages and, if it is energized, appliance powers that are not zero
  int dead_count = 0;       // zero voltages
  int idle_count = 0;       // zero appliance powers
  int flow_count = 0;       // branch powers and currents that are not zero
  int idle_flow_count = 0;  // those that are zero although the loads beyond are expected to take power
  // The feeders beyond it whose readings show an outage, and whether those of any show a supply.
  int dead_neighbor_count = 0;
  bool has_live_neighbor = false;
  int load_count = 0;  // with or without a reading
  // Of the appliance powers, each in its standard deviations and limited so that no single one dominates.
  int power_count = 0;
  double power_sum = 0;
  // What its injections are expected to be with supply.
  Complex expected_power;
  double expected_variance = 0;
  // The part of those that is from generators without a measured reading, and the most that they can produce.
  Complex generation;
  double generation_variance = 0;
  double generation_limit = 0;
  // How much more likely the loads' readings are without supply than with it.
  double load_likelihood_ratio = 1;
  // The same for the readings of the flow into it, if no load could be idle.
  double flow_likelihood_ratio = 1;
  bool is_energized = true;
  bool has_voltage_reading = false;  // that is not zero

  void add_appliance(const grid::PlanAppliance& appliance, const grid::Reading& reading);
  void add_evidence(const SupplyEvidence& other);
  [[nodiscard]] bool has_power() const;
  [[nodiscard]] bool has_supply() const { return live_count > 0 || has_power(); }
  [[nodiscard]] double compute_outage_odds() const;
};

// Returns that of each vertex's subtree. Also adds the evidence for the neighbors to `problems`, which are by zone and
// have not been solved.
std::vector<SupplyEvidence> collect_supply_evidence(const FeederModel& model, std::span<const grid::Reading> readings,
                                                    std::span<Problem> problems);

struct EnergizationCheck {
  // Set if a wrong switch state is the best explanation.
  std::optional<Suspicion> suspicion;
  // By vertex: it is in a section that some readings show as de-energized and none as energized, or in a
  // de-energized one with a flow into another feeder.
  std::vector<bool> is_unconfirmed;
};

EnergizationCheck check_energization(const FeederModel& model, std::span<const ZoneSolution> zones,
                                     std::vector<SupplyEvidence> subtrees, std::span<const Id> loaded_open_branch_ids,
                                     double fault_probability);

}  // namespace gridse::estimation
