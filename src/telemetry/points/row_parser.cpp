#include "telemetry/points/row_parser.h"

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "common/error_context.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

using grid::Quantity;

constexpr auto kColumns = std::to_array<CsvColumn>({
    {.name = "address", .is_required = true},
    {.name = "sensor", .is_required = true},
    {.name = "unit", .is_required = true},
    {.name = "ratio", .is_numeric = true},
    {.name = "sign"},
    {.name = "accuracy", .is_numeric = true},
    {.name = "phase"},
    {.name = "angle_offset_deg", .is_numeric = true},
    {.name = "hold_s", .is_numeric = true},
    {.name = "drift", .is_numeric = true},
    {.name = "on_change"},
    {.name = "pseudo", .is_numeric = true},
    {.name = "pseudo_accuracy", .is_numeric = true},
    {.name = "profile"},
    {.name = "open_values"},
    {.name = "closed_values"},
    {.name = "quality_key"},
    {.name = "good_values"},
    {.name = "time_key"},
    {.name = "exponent_key"},
    {.name = "no_data_values"},
});

// They keep every product of cells, and its square, finite and nonzero.
constexpr double kMaxMagnitude = 1e12;
constexpr double kMinPositiveNumber = 1e-12;
constexpr double kDefaultPseudoRelativeSigma = 0.3;

template <typename Element>
std::vector<SwitchAttribute> list_attributes(const Element& element) {
  std::vector<SwitchAttribute> attributes;
  const auto add_status = [&](bool status) {
    attributes.push_back({static_cast<std::uint8_t>(attributes.size()), status});
  };
  if constexpr (requires { element.status; }) add_status(element.status);
  if constexpr (requires { element.from_status; }) {
    add_status(element.from_status);
    add_status(element.to_status);
  }
  if constexpr (requires { element.sides; }) {
    for (const grid::TransformerSide& side : element.sides) add_status(side.status);
  }
  if constexpr (requires { element.tap_pos; }) {
    const auto [lowest, highest] = std::minmax(element.tap_min, element.tap_max);
    attributes.push_back({kTapAttribute, element.tap_pos.value_or(element.tap_nom), lowest, highest});
  }
  return attributes;
}

bool has_quantity(grid::Component sensor_component, PointKind kind) {
  switch (grid::get_quantity(sensor_component)) {
    case Quantity::kVoltage:
      return kind == PointKind::kVoltage || kind == PointKind::kAngle;
    case Quantity::kCurrent:
      return kind == PointKind::kCurrent || kind == PointKind::kAngle;
    default:
      return kind == PointKind::kActivePower || kind == PointKind::kReactivePower;
  }
}

std::optional<double> find_network_sigma(const grid::Sensor& sensor, const Point& point) {
  const grid::SensorValues& first = sensor.phases.front();
  const Quantity quantity = grid::get_quantity(sensor.component);
  if (quantity == Quantity::kVoltage) return first.sigma;
  if (quantity == Quantity::kCurrent) return first.component_sigma[point.get_part()];
  if (const auto& sigma = sensor.phases[point.phase].component_sigma[point.get_part()]) return sigma;
  return first.sigma ? std::optional(*first.sigma / std::numbers::sqrt2) : std::nullopt;
}

double get_rated_voltage(const grid::SensorCatalog::Entry& entry, const Point& point) {
  return entry.u_rated /
         (grid::is_asymmetric_sensor(point.component) && !point.is_between_phases ? std::numbers::sqrt3 : 1);
}

std::vector<SwitchAttribute> select_attributes(const Unit& unit, std::vector<SwitchAttribute> attributes) {
  std::erase_if(attributes, [&unit](const SwitchAttribute& attribute) {
    return unit.attribute ? attribute.index != *unit.attribute : attribute.index == kTapAttribute;
  });
  return attributes;
}

}  // namespace

std::span<const CsvColumn> get_point_columns() { return kColumns; }

std::vector<SwitchAttribute> list_switch_attributes(const IndexedNetwork& network, Id id, grid::Component component) {
  std::vector<SwitchAttribute> attributes;
  if (const std::optional<grid::ElementLocation> location = network.index.find_element(id);
      location && location->component == component) {
    grid::visit_element(network.network, *location,
                        [&](const auto& element) { attributes = list_attributes(element); });
  }
  return attributes;
}

