#pragma once

// The decoded parts of one published estimate that a read needs. Immutable, so any thread may use it.

#include <memory>
#include <ranges>
#include <set>

#include "cluster/schema/records.pb.h"
#include "estimation/result.h"
#include "grid/plan.h"

namespace gridse::protocol {

// Selects the buses that match every non-empty set. A bus ID is a PGM node ID.
struct EstimateFilter {
  std::set<Id> feeder_ids;
  std::set<Id> zone_ids;
  std::set<Id> bus_ids;
  // Whether an area, feeder or zone that the topology version lacks selects nothing.
  bool allows_absent_ids = false;
  std::set<Id> area_ids;
  // The same for a bus. Requires `allows_absent_ids`.
  bool allows_absent_buses = false;

  // Ignores `area_ids`, which select whole plans.
  [[nodiscard]] bool matches_zone(const grid::ZonePlan& zone) const {
    const auto is_selected = [this](const grid::PlanNode& node) { return bus_ids.contains(node.id); };
    return (feeder_ids.empty() || feeder_ids.contains(zone.feeder_id)) &&
           (zone_ids.empty() || zone_ids.contains(zone.id)) &&
           (bus_ids.empty() || std::ranges::any_of(zone.get_owned_nodes(), is_selected));
  }
};

struct IdFilter {
  std::string_view name;
  std::set<Id> EstimateFilter::* ids;
};

inline constexpr std::array<IdFilter, 3> kIdFilters = {
    {{"feeder", &EstimateFilter::feeder_ids}, {"zone", &EstimateFilter::zone_ids}, {"bus", &EstimateFilter::bus_ids}}};

using MemberPlans = std::vector<std::shared_ptr<const grid::FeederPlan>>;

// Returns a random-access view.
inline auto concatenate_zones(const MemberPlans& members) {
  std::vector<const grid::ZonePlan*> pointers;
  for (const std::shared_ptr<const grid::FeederPlan>& member : members) {
    for (const grid::ZonePlan& zone : member->zones) {
      pointers.push_back(&zone);
    }
  }
  return std::move(pointers) | std::views::transform([](const grid::ZonePlan* zone) -> auto& { return *zone; });
}

// The plans of the feeders that share one shard.
struct GroupPlan {
  // One per FeederContents.members.
  MemberPlans members;
  // In the order of the shard.
  decltype(concatenate_zones({})) zones = concatenate_zones(members);
};

struct DecodedShard {
  estimation::FeederResult result;
  BlobReference inputs;
};

struct FeederEstimate {
  std::shared_ptr<const FeederManifest> manifest;
  std::shared_ptr<const GroupPlan> plan;
  // If the manifest has no shard, every zone in it is stale.
  std::shared_ptr<const DecodedShard> shard;
  // Null if the manifest has no shard, and until EstimateLoader::add_inputs.
  std::shared_ptr<const FeederInputs> inputs;
  Index area = 0;
};

struct Estimate {
  std::shared_ptr<const Manifest> manifest;
  // The plans that the filter can match, ascending by ID.
  std::vector<FeederEstimate> feeders;
  // The border buses that a stale zone of any feeder owns. Empty until EstimateLoader::add_stale_borders.
  std::set<Id> stale_border_bus_ids;
};

}  // namespace gridse::protocol
