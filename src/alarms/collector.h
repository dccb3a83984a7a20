#pragma once

// Selects the values of an estimate that concern the alarms. The evidence in each zone's result spares it most zones.

#include "alarms/element_search.h"
#include "alarms/openings.h"

namespace gridse::alarms {

using ElementKey = std::pair<Kind, Id>;
using FeederKey = std::pair<Id, Kind>;

// The doubt about a sensor may hide a violation.
struct Doubt {
  Id node_id = 0;
  // The largest excess that an element may then have, and its sigma.
  std::pair<double, double> bound;
};

// What one estimate says about the alarms of one area.
struct Observations {
  // Keeps the value of the element, unless only `trusted` is a violation.
  void add_trusted_value(const Observation& trusted, const Settings& settings);

  std::int64_t snapshot_id = 0;
  // The violations, and the known values of the elements of the open alarms.
  std::map<ElementKey, Observation> values;
  // By feeder ID: a node that it owns.
  std::map<Id, Id> feeder_node_ids;
  // These raise no alarm; they only update the open ones.
  std::set<Id> foreign_feeder_ids;
  std::set<Index> host_areas;  // of those
  // The area has other nodes than in the previous estimate.
  bool has_exchange = false;
  // Only where there is no violation of the same kind.
  std::map<FeederKey, Doubt> doubts;
  std::map<Id, Interruption> interruptions;  // by feeder ID
  std::int64_t previous_snapshot_id = 0;
  // The elements of the open alarms that the model lacks.
  ElementSet absent;
};

// `estimate` must be a result of load_alarm_estimate. `previous` is the last one before it, or empty.
Observations collect_observations(const protocol::Estimate& estimate, Index area, const AlarmState& state,
                                  const protocol::Estimate& previous = {});

}  // namespace gridse::alarms
