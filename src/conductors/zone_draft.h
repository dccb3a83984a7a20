#pragma once

// A per-phase zone while it is expanded from a node-level one. Each step appends to it, in the order of this file.

#include <ranges>

#include "conductors/conductor_network.h"
#include "grid/plan.h"

namespace gridse::conductors {

struct ZoneDraft {
  // The entries that one element of the node-level zone has become.
  struct Range {
    Index first = 0;
    Index end = 0;

    [[nodiscard]] auto list_indices() const { return std::views::iota(first, end); }
  };

  // Returns std::nullopt if the zone does not hold that conductor.
  [[nodiscard]] std::optional<Index> find_bus(Id id, grid::Conductor number) const {
    const auto entry = buses.find({id, number});
    return entry == buses.end() ? std::nullopt : std::optional(entry->second);
  }
  [[nodiscard]] Index get_node(Index bus) const {
    return std::ranges::lower_bound(plan.nodes, bus, {}, &grid::PlanNode::bus) - plan.nodes.begin();
  }
  // Returns the leg's conductors other than ground, a phase first. It is empty if the zone lacks one.
  [[nodiscard]] grid::PlanTerms list_leg_terms(Id node_id, grid::Leg leg) const;
  [[nodiscard]] Complex compute_no_load_voltage(const grid::PlanTerms& terms) const;
  [[nodiscard]] bool is_energized(const grid::PlanTerms& terms) const;
  // Scales `terms` to about 1 pu, unless they have that already, and returns the factor.
  double scale_to_unit_voltage(grid::PlanTerms& terms) const;

  const ConductorNetwork* network = nullptr;
  const grid::ZonePlan* source = nullptr;
  grid::ZonePlan plan;
  grid::ZoneCouplings couplings;
  boost::unordered_flat_map<std::pair<Id, grid::Conductor>, Index> buses;
  // By branch of `source`, and by its appliance.
  std::vector<Range> wires;
  std::vector<Range> pins;
  std::vector<Range> legs;
};

// Adds the buses, the nodes, the branches and their pins.
void add_wires(ZoneDraft& draft);
// Adds the appliances.
void add_legs(ZoneDraft& draft);
// Adds the sensors. `sensor_indices` has the index into Network::sensors of each sensor of the node-level zone. Appends
// that of each channel's sensor to `channel_sensors`.
void add_channels(std::span<const Index> sensor_indices, bool is_plain, ZoneDraft& draft,
                  std::vector<Index>& channel_sensors);

}  // namespace gridse::conductors