void rebind_points(const IndexedNetwork& network, PointMap& map) {
  for (Point& point : map.points) {
    point.is_replaced = is_element_replaced(network, point);
    point.active_element_id = network.mapping.find_successor_id(point.element_id);
    if (!network.mapping.preserves_element(point.element_id)) continue;
    if (point.kind == PointKind::kTap) {
      const auto attributes = list_switch_attributes(network, point.element_id, point.component);
      if (attributes.empty()) continue;
      point.attributes.front().minimum = attributes.back().minimum;
      point.attributes.front().maximum = attributes.back().maximum;
    }
    if (!point.is_measurement() || !network.catalog.find_sensor(point.element_id)) continue;
    const grid::Sensor& sensor = network.get_sensor(point.element_id).sensor;
    if (sensor.component != point.component) continue;
    point.angle_sigma = sensor.phases.front().component_sigma[1].value_or(point.angle_sigma);
    if (point.has_network_sigma) point.sigma = find_network_sigma(sensor, point).value_or(point.sigma);
    if (point.relative_sigma > 0)
      point.sigma = point.relative_sigma * get_rated_voltage(network.get_sensor(point.element_id), point);
    if (point.hold && point.hold->has_default_drift) point.hold->drift = kDefaultDriftInSigmas * point.sigma;
  }
}

RowParser::RowParser(const CsvTable& table, const IndexedNetwork& network) : table_(table), network_(network) {
  for (const auto& [id, name] : network.network.names) ids_by_name_.emplace(normalize_name(name), id);
}

Point RowParser::parse_row(const CsvRow& row) {
  row_ = &row;
  if (!row.error.empty()) throw InputError("{}", row.error);
  Point point{.row_number = row.number};
  if (!get_text("address").empty() || get_text("pseudo").empty()) {
    point.address = call_with_error_context("address", [this] { return parse_point_address(get_text("address")); });
  }
  const auto entry = network_.row_elements.find(row.number);
  const std::optional<grid::MappedElement> mapped = entry == network_.row_elements.end() ? std::nullopt : entry->second;
  point.element_id = mapped ? mapped->id : call_with_error_context("sensor", [this] { return read_element_id(); });
  point.active_element_id = point.element_id;
  point.component = network_.index.get_element(point.element_id).component;
  const Unit unit = call_with_error_context("unit", [this] { return parse_unit(get_text("unit")); });
  point.kind = unit.kind;
  point.unit_name = unit.name;
  point.scale = read_positive_number("ratio").value_or(1);
  point.is_inverted = read_inversion();
  point.encoding = read_encoding(point);
  point.is_only_polled = !get_text("on_change").empty() && !read_flag("on_change");
  if (point.is_measurement() && grid::is_sensor(point.component) && has_quantity(point.component, point.kind)) {
    read_measurement(unit, point);
    return point;
  }
  if (!point.is_measurement()) read_switch(unit, mapped ? mapped->sides : grid::kSameSides, point);
  if (point.attributes.empty()) {
    throw InputError("unit: {} does not apply to {} {}", unit.name, grid::get_component_name(point.component),
                     point.element_id);
  }
  return point;
}

std::optional<double> RowParser::read_number(std::string_view column, std::string_view suffix) const {
  const std::string_view text = get_text(column);
  if (text.empty()) return std::nullopt;
  return call_with_error_context(column, [&] {
    const std::optional<double> number = table_.convert_number(trim_text(text.substr(0, text.size() - suffix.size())));
    if (!number || std::abs(*number) > kMaxMagnitude)
      throw InputError("expected a number up to {:g}, got {:?}", kMaxMagnitude, text);
    return number;
  });
}

std::optional<double> RowParser::read_positive_number(std::string_view column, std::string_view suffix) const {
  const std::optional<double> number = read_number(column, suffix);
  if (number && *number < kMinPositiveNumber) {
    throw InputError("{}: expected a positive number of at least {:g}, got {}", column, kMinPositiveNumber, *number);
  }
  return number;
}

