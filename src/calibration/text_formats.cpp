#include "calibration/text_formats.h"

#include "common/error_context.h"
#include "common/file_io.h"
#include "grid/json/tolerances.h"

namespace gridse::calibration {
namespace {

constexpr std::int64_t kFileVersion = 1;

// Each describe_entry calls visit(name, member, minimum, maximum) for every attribute.
constexpr double kLargestNumber = std::numeric_limits<float>::max();

template <typename Visitor>
void describe_id(std::string_view name, Id& id, const Visitor& visit) {
  visit(name, id, std::numeric_limits<Id>::min(), std::numeric_limits<Id>::max());
}

template <typename Visitor>
void describe_complex(std::array<std::string_view, 2> names, std::complex<float>& value, double minimum,
                      const Visitor& visit) {
  std::array parts{value.real(), value.imag()};
  visit(names[0], parts[0], minimum, kLargestNumber);
  visit(names[1], parts[1], minimum, kLargestNumber);
  value = {parts[0], parts[1]};
}

template <typename Visitor>
void describe_entry(BranchEntry& entry, const Visitor& visit) {
  describe_id("id", entry.id, visit);
  visit("leg", entry.leg, 0, 2);
  describe_complex({"impedance_error", "impedance_angle_error"}, entry.correction.impedance_error, -kLargestError,
                   visit);
  visit("ratio_error", entry.correction.ratio_error, -kLargestError, kLargestNumber);
  visit("tap_offset", entry.correction.tap_offset, INT8_MIN, INT8_MAX);
  describe_complex({"model_r_pu", "model_x_pu"}, entry.model_impedance, -kLargestNumber, visit);
  visit("model_ratio", entry.model_ratio, 0, kLargestNumber);
}

template <typename Visitor>
void describe_entry(SensorEntry& entry, const Visitor& visit) {
  describe_id("id", entry.id, visit);
  describe_id("measured_object", entry.object_id, visit);
  visit("has_bias", entry.correction.has_bias, 0, 1);
  describe_complex({"gain_error", "phase_error"}, entry.correction.bias, -kLargestError, visit);
  visit("variance_factor", entry.correction.variance_factor, 1 / kLargestVarianceFactor, kLargestVarianceFactor);
  visit("faulty", entry.correction.is_faulty, 0, 1);
}

template <typename Visitor>
void describe_entry(ShuntEntry& entry, const Visitor& visit) {
  describe_id("id", entry.id, visit);
  visit("connected", entry.is_connected, 0, 1);
}

template <typename Visitor>
void describe_entry(BusEntry& entry, const Visitor& visit) {
  describe_id("id", entry.id, visit);
  visit("systematic_sigma_pu", entry.systematic_sigma, 0, 1);
}

template <typename Visitor>
void describe_entry(grid::KeptCause& entry, const Visitor& visit) {
  describe_id("id", entry.key.id, visit);
  visit("leg", entry.key.leg, 0, 2);
  visit("variance_0", entry.variance[0], 0, kLargestNumber);
  visit("variance_1", entry.variance[1], 0, kLargestNumber);
  visit("sensor_fault", entry.is_sensor_fault, 0, 1);
}

template <typename Visitor>
void describe_entry(LoadEntry& entry, const Visitor& visit) {
  describe_id("id", entry.id, visit);
  visit("p", entry.p, -kLargestNumber, kLargestNumber);
  visit("q", entry.q, -kLargestNumber, kLargestNumber);
  visit("has_q", entry.has_q, 0, 1);
  visit("sigma", entry.sigma, std::numeric_limits<float>::min(), kLargestNumber);
}

// Calls visit(name, entries) for each list.
template <typename MaybeConstCalibration, typename Visitor>
void visit_lists(MaybeConstCalibration& calibration, const Visitor& visit) {
  visit("branches", calibration.branches);
  visit("sensors", calibration.sensors);
  visit("shunts", calibration.shunts);
  visit("buses", calibration.buses);
  if (!calibration.causes.empty()) visit("causes", calibration.causes);
  if (!calibration.loads.empty()) visit("loads", calibration.loads);
}

grid::JsonValue require_member(grid::JsonValue object, std::string_view name) {
  const auto member = grid::find_member(object, name);
  if (!member) throw InputError("{}: missing", name);
  return *member;
}

template <typename Value>
Value read_value(grid::JsonValue json, std::string_view name, double minimum, double maximum) {
  if constexpr (std::is_same_v<Value, bool>) {
    return grid::require_type<bool>(json, name, "true or false");
  } else {
    const std::optional<double> number = grid::get_as<double>(json);
    if (!number || !(*number >= minimum && *number <= maximum) ||
        (std::is_integral_v<Value> && *number != std::round(*number))) {
      const std::string expectation =
          fmt::format("{} from {} to {}", std::is_integral_v<Value> ? "an integer" : "a number", minimum, maximum);
      throw InputError("{}: {}", name, grid::describe_mismatch(expectation, json));
    }
    return static_cast<Value>(*number);
  }
}

template <typename Entry>
grid::RowKey get_key(const Entry& entry) {
  if constexpr (std::is_same_v<Entry, grid::KeptCause>) {
    return entry.key;
  } else {
    return get_entry_key(entry);
  }
}

// Only the entries of a per-phase network have this attribute. Returns nullptr for an Entry without it.
template <typename Entry>
std::uint8_t* find_conductor(Entry& entry) {
  if constexpr (std::is_same_v<Entry, grid::KeptCause>) {
    return &entry.key.conductor;
  } else if constexpr (std::is_same_v<Entry, ShuntEntry> || std::is_same_v<Entry, LoadEntry>) {
    return nullptr;
  } else {
    return &entry.conductor;
  }
}

template <typename Entry>
void read_entries(grid::JsonValue root, std::string_view list_name, std::vector<Entry>& entries) {
  for (const grid::JsonValue object :
       grid::require_type<grid::JsonArray>(require_member(root, list_name), list_name, "an array")) {
    call_with_error_context(fmt::format("{}[{}]", list_name, entries.size()), [&] {
      describe_entry(entries.emplace_back(),
                     [&]<typename Value>(std::string_view name, Value& value, double minimum, double maximum) {
                       value = read_value<Value>(require_member(object, name), name, minimum, maximum);
                     });
      std::uint8_t* const conductor = find_conductor(entries.back());
      if (const auto member = grid::find_member(object, "conductor"); member && conductor != nullptr)
        *conductor = read_value<std::uint8_t>(*member, "conductor", 0, UINT8_MAX);
    });
  }
  std::ranges::sort(entries, {}, get_key<Entry>);
  if (const auto duplicate = std::ranges::adjacent_find(entries, {}, get_key<Entry>); duplicate != entries.end())
    throw InputError("{}: duplicate id {}", list_name, get_key(*duplicate).id);
}

CalibrationFile parse_calibration(std::string&& text) {
  const grid::JsonDocument document(std::move(text));
  const grid::JsonValue root = document.get_root();
  const auto version = grid::find_member(root, "gridse_calibration");
  if (!version) throw InputError("the root key gridse_calibration is missing; expected the output of gridse calibrate");
  if (grid::get_as<double>(*version) != kFileVersion)
    throw InputError("gridse_calibration: {}",
                     grid::describe_mismatch(fmt::format("version {}", kFileVersion), *version));
  CalibrationFile file;
  grid::ViolationList violations;
  file.tolerances = grid::apply_fixed_tolerances(grid::read_tolerances(require_member(root, "tolerances"), violations));
  violations.throw_if_any();
  visit_lists(file.calibration, [&](std::string_view name, auto& entries) { read_entries(root, name, entries); });
  if (grid::find_member(root, "causes")) read_entries(root, "causes", file.calibration.causes);
  if (grid::find_member(root, "loads")) read_entries(root, "loads", file.calibration.loads);
  return file;
}

constexpr auto kFindingColumns =
    std::to_array<std::string_view>({"id", "kind", "feeder_id", "effect_pu", "since", "snapshot_count", "reported",
                                     "estimated", "normalized_residual", "phase"});

// Only findings of sensors of a per-phase network have the last column.
std::size_t count_columns(std::span<const Finding> findings) {
  return kFindingColumns.size() - (std::ranges::any_of(findings, &Finding::conductor) ? 0 : 1);
}

// Returns the ranked rows, by kFindingColumns.
std::vector<std::array<std::string, kFindingColumns.size()>> format_cells(std::span<const Finding> findings,
                                                                          std::string_view quote,
                                                                          std::string_view null) {
  std::vector ranked(findings.begin(), findings.end());
  std::ranges::sort(ranked, {}, [](const Finding& finding) { return std::pair(-finding.effect_pu, finding.id); });
  const auto format_number = [&](std::optional<float> value) {
    return value && std::isfinite(*value) ? fmt::format("{:.5g}", *value) : std::string(null);
  };
  std::vector<std::array<std::string, kFindingColumns.size()>> rows;
  rows.reserve(ranked.size());
  for (const Finding& finding : ranked) {
    rows.push_back({fmt::to_string(finding.id),
                    fmt::format("{0}{1}{0}", quote, kFindingKindNames.at(static_cast<std::size_t>(finding.kind))),
                    fmt::to_string(finding.feeder_id), format_number(finding.effect_pu), fmt::to_string(finding.since),
                    fmt::to_string(finding.snapshot_count), format_number(finding.reported),
                    format_number(finding.estimated), format_number(finding.normalized_residual),
                    finding.conductor > 0 ? fmt::to_string(finding.conductor) : std::string(null)});
  }
  return rows;
}

}  // namespace

std::string format_calibration_json(const CalibrationFile& file) {
  JsonWriter writer;
  writer.begin_object();
  writer.write_member("gridse_calibration", kFileVersion);
  writer.write_key("tolerances");
  grid::write_tolerances(file.tolerances.values, writer);
  writer.begin_line();
  writer.write_key("findings");
  writer.write_raw(format_findings_json(file.calibration.findings));
  visit_lists(file.calibration, [&](std::string_view list_name, const auto& entries) {
    writer.begin_line();
    writer.write_key(list_name);
    writer.begin_array();
    for (auto entry : entries) {
      writer.begin_line();
      writer.begin_object();
      describe_entry(entry, [&](std::string_view name, auto value, double /*minimum*/, double /*maximum*/) {
        writer.write_key(name);
        writer.write_raw(fmt::format("{}", value));
      });
      if (const std::uint8_t* conductor = find_conductor(entry); conductor != nullptr && *conductor > 0)
        writer.write_member("conductor", int{*conductor});
      writer.end_object();
    }
    writer.end_array();
  });
  writer.end_object();
  return writer.take_text() + "\n";
}

CalibrationFile load_calibration(const std::filesystem::path& path) {
  std::string text = read_file(path);
  return call_with_error_context(path.string(), [&] { return parse_calibration(std::move(text)); });
}

std::string format_findings_json(std::span<const Finding> findings) {
  const std::size_t column_count = count_columns(findings);
  JsonWriter writer;
  writer.begin_array();
  for (const auto& row : format_cells(findings, "\"", "null")) {
    writer.begin_line();
    writer.begin_object();
    for (std::size_t column = 0; column < column_count; ++column) {
      writer.write_key(kFindingColumns[column]);
      writer.write_raw(row[column]);
    }
    writer.end_object();
  }
  writer.end_array();
  return writer.take_text();
}

std::string format_findings_csv(std::span<const Finding> findings) {
  const auto format_row = [column_count = count_columns(findings)](const auto& row) {
    return fmt::format("{}\n", fmt::join(std::span(row).first(column_count), ","));
  };
  std::string text = format_row(kFindingColumns);
  for (const auto& row : format_cells(findings, "", "")) text += format_row(row);
  return text;
}

}  // namespace gridse::calibration
