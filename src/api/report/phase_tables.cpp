#include "api/report/phase_tables.h"

#include "api/report/sort_by_id.h"

namespace gridse::api {
namespace {

// Sorting these is cheaper than sorting the rows.
struct NodeLocation {
  Id id = 0;
  const SelectedZone* zone = nullptr;
  std::span<const grid::PlanNode> conductors;
};

struct NodeRow {
  Id id = 0;
  const NodeLocation* location = nullptr;
  results::NodePhases node;
  results::PhaseSummary summary;
};

NodeRow make_node_row(const NodeLocation& location) {
  const SelectedZone& zone = *location.zone;
  const bool is_stale = zone.get_bus_estimate(location.conductors[0]).status == estimation::BusStatus::kStale;
  const results::NodePhases node = results::collect_phases(
      *zone.plan, location.conductors, std::span(zone.result->buses).first(is_stale ? 0 : zone.result->buses.size()));
  return {location.id, &location, node, results::summarize_phases(node)};
}

}  // namespace

std::vector<Table> make_phase_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter,
                                     bool includes_overlap) {
  std::vector<NodeLocation> locations;
  for (const SelectedZone& zone : zones) {
    results::visit_node_conductors(includes_overlap ? zone.plan->nodes : zone.plan->get_owned_nodes(),
                                   [&](std::span<const grid::PlanNode> conductors) {
                                     if (filter.bus_ids.empty() || filter.bus_ids.contains(conductors[0].id))
                                       locations.push_back({conductors[0].id, &zone, conductors});
                                   });
  }
  sort_by_id(locations);
  std::vector<NodeRow> rows;
  rows.reserve(locations.size());
  std::ranges::transform(locations, std::back_inserter(rows), make_node_row);

  TableBuilder table("buses", rows);
  table.add_column("id", &NodeRow::id);
  table.add_column("status", [](const NodeRow& row) { return results::get_status_name(row.summary.bus.status); });
  add_voltage_columns(table, [](const NodeRow& row) -> auto& { return row.summary.bus; });
  if (includes_overlap) {
    table.add_column("owned",
                     [](const NodeRow& row) { return row.location->zone->owns_node(row.location->conductors[0]); });
    table.add_column("border", [](const NodeRow& row) {
      return row.location->zone->plan->buses[row.location->conductors[0].bus].scope != grid::BusScope::kZone;
    });
  } else {
    table.add_column("zone_id", [](const NodeRow& row) { return row.location->zone->plan->id; });
  }
  add_extreme_phase_columns(table);
  table.add_column("ungrounded", [](const NodeRow& row) { return row.node.is_ungrounded; });
  return list_tables(table.take_table(), make_zone_table(zones), make_conductor_table(rows, "bus_id", &NodeRow::id));
}

}  // namespace gridse::api
