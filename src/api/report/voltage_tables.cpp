#include "api/report/voltage_tables.h"

#include "api/report/phase_tables.h"
#include "api/report/sort_by_id.h"
#include "common/prefetch.h"

namespace gridse::api {
namespace {

struct BusRow {
  Id id = 0;
  Id zone_id = 0;
  const estimation::BusEstimate* bus = nullptr;
};

struct OverlapRow : BusRow {
  bool is_owned = false;
  bool is_border = false;
};

BusRow make_bus_row(const SelectedZone& zone, const grid::PlanNode& node) {
  return {node.id, zone.plan->id, &zone.get_bus_estimate(node)};
}

template <typename Row>
TableBuilder<Row> start_bus_table(std::vector<Row>& rows) {
  sort_by_id(rows);
  TableBuilder table("buses", rows);
  table.add_column("id", &Row::id);
  table.add_column("status", [](const Row& row) { return results::get_status_name(row.bus->status); });
  add_voltage_columns(table, [](const Row& row) -> auto& { return *row.bus; });
  return table;
}

std::optional<std::int64_t> find_last_fresh_snapshot_id(const SelectedZone& zone) {
  for (const protocol::StaleZone& stale_zone : zone.feeder->manifest->stale_zones()) {
    if (stale_zone.zone_id() == zone.plan->id && stale_zone.has_last_fresh_snapshot_id()) {
      return stale_zone.last_fresh_snapshot_id();
    }
  }
  return std::nullopt;
}

}  // namespace

Table make_zone_table(const std::vector<SelectedZone>& zones) {
  TableBuilder table("zones", zones, JsonLayout::kRows);
  table.add_column("id", [](const SelectedZone& zone) { return zone.plan->id; });
  table.add_column("feeder_id", [](const SelectedZone& zone) { return zone.plan->feeder_id; });
  table.add_column("status", [](const SelectedZone& zone) { return results::get_status_name(zone.result->status); });
  table.add_column("suspect", [](const SelectedZone& zone) { return zone.result->suspicion.has_value(); });
  table.add_column("suspect_reason", [](const SelectedZone& zone) {
    return zone.result->suspicion ? results::get_reason_name(zone.result->suspicion->reason) : "";
  });
  table.add_column("suspect_element_id", [](const SelectedZone& zone) {
    return zone.result->suspicion ? zone.result->suspicion->element_id : std::nullopt;
  });
  const auto add_statistic = [&table](std::string name, double estimation::ZoneResult::* member) {
    table.add_column(std::move(name), [member](const SelectedZone& zone) {
      return zone.is_stale() ? std::nullopt : std::optional(zone.result->*member);
    });
  };
  add_statistic("border_disagreement_sigma", &estimation::ZoneResult::border_disagreement_sigma);
  add_statistic("cost", &estimation::ZoneResult::cost);
  add_statistic("degrees_of_freedom", &estimation::ZoneResult::degrees_of_freedom);
  add_statistic("held_share", &estimation::ZoneResult::held_share);
  add_statistic("pseudo_share", &estimation::ZoneResult::pseudo_share);
  table.add_column("last_fresh_snapshot_id", find_last_fresh_snapshot_id);
  return table.take_table();
}

std::vector<Table> make_voltage_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter) {
  if (has_phases(zones)) return make_phase_tables(zones, filter, /*includes_overlap=*/false);
  std::vector<BusRow> rows;
  rows.reserve(std::transform_reduce(zones.begin(), zones.end(), std::size_t{0}, std::plus(),
                                     [](const SelectedZone& zone) { return zone.plan->nodes.size(); }));
  for (const SelectedZone& zone : zones) {
    prefetch_range(zone.plan->nodes);
    for (const grid::PlanNode& node : zone.plan->get_owned_nodes()) {
      if (filter.bus_ids.empty() || filter.bus_ids.contains(node.id)) {
        rows.push_back(make_bus_row(zone, node));
      }
    }
  }
  TableBuilder table = start_bus_table(rows);
  table.add_column("zone_id", &BusRow::zone_id);
  return list_tables(table.take_table(), make_zone_table(zones));
}

std::vector<Table> make_overlap_tables(const std::vector<SelectedZone>& zones,
                                       const protocol::EstimateFilter& /*filter*/) {
  if (has_phases(zones)) return make_phase_tables(zones, {}, /*includes_overlap=*/true);
  std::vector<OverlapRow> rows;
  for (const SelectedZone& zone : zones) {
    for (const grid::PlanNode& node : zone.plan->nodes) {
      rows.push_back(
          {make_bus_row(zone, node), zone.owns_node(node), zone.plan->buses[node.bus].scope != grid::BusScope::kZone});
    }
  }
  TableBuilder table = start_bus_table(rows);
  table.add_column("owned", &OverlapRow::is_owned);
  table.add_column("border", &OverlapRow::is_border);
  return list_tables(table.take_table(), make_zone_table(zones));
}

}  // namespace gridse::api