bool RowParser::read_flag(std::string_view column) const {
  const std::string text = normalize_keyword(get_text(column));
  if (text == "yes" || text == "true" || text == "1") return true;
  if (text == "no" || text == "false" || text == "0" || text.empty()) return false;
  throw InputError("{}: expected yes or no, got {:?}", column, get_text(column));
}

void RowParser::require_empty(std::initializer_list<std::string_view> columns, std::string_view reason) const {
  for (const std::string_view column : columns) {
    if (!get_text(column).empty())
      throw InputError("{}: expected an empty cell {}, got {:?}", column, reason, get_text(column));
  }
}

std::optional<Id> RowParser::read_id() const {
  constexpr std::string_view kIdPrefix = "id:";
  std::string_view text = get_text("sensor");
  if (normalize_keyword(text).starts_with(kIdPrefix)) text = trim_text(text.substr(kIdPrefix.size()));
  const std::optional<double> number = table_.convert_number(text);
  if (!number || *number != std::round(*number) || std::abs(*number) > std::numeric_limits<Id>::max()) {
    return std::nullopt;
  }
  return static_cast<Id>(*number);
}

std::set<Id> RowParser::find_elements() const {
  std::set<Id> ids;
  for (auto [entry, end] = ids_by_name_.equal_range(normalize_name(get_text("sensor"))); entry != end; ++entry) {
    ids.insert(entry->second);
  }
  if (const std::optional<Id> id = read_id(); id && network_.index.find_element(*id)) ids.insert(*id);
  if (ids.size() < 2) return ids;
  std::set<Id> applicable_ids = ids;
  std::erase_if(applicable_ids, [this](Id id) { return !is_unit_applicable(id); });
  return applicable_ids.empty() ? ids : applicable_ids;
}

bool RowParser::is_unit_applicable(Id id) const try {
  const Unit& unit = parse_unit(get_text("unit"));
  const grid::Component component = network_.index.get_element(id).component;
  if (unit.kind < PointKind::kStatus) return grid::is_sensor(component) && has_quantity(component, unit.kind);
  return !select_attributes(unit, list_switch_attributes(network_, id, component)).empty();
} catch (const InputError&) {
  return false;
}

bool RowParser::has_point_syntax() const try {
  parse_point_address(get_text("address"));
  parse_unit(get_text("unit"));
  return true;
} catch (const InputError&) {
  return false;
}

Id RowParser::read_element_id() const {
  const std::string_view text = get_text("sensor");
  const std::set<Id> ids = find_elements();
  if (ids.empty()) throw InputError("the network has no element with the ID or name {:?}", text);
  if (ids.size() > 1) {
    throw InputError("{:?} is the ID or name of the elements {}; write the ID as in id:{}", text, fmt::join(ids, ", "),
                     *ids.begin());
  }
  return *ids.begin();
}

bool RowParser::read_inversion() const {
  const std::string_view text = get_text("sign");
  if (text.empty() || text == "+" || text == "-") return text == "-";
  const double sign = table_.convert_number(text).value_or(0);
  if (std::abs(sign) != 1) throw InputError("sign: expected 1 or -1, got {:?}", text);
  return sign < 0;
}

std::uint8_t RowParser::read_phase(const grid::Sensor& sensor) const {
  constexpr auto kNames = std::to_array<std::string_view>({"a", "b", "c", "1", "2", "3", "l1", "l2", "l3"});
  const PhaseSet phases = phases_.list_phases(sensor);
  if (get_text("phase").empty() && phases.count() == 1) return std::countr_zero(phases.to_ulong());
  const auto* name = std::ranges::find(kNames, normalize_keyword(get_text("phase")));
  if (name == kNames.end()) {
    throw InputError("phase: expected a, b or c for an asymmetric sensor, got {:?}", get_text("phase"));
  }
  const std::uint8_t phase = (name - kNames.begin()) % grid::kPhaseCount;
  if (!phases.test(phase)) throw InputError("phase: sensor {} has no phase {} in the network", sensor.id, *name);
  return phase;
}

