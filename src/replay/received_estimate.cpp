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

std::vector<ReceivedBus> decode_json_buses(grid::JsonValue columns) {
  const std::vector<Id> zone_ids = read_id_column(columns, "zone_id");
  std::vector<ReceivedBus> buses;
  for (const Id id : read_id_column(columns, "id")) buses.push_back({.id = id, .zone_id = zone_ids.at(buses.size())});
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
  estimate.buses = decode_json_buses(read_member<grid::JsonValue>(root, "buses"));
  return estimate;
}

std::vector<ReceivedBus> decode_binary_buses(const api::Table& table) {
  const auto& ids = table.get_column<api::IdColumn>("id");
  const auto& zone_ids = table.get_column<api::IdColumn>("zone_id");
  const auto& statuses = table.get_column<api::LabelColumn>("status");
  const auto& magnitudes = table.get_column<api::NumberColumn>("u_pu");
  const auto& angles = table.get_column<api::NumberColumn>("u_angle");
  const auto& sigmas = table.get_column<api::NumberColumn>("u_sigma_pu");
  const auto decode_number = [](double value) { return std::isnan(value) ? std::nullopt : std::optional(value); };
  std::vector<ReceivedBus> buses(table.row_count);
  for (std::size_t row = 0; row < buses.size(); ++row) {
    buses[row] = {ids[row],      decode_number(magnitudes[row]), decode_number(angles[row]), decode_number(sigmas[row]),
                  zone_ids[row], statuses[row] == "inferred"};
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
  return estimate;
}

}  // namespace

std::string_view get_estimate_media_type(WireFormat format) {
  return format == WireFormat::kJson ? "application/json" : api::kBinaryMediaType;
}

ReceivedEstimate decode_estimate(std::string_view body, WireFormat format) {
  return format == WireFormat::kJson ? decode_json_estimate(body) : decode_binary_estimate(body);
}

}  // namespace gridse::replay
