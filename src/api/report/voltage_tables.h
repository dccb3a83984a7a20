#pragma once

#include "api/report/selected_zone.h"
#include "results/bus_values.h"
#include "results/status_names.h"
#include "wire/report.h"

namespace gridse::api {

// Returns the table `zones`.
Table make_zone_table(const std::vector<SelectedZone>& zones);

// Returns the tables `buses`, with each selected bus once from the zone that owns it, ascending by ID, and `zones`.
std::vector<Table> make_voltage_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter);

// The same with every bus that the zones hold, as each zone itself reported it, and the columns `owned` and `border`.
std::vector<Table> make_overlap_tables(const std::vector<SelectedZone>& zones, const protocol::EstimateFilter& filter);

// Adds the published values of the estimation::BusEstimate that `get_bus` projects from a row.
template <typename Row, typename Projection>
void add_voltage_columns(TableBuilder<Row>& table, Projection get_bus) {
  const auto add_value = [&](std::string name, double estimation::BusEstimate::* member, bool needs_angle) {
    table.add_column(std::move(name), [=](const Row& row) {
      const estimation::BusEstimate& bus = std::invoke(get_bus, row);
      const bool is_known = needs_angle ? results::has_angle(bus) : results::has_magnitude(bus);
      return is_known ? std::optional(bus.*member) : std::nullopt;
    });
  };
  add_value("u_pu", &estimation::BusEstimate::u_pu, false);
  add_value("u_angle", &estimation::BusEstimate::u_angle, true);
  add_value("u_sigma_pu", &estimation::BusEstimate::u_sigma_pu, false);
  table.add_column("reason", [=](const Row& row) {
    const estimation::StatusReason reason = std::invoke(get_bus, row).reason;
    return reason == estimation::StatusReason::kNone ? "" : results::get_reason_name(reason);
  });
}

}  // namespace gridse::api