ValueSet RowParser::read_value_set(std::string_view column, bool permits_fractions) const {
  constexpr std::size_t kMaxDecimalCount = 2;  // after a comma, which otherwise separates two codes
  ValueSet values;
  if (get_text(column).empty()) return values;
  std::vector<std::string> items;
  boost::split(items, get_text(column), [](char character) { return character == '|'; });
  for (const std::string& padded_item : items) {
    const std::string_view item = trim_text(padded_item);
    const std::optional<double> number = call_with_error_context(column, [&] { return table_.convert_number(item); });
    const bool is_fraction_valid =
        permits_fractions && item.substr(std::min(item.find(','), item.size())).size() <= 1 + kMaxDecimalCount;
    if (number && (*number == std::round(*number) || is_fraction_valid)) {
      values.numbers.push_back(*number);
    } else if (number || item.empty() || item.find_first_of(",;") != std::string_view::npos) {
      throw InputError("{}: expected {} separated by |, got {:?}", column,
                       permits_fractions ? "numbers" : "integers or words", get_text(column));
    } else {
      values.words.push_back(normalize_keyword(item));
    }
  }
  return values;
}

std::shared_ptr<const PointEncoding> RowParser::read_encoding(const Point& point) const {
  if (point.kind != PointKind::kStatus) require_empty({"open_values", "closed_values"}, "unless the unit is a status");
  if (point.kind == PointKind::kStatus) require_empty({"exponent_key"}, "for a status");
  if (point.is_inverted) require_empty({"open_values", "closed_values"}, "with a sign of -1");
  PointEncoding encoding{read_value_set("open_values"),
                         read_value_set("closed_values"),
                         std::string(get_text("quality_key")),
                         read_value_set("good_values"),
                         std::string(get_text("time_key")),
                         std::string(get_text("exponent_key")),
                         read_value_set("no_data_values", /*permits_fractions=*/true)};
  const auto& [open, closed, quality_key, good_values, time_key, exponent_key, no_data_values] = encoding;
  if (!no_data_values.words.empty()) {
    throw InputError("no_data_values: expected numbers separated by |, got {:?}", get_text("no_data_values"));
  }
  const auto has_overlap = [](const auto& first, const auto& second) {
    return std::ranges::find_first_of(first, second) != first.end();
  };
  if (open.is_empty() != closed.is_empty() || has_overlap(open.numbers, closed.numbers) ||
      has_overlap(open.words, closed.words)) {
    throw InputError("open_values, closed_values: expected two lists without a common value, got {:?} and {:?}",
                     get_text("open_values"), get_text("closed_values"));
  }
  if (open.is_empty() && quality_key.empty() && good_values.is_empty() && time_key.empty() && exponent_key.empty() &&
      no_data_values.is_empty()) {
    return nullptr;
  }
  return std::make_shared<const PointEncoding>(std::move(encoding));
}

void RowParser::read_switch(Unit unit, const grid::SideOrder& sides, Point& point) const {
  require_empty({"accuracy", "phase", "angle_offset_deg", "hold_s", "drift", "pseudo", "pseudo_accuracy", "profile"},
                "for a status or a tap");
  if (point.kind == PointKind::kStatus && point.scale != 1)
    throw InputError("ratio: expected 1 for a status, got {}", point.scale);
  if (unit.attribute && *unit.attribute != kTapAttribute) unit.attribute = sides.at(*unit.attribute);
  point.attributes = select_attributes(unit, list_switch_attributes(network_, point.element_id, point.component));
}

