#pragma once

// The point map: one CSV file with a row per point (docs/telemetry.md).

#include "grid/sensor_catalog.h"
#include "telemetry/points/point.h"

namespace gridse::telemetry {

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

struct PointMap {
  // Ascending by element ID, phase and kind. No two share an address, and only powers share a target: they add up. An
  // angle has its magnitude. In a balanced network, a sensor's mapped magnitude or power is mapped in all of its
  // phases.
  std::vector<Point> points;
  std::vector<std::string> ignored_columns;
  std::vector<std::size_t> commented_row_numbers;  // of points whose first cell may be a name that starts with '#'
};

// Throws InputError to make the point's row invalid.
using PointCheck = std::function<void(const Point&)>;

// A map is accepted whole or not at all, because the valid rows could be a part of a sum. Throws an InputError that
// names the row, the column and the value of up to 20 errors.
PointMap parse_point_map(std::string_view csv, const IndexedNetwork& network, const PointCheck& check_point = {});

// Whether the point's ID stands for another element in `network`, by the external IDs, or else by the names.
bool is_element_renumbered(const IndexedNetwork& network, const Point& point);
// Whether the point's element is renumbered, or has another component, stream or angle type.
bool is_element_replaced(const IndexedNetwork& network, const Point& point);

// Returns the number of a row whose element `network` has replaced.
std::optional<std::size_t> find_unbound_row(const IndexedNetwork& network, const PointMap& map);

// An ignored column may be a misspelled one. The second function prints to standard error.
std::vector<std::string> list_map_warnings(const PointMap& map);
void print_map_warnings(const PointMap& map);

// Returns one line that shows how the row was read, in SI units.
std::string describe_point(const Point& point);

}  // namespace gridse::telemetry
