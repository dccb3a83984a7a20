#pragma once

// The point map: one CSV file with a row per point (docs/telemetry.md).

#include <filesystem>

#include "grid/sensor_catalog.h"
#include "ingest/points/point.h"

namespace gridse::ingest {

struct IndexedNetwork {
  explicit IndexedNetwork(grid::Network model) : network(std::move(model)), index(network), catalog(network) {
    for (const auto& [id, name] : network.names) used_names.insert(name);
  }

  [[nodiscard]] const grid::SensorCatalog::Entry& get_sensor(Id id) const {
    return catalog.get_entries()[catalog.find_sensor(id).value()];
  }

  grid::Network network;
  grid::ElementIndex index;
  grid::SensorCatalog catalog;
  std::set<std::string, std::less<>> used_names;
};

// The ID that a sensor cell can be, by the cell's text.
using SensorCells = std::map<std::string, std::optional<Id>>;
// The object that a power sensor of an earlier model measured, by the text of a cell that names the sensor.
using RemovedSensors = std::map<std::string, Id>;

struct PointMap {
  // Ascending by element ID, phase and kind. No two share an address, and only powers share a target: they add up. A
  // mapped sensor has its magnitude, or each of its mapped powers, in all of its phases.
  std::vector<Point> points;
  std::vector<std::string> ignored_columns;
  std::vector<std::size_t> commented_row_numbers;  // of points whose first cell may be a name that starts with '#'
  std::vector<std::string> skipped_row_errors;
  std::string invalid_row_error;       // of the first row whose error an element that the model lacks does not explain
  std::set<Index> incomplete_streams;  // those with a sensor that was skipped for an invalid row
  // The row numbers of the skipped rows, by the name and by the ID that their sensor cell can be.
  std::map<std::string, std::size_t> skipped_names;
  std::map<Id, std::size_t> skipped_ids;
  SensorCells suspect_cells;  // of the power rows without a sensor for which another sensor was skipped
};

// A gateway skips the rows of elements that the active model lacks, so that a rollback does not invalidate its map. It
// also skips each element that has an invalid row, because one error must not stop the other points.
enum class UnknownElements : std::uint8_t { kRefuse, kSkipInvalid };

// Throws InputError to make the point's row invalid.
using PointCheck = std::function<void(const Point&)>;

// Both throw an InputError that names the row, the column and the value of up to 20 errors.
PointMap parse_point_map(std::string_view csv, const IndexedNetwork& network,
                         UnknownElements unknown_elements = UnknownElements::kRefuse,
                         const PointCheck& check_point = {}, const RemovedSensors& removed_sensors = {});
PointMap load_point_map(const std::filesystem::path& path, const IndexedNetwork& network,
                        UnknownElements unknown_elements = UnknownElements::kRefuse, const PointCheck& check_point = {},
                        const RemovedSensors& removed_sensors = {});

// Removes the cells that name a power sensor of `earlier_network` from `cells`, and returns those sensors.
RemovedSensors extract_removed_sensors(const grid::Network& earlier_network, SensorCells& cells);

// Whether the point's ID stands for something else in `network`: it has another component, stream or angle type, or
// the row's name has moved.
bool is_element_replaced(const IndexedNetwork& network, const Point& point);

// Returns the number of a row that `network` needs to have read again: it was skipped and its element exists, or its
// element is replaced.
std::optional<std::size_t> find_unbound_row(const IndexedNetwork& network, const PointMap& map);

// Warns on standard error, because an ignored column may be a misspelled one.
void print_map_warnings(const PointMap& map);

// Returns one line that shows how the row was read, in SI units.
std::string describe_point(const Point& point);

}  // namespace gridse::ingest
