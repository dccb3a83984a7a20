#include "reader/unknown_switches.h"

#include <algorithm>

namespace gridse::protocol {
namespace {

bool is_dependent_node(const UnknownSwitches& switches, const grid::PlanNode& node) {
  const auto& last_ids = switches.last_node_ids();
  const auto index = static_cast<int>(std::ranges::lower_bound(last_ids, node.id) - last_ids.begin());
  return index < last_ids.size() && switches.first_node_ids().at(index) <= node.id;
}

std::optional<Id> find_unknown_element(const UnknownSwitches& switches, const auto& elements) {
  const auto element = std::ranges::find_if(elements, [&](const auto& candidate) {
    return std::ranges::binary_search(switches.element_ids(), candidate.id);
  });
  return element == elements.end() ? std::nullopt : std::optional(element->id);
}

}  // namespace

std::optional<estimation::Suspicion> find_switch_suspicion(
    const google::protobuf::RepeatedPtrField<UnknownSwitches>& unknown_switches, const grid::ZonePlan& zone,
    const estimation::ZoneResult& result) {
  if (result.status == estimation::ZoneStatus::kStale || result.is_contradicted()) return std::nullopt;
  for (const UnknownSwitches& switches : unknown_switches) {
    if (std::ranges::none_of(zone.get_owned_nodes(), std::bind_front(is_dependent_node, std::cref(switches)))) continue;
    std::optional<Id> element_id = find_unknown_element(switches, zone.branches);
    if (!element_id) element_id = find_unknown_element(switches, zone.merged_links);
    if (!element_id) element_id = find_unknown_element(switches, zone.appliances);
    return estimation::Suspicion{estimation::SuspectReason::kSwitchState, element_id};
  }
  return std::nullopt;
}

Estimate mark_dependent_zones(Estimate estimate) {
  if (estimate.manifest->unknown_switches().empty()) return estimate;
  for (FeederEstimate& feeder : estimate.feeders) {
    std::shared_ptr<DecodedShard> copy;
    for (std::size_t index = 0; const grid::ZonePlan& zone : feeder.plan->zones) {
      if (const std::optional<estimation::Suspicion> suspicion = find_switch_suspicion(
              estimate.manifest->unknown_switches(), zone, feeder.shard->result.zones.at(index))) {
        if (!copy) copy = std::make_shared<DecodedShard>(*feeder.shard);
        copy->result.zones[index].suspicion = suspicion;
      }
      ++index;
    }
    if (copy) feeder.shard = std::move(copy);
  }
  return estimate;
}

}  // namespace gridse::protocol
