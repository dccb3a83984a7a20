#include "ingest/points/point_map.h"

#include <algorithm>

#include "common/error_context.h"
#include "common/file_io.h"
#include "common/parse_number.h"
#include "grid/violation.h"
#include "ingest/points/row_parser.h"
#include "ingest/text.h"

namespace gridse::ingest {
namespace {

// Refuses invalid rows, or records them in a map and removes their elements from it.
class RowErrors {
 public:
  RowErrors(UnknownElements unknown_elements, const IndexedNetwork& network, PointMap& map)
      : is_refusing_(unknown_elements == UnknownElements::kRefuse), network_(network), map_(map) {}

  void add_unknown_element(std::size_t row_number, const std::string& message) {
    if (is_refusing_) violations_.add(fmt::format("row {}", row_number), "", message);
    map_.skipped_row_errors.push_back(fmt::format("row {}: {}", row_number, message));
  }

  void add_error(std::size_t row_number, const std::string& message, std::set<Id> element_ids) {
    add_unknown_element(row_number, message);
    if (map_.invalid_row_error.empty()) map_.invalid_row_error = map_.skipped_row_errors.back();
    invalid_ids_.merge(element_ids);
  }

  // All rows of an element go, because the remaining ones could be part of a sum.
  void remove_invalid_elements() {
    violations_.throw_if_any();
    std::erase_if(map_.points, [this](const Point& point) { return invalid_ids_.contains(point.element_id); });
    for (const Id id : std::exchange(invalid_ids_, {})) {
      if (network_.catalog.find_sensor(id)) map_.incomplete_streams.insert(network_.get_sensor(id).stream);
    }
  }