void RowParser::read_measurement(const Unit& unit, Point& point) const {
  const grid::SensorCatalog::Entry& entry = network_.get_sensor(point.element_id);
  point.stream = network_.catalog.get_stream_names()[entry.stream];
  point.angle_type = entry.sensor.angle_measurement_type;
  const bool is_asymmetric = grid::is_asymmetric_sensor(point.component);
  if (is_asymmetric) {
    point.phase = read_phase(entry.sensor);
    point.is_between_phases = phases_.is_between_phases(entry.sensor, point.phase);
    if (point.is_between_phases && unit.is_line_to_neutral) {
      throw InputError("unit: sensor {} measures between phases, so {} does not apply", point.element_id, unit.name);
    }
  } else {
    require_empty({"phase"}, "for a symmetric sensor");
  }
  // A symmetric sensor takes line-to-line voltages, and an asymmetric one line-to-neutral voltages.
  const double unit_factor = unit.factor * (unit.is_line_to_neutral && !is_asymmetric ? std::numbers::sqrt3 : 1);
  const Quantity quantity = grid::get_quantity(point.component);
  point.scale *= unit_factor;
  point.angle_offset = read_number("angle_offset_deg").value_or(0) * kRadiansPerDegree;
  point.is_synchronized =
      point.kind == PointKind::kAngle &&
      (quantity == Quantity::kVoltage || entry.sensor.angle_measurement_type == grid::AngleType::kGlobal);
  if (point.is_synchronized) require_empty({"hold_s"}, "for a synchronized angle, which is valid at one instant only");
  if (quantity != Quantity::kPower) require_empty({"pseudo"}, "unless the unit is a power");
  if (!point.address) {
    require_empty({"accuracy", "hold_s"}, "without an address");
  } else if (quantity == Quantity::kVoltage && point.kind == PointKind::kAngle) {
    require_empty({"accuracy"}, "for a voltage angle, whose accuracy follows from that of the magnitude");
  } else {
    read_sigma(entry, unit_factor, point);
    point.angle_sigma = entry.sensor.phases.front().component_sigma[1].value_or(0);
    point.has_network_sigma = get_text("accuracy").empty();
  }
  point.hold = read_hold_rule(point, unit_factor);
  point.pseudo = read_pseudo_rule(point, unit_factor);
}

void RowParser::read_sigma(const grid::SensorCatalog::Entry& entry, double unit_factor, Point& point) const {
  if (get_text("accuracy").ends_with('%')) {
    if (point.kind != PointKind::kVoltage) {
      throw InputError("accuracy: only a voltage takes a percentage; give {:?} in the row's unit",
                       get_text("accuracy"));
    }
    point.relative_sigma = *read_positive_number("accuracy", "%") / 100;
    point.sigma = point.relative_sigma * get_rated_voltage(entry, point);
  } else if (const std::optional<double> accuracy = read_positive_number("accuracy")) {
    point.sigma = *accuracy * unit_factor;
  } else if (const std::optional<double> sigma = find_network_sigma(entry.sensor, point)) {
    point.sigma = *sigma;
  } else {
    throw InputError("accuracy: required, because the network gives sensor {} no sigma", point.element_id);
  }
}

std::optional<HoldRule> RowParser::read_hold_rule(const Point& point, double unit_factor) const {
  const std::optional<double> age_limit_s = read_positive_number("hold_s");
  const std::optional<double> drift = read_positive_number("drift");
  const bool is_reported_on_change = read_flag("on_change");
  if (!age_limit_s && (drift || is_reported_on_change)) throw InputError("hold_s: required with drift or on_change");
  if (!age_limit_s) return std::nullopt;
  return HoldRule{Milliseconds(std::llround(std::ceil(*age_limit_s * 1000))),
                  drift ? *drift * unit_factor : kDefaultDriftInSigmas * point.sigma, is_reported_on_change, !drift};
}

std::optional<PseudoRule> RowParser::read_pseudo_rule(const Point& point, double unit_factor) const {
  const std::optional<double> value = read_number("pseudo");
  if (!value) {
    require_empty({"pseudo_accuracy", "profile"}, "without pseudo");
    return std::nullopt;
  }
  const double accuracy =
      read_positive_number("pseudo_accuracy").value_or(kDefaultPseudoRelativeSigma * std::abs(*value));
  if (accuracy * unit_factor <= point.sigma || accuracy < kMinPositiveNumber) {
    throw InputError("pseudo_accuracy: expected more than {:g}, got {:g}; the default is {:g} times pseudo",
                     point.sigma / unit_factor, accuracy, kDefaultPseudoRelativeSigma);
  }
  return PseudoRule{*value * unit_factor, accuracy * unit_factor, std::string(get_text("profile"))};
}

}  // namespace gridse::telemetry
