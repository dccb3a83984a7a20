#pragma once

// Converts one row of the point map, and checks it against the network.

#include "telemetry/points/csv_table.h"
#include "telemetry/points/point_map.h"
#include "telemetry/points/sensor_phases.h"
#include "telemetry/points/units.h"

namespace gridse::telemetry {

std::span<const CsvColumn> get_point_columns();

// The statuses and the tap of an element. Empty if the network lacks it, or has it as another component.
std::vector<SwitchAttribute> list_switch_attributes(const IndexedNetwork& network, Id id, grid::Component component);

// Takes the sigmas, the rated voltages and the tap ranges that the rows leave to the network from `network`, where it
// has them.
void rebind_points(const IndexedNetwork& network, PointMap& map);

class RowParser {
 public:
  // Both arguments must outlive the parser.
  RowParser(const CsvTable& table, const IndexedNetwork& network);

  // Throws an InputError that names the column.
  Point parse_row(const CsvRow& row);
  // Whether the last parsed row has a valid address and unit.
  [[nodiscard]] bool has_point_syntax() const;

 private:
  [[nodiscard]] std::string_view get_text(std::string_view column) const { return table_.get_text(*row_, column); }
  [[nodiscard]] std::optional<double> read_number(std::string_view column, std::string_view suffix = "") const;
  [[nodiscard]] std::optional<double> read_positive_number(std::string_view column, std::string_view suffix = "") const;
  [[nodiscard]] bool read_flag(std::string_view column) const;
  // Throws unless the cells of `columns` are empty.
  void require_empty(std::initializer_list<std::string_view> columns, std::string_view reason) const;

  [[nodiscard]] std::optional<Id> read_id() const;
  // Returns the elements that the sensor cell can mean. If the unit applies to any of them, the others do not count.
  [[nodiscard]] std::set<Id> find_elements() const;
  [[nodiscard]] bool is_unit_applicable(Id id) const;
  [[nodiscard]] Id read_element_id() const;
  [[nodiscard]] bool read_inversion() const;
  [[nodiscard]] std::uint8_t read_phase(const grid::Sensor& sensor) const;
  [[nodiscard]] ValueSet read_value_set(std::string_view column, bool permits_fractions = false) const;
  [[nodiscard]] std::shared_ptr<const PointEncoding> read_encoding(const Point& point) const;
  // `sides` are those of the element for the sides that the row means.
  void read_switch(Unit unit, const grid::SideOrder& sides, Point& point) const;
  void read_measurement(const Unit& unit, Point& point) const;
  void read_sigma(const grid::SensorCatalog::Entry& entry, double unit_factor, Point& point) const;
  [[nodiscard]] std::optional<HoldRule> read_hold_rule(const Point& point, double unit_factor) const;
  [[nodiscard]] std::optional<PseudoRule> read_pseudo_rule(const Point& point, double unit_factor) const;

  const CsvTable& table_;
  const IndexedNetwork& network_;
  SensorPhases phases_{network_.network};
  std::multimap<std::string, Id> ids_by_name_;  // by normalize_name
  const CsvRow* row_ = nullptr;
};

}  // namespace gridse::telemetry