 private:
  bool is_refusing_;
  const IndexedNetwork& network_;
  PointMap& map_;
  grid::ViolationList violations_;
  std::set<Id> invalid_ids_;
};

void check_addresses(const std::vector<Point>& points, RowErrors& errors) {
  boost::unordered_flat_map<std::string, const Point*> first_points(points.size());
  for (const Point& point : points) {
    if (!point.address) continue;
    const auto [entry, is_new] = first_points.emplace(format_point_address(*point.address), &point);
    if (is_new) continue;
    errors.add_error(point.row_number,
                     fmt::format("address: {:?} is also in row {}", entry->first, entry->second->row_number),
                     {point.element_id, entry->second->element_id});
  }
}

bool is_valid_row(RowParser& parser, const CsvRow& row) {
  try {
    parser.parse_row(row);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

// Whether the row's first cell is the name of the element that the row maps.
bool starts_with_element_name(const IndexedNetwork& network, const CsvTable& table, const CsvRow& row) {
  const std::string_view sensor = table.get_text(row, "sensor");
  if (sensor == row.cells.front()) return network.used_names.contains(sensor);
  const std::optional<Id> id = parse_number<Id>(sensor.substr(sensor.starts_with("id:") ? 3 : 0));
  const auto entry = id ? network.network.names.find(*id) : network.network.names.end();
  return entry != network.network.names.end() && entry->second == row.cells.front();
}

// Returns the numbers of the comments that are points if their first cell is a name.
std::vector<std::size_t> list_commented_points(const CsvTable& table, RowParser& parser) {
  std::vector<std::size_t> row_numbers;
  for (const CsvRow& row : table.get_comments()) {
    if (table.get_text(row, "address").starts_with('#')) continue;
    if (is_valid_row(parser, row) || parser.read_unmatched_point()) row_numbers.push_back(row.number);
  }
  return row_numbers;
}

// An element, a phase, and a part of a measurement or an attribute.
using Target = std::tuple<Id, std::size_t, std::size_t>;

std::vector<Target> list_targets(const Point& point) {
  std::vector<Target> targets;
  if (point.is_measurement()) targets.emplace_back(point.element_id, point.phase, point.get_part());
  for (const SwitchAttribute& attribute : point.attributes) targets.emplace_back(point.element_id, 0, attribute.index);
  return targets;
}

using TargetPoints = boost::unordered_flat_map<Target, const Point*>;

void check_sensor_complete(const Point& point, const TargetPoints& targets, RowErrors& errors) {
  const bool is_asymmetric = grid::is_asymmetric_sensor(point.component);
  for (std::size_t phase = 0; phase < (is_asymmetric ? grid::kPhaseCount : 1); ++phase) {
    if (targets.contains({point.element_id, phase, point.is_power() ? point.get_part() : 0})) continue;
    errors.add_error(
        point.row_number,
        fmt::format("sensor: {} needs a row for {}{}", point.element_id,
                    point.is_power() ? "this power" : "its magnitude", is_asymmetric ? " in each phase" : ""),
        {point.element_id});
    return;
  }
}

bool can_be_added(const Point& first, const Point& second) {
  return first.is_power() && first.address && second.address && first.pseudo.has_value() == second.pseudo.has_value();
}

void check_targets(const std::vector<Point>& points, RowErrors& errors) {
  TargetPoints targets(points.size());
  for (const Point& point : points) {
    for (const Target& target : list_targets(point)) {
      const auto [entry, is_new] = targets.emplace(target, &point);
      if (is_new || can_be_added(*entry->second, point)) continue;
      errors.add_error(
          point.row_number,
          fmt::format("sensor: row {} already maps this quantity of {}{}", entry->second->row_number, point.element_id,
                      point.is_power() ? "; rows that add up need an address each, and pseudo in all or none" : ""),
          {point.element_id});
      break;
    }
  }
  for (const Point& point : points) {
    if (point.is_measurement()) check_sensor_complete(point, targets, errors);
  }
}

// Returns the topic or PMU of a value with a key, and otherwise the parent of its topic.
std::string get_device(const PointAddress& address) {
  const std::string path = format_point_address(address);
  return path.substr(0, address.key.empty() ? path.rfind('/') : path.find('#'));
}

struct UnmatchedPower {
  Point point;
  SensorCells::value_type cell;
};

// A power row without a sensor may be a mistyped half of a sum of import and export. The other half is then the
// previous or next row of that power on its device or its source, whose sensor has only the opposite sign. The row of a
// removed sensor can only belong to a successor, which measures the same object.
SensorCells check_unmatched_powers(const std::vector<UnmatchedPower>& unmatched, const std::vector<Point>& points,
                                   const IndexedNetwork& network, const RemovedSensors& removed_sensors,
                                   RowErrors& errors) {
  if (unmatched.empty()) return {};
  const auto list_scopes = [](const Point& point) {
    return std::array{get_device(*point.address), point.address->source};
  };
  std::map<std::pair<std::string, PointKind>, std::map<std::size_t, const Point*>> rows_by_scope;
  std::set<std::tuple<Id, PointKind, std::uint8_t, bool>> terms;
  for (const Point& point : points) {
    if (!point.is_power() || !point.address) continue;
    for (const std::string& scope : list_scopes(point)) rows_by_scope[{scope, point.kind}][point.row_number] = &point;
    terms.emplace(point.element_id, point.kind, point.phase, point.is_inverted);
  }
  SensorCells suspect_cells;
  for (const UnmatchedPower& power : unmatched) {
    const Point& point = power.point;
    const auto removed = removed_sensors.find(power.cell.first);
    const auto check_neighbor = [&](const Point& neighbor) {
      if (removed != removed_sensors.end() &&
          removed->second != network.get_sensor(neighbor.element_id).sensor.measured_object) {
        return;
      }
      if (terms.contains({neighbor.element_id, point.kind, neighbor.phase, point.is_inverted})) return;
      suspect_cells.insert(power.cell);
      errors.add_error(neighbor.row_number,
                       fmt::format("sensor: {} may lack a term, because row {} has the opposite sign and no sensor",
                                   neighbor.element_id, point.row_number),
                       {neighbor.element_id});
    };
    std::set<const Point*> neighbors;
    for (const std::string& scope : list_scopes(point)) {
      const auto& rows = rows_by_scope[{scope, point.kind}];
      const auto next = rows.upper_bound(point.row_number);
      if (next != rows.end()) neighbors.insert(next->second);
      if (next != rows.begin()) neighbors.insert(std::prev(next)->second);
    }
    for (const Point* neighbor : neighbors) check_neighbor(*neighbor);
  }
  return suspect_cells;
}

}  // namespace

PointMap parse_point_map(std::string_view csv, const IndexedNetwork& network, UnknownElements unknown_elements,
                         const PointCheck& check_point, const RemovedSensors& removed_sensors) {
  const CsvTable table(csv, get_point_columns(), std::bind_front(starts_with_element_name, std::cref(network)));
  RowParser parser(table, network);
  PointMap map{.ignored_columns = table.get_unknown_columns()};
  map.points.reserve(table.get_rows().size());
  RowErrors errors(unknown_elements, network, map);
  for (const CsvRow& row : table.get_title_rows()) {
    if (is_valid_row(parser, row))
      errors.add_error(row.number, "it is a point, but above the header", parser.find_elements());
  }
  map.commented_row_numbers = list_commented_points(table, parser);
  std::vector<UnmatchedPower> unmatched_powers;
  for (const CsvRow& row : table.get_rows()) {
    try {
      Point point = parser.parse_row(row);
      if (check_point) check_point(point);
      map.points.push_back(std::move(point));
    } catch (const InputError& error) {
      if (const std::optional<Point> point = parser.read_unmatched_point(); point && point->is_power()) {
        unmatched_powers.push_back({*point, {std::string(table.get_text(row, "sensor")), parser.find_id()}});
      }
      if (const std::set<Id> ids = parser.find_elements(); !ids.empty() || !row.error.empty()) {
        errors.add_error(row.number, error.what(), ids);
        continue;
      }
      errors.add_unknown_element(row.number, error.what());
      map.skipped_names.emplace(table.get_text(row, "sensor"), row.number);
      if (const std::optional<Id> id = parser.find_id()) map.skipped_ids.emplace(*id, row.number);
    }
  }
  if (unknown_elements != UnknownElements::kRefuse) {
    map.suspect_cells = check_unmatched_powers(unmatched_powers, map.points, network, removed_sensors, errors);
  }
  errors.remove_invalid_elements();
  check_addresses(map.points, errors);
  check_targets(map.points, errors);
  errors.remove_invalid_elements();
  std::ranges::sort(map.points, {}, [](const Point& point) {
    return std::tuple(point.element_id, point.phase, point.kind, point.row_number);
  });
  return map;
}

PointMap load_point_map(const std::filesystem::path& path, const IndexedNetwork& network,
                        UnknownElements unknown_elements, const PointCheck& check_point,
                        const RemovedSensors& removed_sensors) {
  const std::string csv = read_file(path);
  return call_with_error_context(
      path.string(), [&] { return parse_point_map(csv, network, unknown_elements, check_point, removed_sensors); });
}

RemovedSensors extract_removed_sensors(const grid::Network& earlier_network, SensorCells& cells) {
  std::multimap<Id, std::string> texts_by_id;
  for (const auto& [text, id] : cells) {
    if (id) texts_by_id.emplace(*id, text);
  }
  for (const auto& [id, name] : earlier_network.names) {
    if (cells.contains(name)) texts_by_id.emplace(id, name);
  }
  RemovedSensors sensors;
  for (const grid::Sensor& sensor : earlier_network.sensors) {
    if (grid::get_quantity(sensor.component) != grid::Quantity::kPower) continue;
    for (auto [entry, end] = texts_by_id.equal_range(sensor.id); entry != end; ++entry) {
      sensors.emplace(entry->second, sensor.measured_object);
      cells.erase(entry->second);
    }
  }
  return sensors;
}

bool is_element_replaced(const IndexedNetwork& network, const Point& point) {
  const std::optional<grid::ElementLocation> location = network.index.find_element(point.element_id);
  if (location && location->component != point.component) return true;
  if (location && point.is_measurement()) {
    const grid::SensorCatalog::Entry& entry = network.get_sensor(point.element_id);
    if (network.catalog.get_stream_names()[entry.stream] != point.stream ||
        entry.sensor.angle_measurement_type != point.angle_type) {
      return true;
    }
  }
  if (!point.element_name) return false;
  const auto entry = network.network.names.find(point.element_id);
  const bool has_name = entry != network.network.names.end() && entry->second == *point.element_name;
  // If no element has the name any more, the element was only renamed or removed.
  return !has_name && network.used_names.contains(*point.element_name);
}

std::optional<std::size_t> find_unbound_row(const IndexedNetwork& network, const PointMap& map) {
  for (const Point& point : map.points) {
    if (is_element_replaced(network, point)) return point.row_number;
  }
  for (const auto& [id, row_number] : map.skipped_ids) {
    if (network.index.find_element(id)) return row_number;
  }
  for (const auto& [name, row_number] : map.skipped_names) {
    if (network.used_names.contains(name)) return row_number;
  }
  return std::nullopt;
}

void print_map_warnings(const PointMap& map) {
  for (const std::string& name : map.ignored_columns) {
    fmt::print(stderr, "warning: the point map's column {:?} is ignored\n", name);
  }
  for (const std::size_t row_number : map.commented_row_numbers) {
    fmt::print(stderr, "warning: the point map's row {} is ignored as a comment, because it starts with #\n",
               row_number);
  }
}

std::string describe_point(const Point& point) {
  constexpr std::array kKindNames = {"u", "i", "p", "angle", "q", "status", "tap_pos"};
  std::string text = fmt::format("{:?} -> {} {} {}", point.address ? format_point_address(*point.address) : "",
                                 grid::get_component_name(point.component), point.element_id,
                                 kKindNames.at(static_cast<std::size_t>(point.kind)));
  if (grid::is_asymmetric_sensor(point.component)) text += fmt::format(" phase={:c}", 'a' + point.phase);
  for (const SwitchAttribute& attribute : point.attributes) {
    if (attribute.index != kTapAttribute) text += fmt::format(" side={}", attribute.index + 1);
  }
  text += fmt::format(" scale={:.10g} sign={}", point.scale, point.is_inverted ? -1 : 1);
  if (point.angle_offset != 0) text += fmt::format(" angle_offset={:g}", point.angle_offset);
  if (point.sigma > 0) text += fmt::format(" sigma={:g}", point.sigma);
  if (const auto& hold = point.hold) {
    text += fmt::format(" hold_ms={} drift={:g} on_change={}", hold->age_limit.count(), hold->drift,
                        hold->is_reported_on_change);
  }
  if (const auto& pseudo = point.pseudo) {
    text += fmt::format(" pseudo={:g} pseudo_sigma={:g} profile={:?}", pseudo->value, pseudo->sigma, pseudo->profile);
  }
  if (const auto& encoding = point.encoding) {
    text += fmt::format(" open={:?} closed={:?} quality_key={:?} good={:?} time_key={:?}",
                        format_value_set(encoding->open_values), format_value_set(encoding->closed_values),
                        normalize_keyword(encoding->quality_key), format_value_set(encoding->good_values),
                        normalize_keyword(encoding->time_key));
  }
  return text;
}

}  // namespace gridse::ingest
