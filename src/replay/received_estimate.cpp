#include "replay/received_estimate.h"

#include <cmath>

#include "replay/json_members.h"
#include "wire/binary_report.h"

namespace gridse::replay {
namespace {

void count_zone(Id id, std::string_view status, bool is_suspect, ReceivedEstimate& estimate) {
  ++estimate.zone_count;
  if (status == "stale") ++estimate.stale_zone_count;
  if (is_suspect) estimate.suspect_zone_ids.insert(id);
}

std::vector<Id> read_id_column(grid::JsonValue columns, std::string_view name) {
  const std::string path = fmt::format("buses.{}", name);
  std::vector<Id> ids;
  for (const grid::JsonValue value : read_member<grid::JsonArray>(columns, name)) {
    ids.push_back(static_cast<Id>(grid::require_type<std::int64_t>(value, path, "an integer")));
  }
  return ids;
}

// `numbers` are the zone IDs of the table `buses`, or the phases of the table `phases`.
std::vector<ReceivedBus> create_rows(std::span<const Id> ids, const std::vector<Id>& numbers, bool are_phases) {
  std::vector<ReceivedBus> rows(ids.size());
  for (std::size_t row = 0; row < rows.size(); ++row) {
    rows[row] = are_phases ? ReceivedBus{.id = ids[row], .phase = numbers.at(row) - 1}
                           : ReceivedBus{.id = ids[row], .zone_id = numbers.at(row)};
  }
  return rows;
}

// Both tables are ascending by bus ID.
void copy_zone_ids(ReceivedEstimate& estimate) {
  for (std::size_t row = 0; ReceivedBus & phase : estimate.phases) {
    while (estimate.buses.at(row).id != phase.id) ++row;
    phase.zone_id = estimate.buses[row].zone_id;
  }
}

std::vector<ReceivedBus> decode_json_buses(grid::JsonValue columns, bool are_phases) {
  std::vector<ReceivedBus> buses = create_rows(read_id_column(columns, are_phases ? "bus_id" : "id"),
                                               read_id_column(columns, are_phases ? "phase" : "zone_id"), are_phases);
  for (std::size_t row = 0; const grid::JsonValue status : read_member<grid::JsonArray>(columns, "status")) {
    buses.at(row++).is_inferred =
        grid::require_type<std::string_view>(status, "buses.status", "a string") == "inferred";
  }
  const auto read_column = [&](std::string_view name, std::optional<double> ReceivedBus::* member) {
    const auto values = read_member<grid::JsonArray>(columns, name);
    auto bus = buses.begin();
    for (auto value = values.begin(); value != values.end() && bus != buses.end(); ++value, ++bus) {
      (*bus).*member = grid::get_as<double>(*value);
    }
  };
  read_column("u_pu", &ReceivedBus::u_pu);
  read_column("u_angle", &ReceivedBus::u_angle);
  read_column("u_sigma_pu", &ReceivedBus::u_sigma_pu);
  return buses;
}

ReceivedEstimate decode_json_estimate(std::string_view body) {
  const grid::JsonDocument document(body);
  const grid::JsonValue root = document.get_root();
  ReceivedEstimate estimate{.snapshot_id = read_member<std::int64_t>(root, "snapshot_id")};
  if (read_member<std::string_view>(root, "status") == "skipped") {
    estimate.skip_reason = read_member<std::string_view>(root, "reason");
    return estimate;
  }
  estimate.topology_version = read_member<std::int64_t>(root, "topology_version");
  for (const grid::JsonValue zone : read_member<grid::JsonArray>(root, "zones")) {
    count_zone(static_cast<Id>(read_member<std::int64_t>(zone, "id")), read_member<std::string_view>(zone, "status"),
               read_member<bool>(zone, "suspect"), estimate);
  }
  for (const grid::JsonValue stream : read_member<grid::JsonArray>(root, "missing_streams")) {
    estimate.missing_streams.emplace_back(grid::require_type<std::string_view>(stream, "missing_streams", "a string"));
  }
  estimate.buses = decode_json_buses(read_member<grid::JsonValue>(root, "buses"), /*are_phases=*/false);
  if (const auto phases = grid::find_member(root, "phases"))
    estimate.phases = decode_json_buses(*phases, /*are_phases=*/true);
  return estimate;
}

std::vector<ReceivedBus> decode_binary_buses(const api::Table& table) {
  const bool are_phases = table.name == "phases";
  const auto& statuses = table.get_column<api::LabelColumn>("status");
  const auto& magnitudes = table.get_column<api::NumberColumn>("u_pu");
  const auto& angles = table.get_column<api::NumberColumn>("u_angle");
  const auto& sigmas = table.get_column<api::NumberColumn>("u_sigma_pu");
  const auto decode_number = [](double value) { return std::isnan(value) ? std::nullopt : std::optional(value); };
  std::vector<ReceivedBus> buses =
      create_rows(table.get_column<api::IdColumn>(are_phases ? "bus_id" : "id"),
                  table.get_column<api::IdColumn>(are_phases ? "phase" : "zone_id"), are_phases);
  for (std::size_t row = 0; row < buses.size(); ++row) {
    buses[row].u_pu = decode_number(magnitudes[row]);
    buses[row].u_angle = decode_number(angles[row]);
    buses[row].u_sigma_pu = decode_number(sigmas[row]);
    buses[row].is_inferred = statuses[row] == "inferred";
  }
  return buses;
}

ReceivedEstimate decode_binary_estimate(std::string_view body) {
  const api::Report report = api::decode_binary_report(body);
  ReceivedEstimate estimate{.snapshot_id = report.metadata.at("snapshot_id")};
  if (report.metadata.at("status") == "skipped") {
    estimate.skip_reason = report.metadata.at("reason").get<std::string>();
    return estimate;
  }
  estimate.topology_version = report.metadata.at("topology_version");
  report.metadata.at("missing_streams").get_to(estimate.missing_streams);
  const api::Table& zones = report.get_table("zones");
  const auto& zone_ids = zones.get_column<api::IdColumn>("id");
  const auto& statuses = zones.get_column<api::LabelColumn>("status");
  const auto& suspect_flags = zones.get_column<api::FlagColumn>("suspect");
  for (std::size_t row = 0; row < zones.row_count; ++row) {
    count_zone(zone_ids[row], statuses[row].value_or(""), suspect_flags[row], estimate);
  }
  estimate.buses = decode_binary_buses(report.get_table("buses"));
  if (std::ranges::count(report.tables, "phases", &api::Table::name) > 0) {
    estimate.phases = decode_binary_buses(report.get_table("phases"));
  }
  return estimate;
}

}  // namespace

std::string_view get_estimate_media_type(WireFormat format) {
  return format == WireFormat::kJson ? "application/json" : api::kBinaryMediaType;
}

ReceivedEstimate decode_estimate(std::string_view body, WireFormat format) {
  ReceivedEstimate estimate = format == WireFormat::kJson ? decode_json_estimate(body) : decode_binary_estimate(body);
  copy_zone_ids(estimate);
  return estimate;
}

}  // namespace gridse::replay
