#include "telemetry/points/point_map.h"

#include <algorithm>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "grid/violation.h"
#include "telemetry/points/row_parser.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

void add_error(grid::ViolationList& errors, std::size_t row_number, const std::string& message) {
  errors.add(fmt::format("row {}", row_number), "", message);
}

void check_addresses(const std::vector<Point>& points, grid::ViolationList& errors) {
  boost::unordered_flat_map<std::string, const Point*> first_points(points.size());
  for (const Point& point : points) {
    if (!point.address) continue;
    const auto [entry, is_new] = first_points.emplace(format_point_address(*point.address), &point);
    if (is_new) continue;
    add_error(errors, point.row_number,
              fmt::format("address: {:?} is also in row {}", entry->first, entry->second->row_number));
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
  if (!network.row_elements.empty()) return network.row_elements.contains(row.number);
  const std::string_view sensor = table.get_text(row, "sensor");
  if (sensor == row.cells.front()) return network.used_names.contains(sensor);
  const std::optional<Id> id = parse_number<Id>(sensor.substr(sensor.starts_with("id:") ? 3 : 0));
  const auto entry = id ? network.network.names.find(*id) : network.network.names.end();
  return entry != network.network.names.end() && entry->second == row.cells.front();
}

// Whether the comment is a point if its first cell is a name.
bool is_commented_point(const CsvTable& table, RowParser& parser, const CsvRow& row) {
  return !table.get_text(row, "address").starts_with('#') && (is_valid_row(parser, row) || parser.has_point_syntax());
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

// A balanced network combines a sensor's phases, so it needs all of them.
void check_sensor_complete(const Point& point, const TargetPoints& targets, bool is_three_phase,
                           grid::ViolationList& errors) {
  const bool is_asymmetric = grid::is_asymmetric_sensor(point.component) && !is_three_phase;
  for (std::size_t phase = 0; phase < grid::kPhaseCount; ++phase) {
    if (!is_asymmetric && phase != point.phase) continue;
    if (targets.contains({point.element_id, phase, point.is_power() ? point.get_part() : 0})) continue;
    add_error(errors, point.row_number,
              fmt::format("sensor: {} needs a row for {}{}", point.element_id,
                          point.is_power() ? "this power" : "its magnitude", is_asymmetric ? " in each phase" : ""));
    return;
  }
}

bool can_be_added(const Point& first, const Point& second) {
  return first.is_power() && first.address && second.address && first.pseudo.has_value() == second.pseudo.has_value();
}

void check_targets(const std::vector<Point>& points, bool is_three_phase, grid::ViolationList& errors) {
  TargetPoints targets(points.size());
  for (const Point& point : points) {
    for (const Target& target : list_targets(point)) {
      const auto [entry, is_new] = targets.emplace(target, &point);
      if (is_new || can_be_added(*entry->second, point)) continue;
      add_error(
          errors, point.row_number,
          fmt::format("sensor: row {} already maps this quantity of {}{}", entry->second->row_number, point.element_id,
                      point.is_power() ? "; rows that add up need an address each, and pseudo in all or none" : ""));
      break;
    }
  }
  for (const Point& point : points) {
    if (point.is_measurement()) check_sensor_complete(point, targets, is_three_phase, errors);
  }
}

}  // namespace

IndexedNetwork::IndexedNetwork(grid::Network model, grid::ElementMapping mapping_to_model)
    : network(std::move(model)), index(network), catalog(network), mapping(std::move(mapping_to_model)) {
  for (const auto& [id, name] : network.names) used_names.insert(name);
  if (!network.is_three_phase) return;
  const SensorPhases phases(network);
  for (const grid::Sensor& sensor : network.sensors) {
    MeasuredPhases& measured = sensor_phases.emplace_back(MeasuredPhases{phases.list_phases(sensor)});
    for (std::size_t phase = 0; grid::is_asymmetric_sensor(sensor.component) && phase < grid::kPhaseCount; ++phase) {
      measured.between_phases.set(phase, phases.is_between_phases(sensor, phase));
    }
  }
}

PointMap parse_point_map(std::string_view csv, const IndexedNetwork& network, const PointCheck& check_point) {
  const auto is_value = std::bind_front(starts_with_element_name, std::cref(network));
  const CsvTable table(csv, get_point_columns(), is_value);
  RowParser parser(table, network);
  PointMap map{.ignored_columns = table.get_unknown_columns()};
  grid::ViolationList errors;
  const auto add_point = [&](const CsvRow& row) {
    if (const auto entry = network.row_elements.find(row.number); entry != network.row_elements.end()) {
      const std::optional<grid::MappedElement>& element = entry->second;
      if (!element) {
        map.unmapped_row_numbers.push_back(row.number);
        return;
      }
      if (!network.index.find_element(element->id)) {
        map.removed_element_ids[row.number] = element->id;
        return;
      }
    }
    try {
      Point point = parser.parse_row(row);
      if (check_point) check_point(point);
      map.points.push_back(std::move(point));
    } catch (const InputError& error) {
      add_error(errors, row.number, error.what());
    }
  };
  table.visit_rows(csv, is_value, add_point, [&](const CsvRow& row, bool is_comment) {
    if (is_comment && is_commented_point(table, parser, row)) map.commented_row_numbers.push_back(row.number);
    if (!is_comment && is_valid_row(parser, row)) add_error(errors, row.number, "it is a point, but above the header");
  });
  map.points.shrink_to_fit();
  errors.throw_if_any();
  check_addresses(map.points, errors);
  check_targets(map.points, network.network.is_three_phase, errors);
  errors.throw_if_any();
  std::ranges::sort(map.points, {}, [](const Point& point) {
    return std::tuple(point.element_id, point.phase, point.kind, point.row_number);
  });
  return map;
}

RowElements translate_rows(const PointMap& map, const grid::ElementMapping& mapping) {
  RowElements elements;
  for (const Point& point : map.points) elements[point.row_number] = mapping.find_successor(point.element_id);
  return elements;
}

bool is_element_replaced(const IndexedNetwork& network, const Point& point) {
  const std::optional<Id> id = network.mapping.find_successor_id(point.element_id);
  if (!id || ((!point.is_measurement() || point.hold) && !network.mapping.preserves_element(point.element_id))) {
    return true;
  }
  const std::optional<grid::ElementLocation> location = network.index.find_element(*id);
  if (location && location->component != point.component) return true;
  if (!location || !point.is_measurement()) return false;
  if (!network.sensor_phases.empty()) {
    const auto& [phases, between_phases] = network.sensor_phases[location->index];
    if (!phases.test(point.phase) || between_phases.test(point.phase) != point.is_between_phases) return true;
  }
  const grid::SensorCatalog::Entry& entry = network.get_sensor(*id);
  return network.catalog.get_stream_names()[entry.stream] != point.stream ||
         entry.sensor.angle_measurement_type != point.angle_type;
}

std::optional<std::size_t> find_unbound_row(const IndexedNetwork& network, const PointMap& map) {
  for (const Point& point : map.points) {
    if (is_element_replaced(network, point) || !network.mapping.preserves_element(point.element_id)) {
      return point.row_number;
    }
  }
  for (const auto& [row_number, id] : map.removed_element_ids) {
    if (network.index.find_element(id)) return row_number;
  }
  return map.unmapped_row_numbers.empty() ? std::nullopt : std::optional(map.unmapped_row_numbers.front());
}

std::vector<std::string> list_map_warnings(const PointMap& map) {
  std::vector<std::string> warnings;
  warnings.reserve(map.ignored_columns.size() + map.commented_row_numbers.size());
  for (const std::string& name : map.ignored_columns) {
    warnings.push_back(fmt::format("the point map's column {:?} is ignored", name));
  }
  for (const std::size_t row_number : map.commented_row_numbers) {
    warnings.push_back(
        fmt::format("the point map's row {} is ignored as a comment, because it starts with #", row_number));
  }
  return warnings;
}

void print_map_warnings(const PointMap& map) {
  for (const std::string& warning : list_map_warnings(map)) fmt::print(stderr, "warning: {}\n", warning);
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
    if (!encoding->exponent_key.empty()) text += fmt::format(" exponent_key={:?}", encoding->exponent_key);
    if (!encoding->no_data_values.is_empty()) {
      text += fmt::format(" no_data={:?}", format_value_set(encoding->no_data_values));
    }
  }
  return text;
}

}  // namespace gridse::telemetry
