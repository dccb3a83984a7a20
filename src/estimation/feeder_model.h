#pragma once

#include <deque>

#include "estimation/feeder_layout.h"
#include "estimation/level/bad_data.h"
#include "estimation/zone_measurements.h"

namespace gridse::estimation {

struct JoinedZone {
  std::vector<Index> buses;  // the coordinator's index of each of the zone's buses
  Index first_measurement = 0;
};

struct JoinedProblem {
  Problem problem;
  std::vector<JoinedZone> zones;
};

// The buses and terms of the most recent JoinedProblem, keyed by its zones' indices and terms.
struct JoinCache {
  std::mutex mutex;
  std::vector<std::pair<Index, std::shared_ptr<std::vector<Term>>>> key;
  JoinedProblem joined;
};

// All that the steps of one feeder derive from its plan, once per topology version.
struct FeederModel {
  FeederModel(std::shared_ptr<const grid::FeederPlan> feeder_plan, const EstimatorOptions& estimator_options);

  [[nodiscard]] RejectionPolicy select_policy(RejectionPolicy policy) const {
    return options.reject_bad_data ? policy : RejectionPolicy::kNone;
  }

  // Sets has_phasor in a copy of layout.fragments for the angle readings of one zone.
  void mark_phasors(Index zone, const MeasurementSet& measurements, std::vector<IslandFragment>& fragments) const;

  std::shared_ptr<const grid::FeederPlan> plan;
  EstimatorOptions options;
  FeederLayout layout;
  std::vector<MeasurementSources> zones;
  std::vector<std::size_t> first_sensors{0};  // of each zone in the feeder's readings, then their count
  mutable std::deque<StructureCache> zone_structures;
  mutable StructureCache border_structure;
  mutable StructureCache joined_structure;
  mutable JoinCache join_cache;
};

}  // namespace gridse::estimation
