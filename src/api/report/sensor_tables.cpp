#include "api/report/sensor_tables.h"

#include "api/report/phase_tables.h"
#include "api/report/sort_by_id.h"
#include "grid/couplings.h"
#include "results/residuals.h"
#include "results/status_names.h"

namespace gridse::api {
namespace {

template <typename Details>
struct SensorRow {
  Id id = 0;
  Id zone_id = 0;
  Details details;
  // Only in a per-phase estimate: from 1, or 0 for all phases.
  std::optional<Id> phase;
};

template <typename Details = std::monostate>
SensorRow<Details> make_sensor_row(const SelectedZone& zone, Index sensor, Details details = {}) {
  SensorRow<Details> row{zone.plan->sensors.at(sensor).id, zone.plan->id, details};
  if (zone.plan->couplings) {
    const grid::PlanChannel& channel = zone.plan->couplings->channels[sensor];
    row.phase = channel.is_symmetric && !channel.voltage.empty() ? 0 : channel.phase + 1;
  }
  return row;
}

struct InputValue {
  std::string_view quantity;
  double value = 0;
  double variance = 0;
  grid::Origin origin = grid::Origin::kMeasured;
};

// The channels of a symmetric sensor share one reading, which has the phase 0.
template <typename Details = std::monostate>
void add_reading_row(const SelectedZone& zone, Index sensor, std::vector<SensorRow<Details>>& rows,
                     Details details = {}) {
  const grid::PlanChannel* const channel = zone.plan->couplings ? &zone.plan->couplings->channels[sensor] : nullptr;
  const bool is_symmetric = channel != nullptr && channel->is_symmetric;
  if (is_symmetric && channel->number > 1) return;
  rows.push_back(make_sensor_row(zone, sensor, details));
  if (is_symmetric) rows.back().phase = 0;
}

template <typename Row>
TableBuilder<Row> start_sensor_table(std::string name, std::vector<Row>& rows, JsonLayout json_layout,
                                     bool has_phase_column = false) {
  sort_by_id(rows);
  TableBuilder table(std::move(name), rows, json_layout);
  table.add_column("id", &Row::id);
  table.add_column("zone_id", &Row::zone_id);
  if (has_phase_column) table.add_column("phase", [](const Row& row) { return row.phase.value(); });
  return table;
}

Table make_rejected_table(const std::vector<SelectedZone>& zones) {
  std::vector<SensorRow<results::RejectedMeasurement>> rows;
  for (const SelectedZone& zone : zones) {
    for (auto stored = zone.result->rejected_values.begin();
         const results::RejectedMeasurement& value : results::convert_rejected_values(*zone.plan, *zone.result)) {
      rows.push_back(make_sensor_row(zone, stored++->sensor, value));
    }
  }
  TableBuilder table = start_sensor_table("rejected", rows, JsonLayout::kRows, has_phases(zones));
  table.add_column("quantity", [](const auto& row) { return row.details.quantity; });
  table.add_column("measured", [](const auto& row) { return row.details.measured; });
  table.add_column("expected", [](const auto& row) { return row.details.expected; });
  table.add_column("normalized_residual", [](const auto& row) { return row.details.normalized_residual; });
  return table.take_table();
}

Table make_rejected_state_table(const std::vector<SelectedZone>& zones) {
  std::vector<SensorRow<estimation::RejectedState>> rows;
  for (const SelectedZone& zone : zones) {
    for (const estimation::RejectedState& state : zone.result->rejected_states) {
      rows.push_back({state.element_id, zone.plan->id, state});
    }
  }
  TableBuilder table = start_sensor_table("rejected_states", rows, JsonLayout::kRows);
  table.add_column("attribute", [](const auto& row) { return results::get_attribute_name(row.details.attribute); });
  table.add_column("estimated_offset", [](const auto& row) { return row.details.estimated_offset; });
  table.add_column("normalized_residual", [](const auto& row) { return row.details.normalized_residual; });
  return table.take_table();
}

Table make_unchecked_table(const std::vector<SelectedZone>& zones) {
  std::vector<SensorRow<std::monostate>> rows;
  for (const SelectedZone& zone : zones) {
    for (const Index sensor : zone.result->unchecked_sensors) {
      rows.push_back(make_sensor_row(zone, sensor));
    }
  }
  return start_sensor_table("unchecked", rows, JsonLayout::kColumns, has_phases(zones)).take_table();
}

// By component of a grid::Reading.
std::array<std::string_view, 2> get_quantity_names(grid::SensorKind kind, const grid::Reading& reading) {
  using enum grid::SensorKind;
  if (kind == kVoltage) {
    return {"u_pu", "u_angle"};
  }
  if (kind == kLocalCurrent || kind == kGlobalCurrent) {
    return {std::isnan(reading.value[1]) ? "i_pu" : "i_real_pu", "i_imag_pu"};
  }
  return {"p_pu", "q_pu"};
}

Table make_reading_table(const std::vector<SelectedZone>& zones) {
  std::vector<SensorRow<InputValue>> rows;
  for (const SelectedZone& zone : zones) {
    for (std::size_t index = 0; index < zone.readings.size(); ++index) {
      const grid::PlanSensor& sensor = zone.plan->sensors[index];
      for (const std::size_t component : {0, 1}) {
        if (const grid::Reading& reading = zone.readings[index]; reading.is_usable(component)) {
          const std::string_view quantity = get_quantity_names(sensor.kind, reading)[component];
          add_reading_row(zone, index, rows,
                          InputValue{quantity, reading.value[component], reading.variance[component],
                                     reading.get_origin(component)});
        }
      }
    }
  }
  TableBuilder table = start_sensor_table("readings", rows, JsonLayout::kColumns, has_phases(zones));
  table.add_column("quantity", [](const auto& row) { return row.details.quantity; });
  table.add_column("value", [](const auto& row) { return row.details.value; });
  table.add_column("variance", [](const auto& row) { return row.details.variance; });
  table.add_column("origin", [](const auto& row) { return grid::get_origin_name(row.details.origin); });
  return table.take_table();
}

// Returns nothing without a step, so the inputs of earlier releases keep their bytes.
std::optional<Table> make_step_table(const std::vector<SelectedZone>& zones) {
  std::vector<SensorRow<double>> rows;
  for (const SelectedZone& zone : zones) {
    for (std::size_t index = 0; index < zone.readings.size(); ++index) {
      if (const double size = zone.readings[index].step; size != 0) {
        add_reading_row(zone, index, rows, size);
      }
    }
  }
  if (rows.empty()) {
    return std::nullopt;
  }
  TableBuilder table = start_sensor_table("steps", rows, JsonLayout::kColumns, has_phases(zones));
  table.add_column("size", [](const auto& row) { return row.details; });
  return table.take_table();
}

Table make_frozen_table(const std::vector<SelectedZone>& zones) {
  std::vector<SensorRow<std::monostate>> rows;
  for (const SelectedZone& zone : zones) {
    for (std::size_t index = 0; index < zone.readings.size(); ++index) {
      if (zone.readings[index].qualifier == grid::Qualifier::kFrozen) {
        add_reading_row(zone, index, rows);
      }
    }
  }
  return start_sensor_table("frozen", rows, JsonLayout::kColumns, has_phases(zones)).take_table();
}

}  // namespace

std::vector<Table> make_sensor_tables(const std::vector<SelectedZone>& zones,
                                      const protocol::EstimateFilter& /*filter*/) {
  return list_tables(make_rejected_table(zones), make_unchecked_table(zones), make_zone_table(zones));
}

std::vector<Table> make_state_tables(const std::vector<SelectedZone>& zones,
                                     const protocol::EstimateFilter& /*filter*/) {
  return list_tables(make_rejected_state_table(zones), make_zone_table(zones));
}

std::vector<Table> make_input_tables(const std::vector<SelectedZone>& zones,
                                     const protocol::EstimateFilter& /*filter*/) {
  std::vector<Table> tables = list_tables(make_reading_table(zones), make_zone_table(zones));
  if (std::optional<Table> steps = make_step_table(zones)) {
    tables.push_back(std::move(*steps));
  }
  return tables;
}

std::vector<Table> make_frozen_tables(const std::vector<SelectedZone>& zones,
                                      const protocol::EstimateFilter& /*filter*/) {
  return list_tables(make_frozen_table(zones), make_zone_table(zones));
}

}  // namespace gridse::api
