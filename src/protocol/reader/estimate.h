#pragma once

// The decoded parts of one published estimate that a read needs. Immutable, so any thread may use it.

#include <memory>
#include <set>

#include "estimation/result.h"
#include "grid/plan.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

// Selects the buses that match every non-empty set. A bus ID is a PGM node ID.
struct EstimateFilter {
  std::set<Id> feeder_ids;
  std::set<Id> zone_ids;
  std::set<Id> bus_ids;
  // Whether a feeder or zone that the topology version lacks selects nothing, instead of being an error.
  bool allows_absent_ids = false;
};

struct DecodedShard {
  estimation::FeederResult result;
  BlobReference inputs;
};

struct FeederEstimate {
  // Points into Estimate::manifest.
  const FeederManifest* manifest = nullptr;
  std::shared_ptr<const grid::FeederPlan> plan;
  // If the manifest has no shard, every zone in it is stale.
  std::shared_ptr<const DecodedShard> shard;
  // Null if the manifest has no shard, and until EstimateLoader::add_inputs.
  std::shared_ptr<const FeederInputs> inputs;
};

struct Estimate {
  std::shared_ptr<const Manifest> manifest;
  // The feeders that the filter can match, ascending by ID.
  std::vector<FeederEstimate> feeders;
  // The border buses that a stale zone of any feeder owns. Empty until EstimateLoader::add_stale_borders.
  std::set<Id> stale_border_bus_ids;
};

}  // namespace gridse::protocol
