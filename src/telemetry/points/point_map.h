#pragma once

// The point map: one CSV file with a row per point (docs/telemetry.md).

#include "grid/element_mapping.h"
#include "grid/sensor_catalog.h"
#include "telemetry/points/point.h"
#include "telemetry/points/sensor_phases.h"

namespace gridse::telemetry {

// By row number: the element of a row that was written for an earlier model, or std::nullopt if it has no successor.
using RowElements = std::map<std::size_t, std::optional<grid::MappedElement>>;

struct IndexedNetwork {
  struct MeasuredPhases {
    PhaseSet all;
    PhaseSet between_phases;  // those whose value is the voltage to another phase
  };

  explicit IndexedNetwork(grid::Network model, grid::ElementMapping mapping_to_model = {});

  [[nodiscard]] const grid::SensorCatalog::Entry& get_sensor(Id id) const {
    return catalog.get_entries()[catalog.find_sensor(id).value()];
  }

  grid::Network network;
  grid::ElementIndex index;
  grid::SensorCatalog catalog;
  std::set<std::string, std::less<>> used_names;
  std::vector<MeasuredPhases> sensor_phases;  // by sensor index; empty for a balanced network
  // From the model whose IDs the points have.
  grid::ElementMapping mapping;
  // If it is not empty, it replaces the `sensor` column of a map that is parsed for this network.
  RowElements row_elements;
};

struct PointMap {
  // Ascending by element ID, phase and kind. No two share an address, and only powers share a target: they add up. An
  // angle has its magnitude. In a balanced network, a sensor's mapped magnitude or power is mapped in all of its
  // phases.
  std::vector<Point> points;
  std::vector<std::string> ignored_columns;
  std::vector<std::size_t> commented_row_numbers;  // of points whose first cell may be a name that starts with '#'
  // The rows of IndexedNetwork::row_elements that are no points: by row number the IDs of the removed elements that may
  // return, and the rows of those without a successor.
  std::map<std::size_t, Id> removed_element_ids;
  std::vector<std::size_t> unmapped_row_numbers;
};

// Throws InputError to make the point's row invalid.
using PointCheck = std::function<void(const Point&)>;

// A map is accepted whole or not at all, because the valid rows could be a part of a sum. Throws an InputError that
// names the row, the column and the value of up to 20 errors.
PointMap parse_point_map(std::string_view csv, const IndexedNetwork& network, const PointCheck& check_point = {});

// Returns the elements that the points of `map` have in the target model of `mapping`.
RowElements translate_rows(const PointMap& map, const grid::ElementMapping& mapping);

// Whether the point must not be used with `network`: its element has no successor or another component, stream, phase
// or angle type. Frames name their model, so only a switch or a held value also needs its element's ID and sides.
bool is_element_replaced(const IndexedNetwork& network, const Point& point);

// Returns the number of a row that has to be parsed again for `network`.
std::optional<std::size_t> find_unbound_row(const IndexedNetwork& network, const PointMap& map);

// An ignored column may be a misspelled one. The second function prints to standard error.
std::vector<std::string> list_map_warnings(const PointMap& map);
void print_map_warnings(const PointMap& map);

// Returns one line that shows how the row was read, in SI units.
std::string describe_point(const Point& point);

}  // namespace gridse::telemetry
