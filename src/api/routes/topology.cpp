#include <boost/algorithm/string/case_conv.hpp>
#include <ranges>

#include "api/routes/routes.h"
#include "cluster/areas.h"
#include "cluster/tolerance_record.h"
#include "grid/json/tolerances.h"
#include "grid/network_json.h"
#include "reader/lost_versions_error.h"
#include "reader/version_loader.h"

namespace gridse::api {
namespace {

using protocol::TopologyRecord;

constexpr std::int64_t kChangesPerPage = 1000;

template <typename Value>
Future<Value> report_lost_versions(const Future<Value>& future) {
  return catch_lost_versions(future, [](const std::exception& error) -> Value { throw HttpError(410, error.what()); });
}

void write_feeder(const protocol::Directory& directory, const protocol::VersionFeeder& feeder, JsonWriter& writer) {
  writer.begin_object();
  writer.write_member("id", feeder.plan->id);
  writer.write_member("zone_ids", feeder.plan->zones | std::views::transform(&grid::ZonePlan::id));
  writer.write_key("streams");
  writer.begin_array();
  for (const std::uint32_t stream : feeder.streams) {
    writer.write_value(directory.stream_names().at(stream));
  }
  writer.end_array();
  writer.end_object();
}

Json describe_tolerances(const TopologyRecord& record) {
  JsonWriter writer;
  grid::write_tolerances(protocol::decode_tolerances(record.tolerances()).values, writer);
  return Json::parse(writer.get_text());
}

void describe_switching(const protocol::Switching& switching, Json& json) {
  if (!switching.released_element_ids().empty()) {
    json["release"] = switching.released_element_ids();
  }
  if (switching.has_report_time()) {
    // Clients expect every version to have a request_id of its own.
    json["request_id"] = fmt::format("telemetry-{}", switching.version());
    const protocol::ReportTime& time = switching.report_time();
    json["report"] = {{"device_time_ms", time.has_device_time_ms() ? Json(time.device_time_ms()) : Json()},
                      {"arrival_time_ms", time.arrival_time_ms()},
                      {"retained", time.is_fetched()}};
  }
}

void write_zone(const grid::ZonePlan& zone, JsonWriter& writer) {
  std::set<Id> owned_ids;
  std::set<Id> border_ids;
  for (const grid::PlanNode& node : zone.nodes) {
    if (node.bus < zone.owned_bus_count) {
      owned_ids.insert(node.id);
    }
    if (zone.buses[node.bus].scope != grid::BusScope::kZone) {
      border_ids.insert(node.id);
    }
  }
  writer.begin_object();
  writer.write_member("id", zone.id);
  writer.write_member("feeder_id", zone.feeder_id);
  writer.write_member("bus_ids", owned_ids);
  writer.write_member("border_bus_ids", border_ids);
  writer.end_object();
}

std::string encode_topology(const TopologyRecord& record, const protocol::Directory& directory,
                            const protocol::EstimateFilter& filter, protocol::VersionFeeders feeders) {
  std::erase_if(feeders, [&filter](const auto& entry) {
    return std::ranges::none_of(entry.second.plan->zones,
                                std::bind_front(&protocol::EstimateFilter::matches_zone, &filter));
  });
  JsonWriter writer;
  writer.begin_object();
  Json description = describe_topology_record(record);
  if (record.has_tolerances()) {
    description["tolerances"] = describe_tolerances(record);
  }
  write_members(description, writer);
  writer.write_member("period_ms", record.period_ms());
  writer.write_member("streams", directory.stream_names());
  writer.write_key("feeders");
  writer.begin_array();
  for (const auto& [feeder_id, feeder] : feeders) {
    write_feeder(directory, feeder, writer);
  }
  writer.end_array();
  writer.write_key("zones");
  writer.begin_array();
  for (const auto& [feeder_id, feeder] : feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      write_zone(zone, writer);
    }
  }
  writer.end_array();
  writer.end_object();
  return writer.take_text();
}

Future<net::SharedBytes> load_topology(Services& services, const protocol::EstimateFilter& filter,
                                       const TopologyRecord& record) {
  return services.bodies.find_or_load(fmt::format("topology/{}/{}", record.version(), format_filter(filter)), [&] {
    protocol::Reader& reader = services.reader;
    return load_version_feeders(reader, record, filter)
        .then([&reader, record, filter](const protocol::VersionFeeders& feeders) {
          return reader.plans.load_directory(record.base_layout()).then([=, &reader](const auto& directory) {
            return reader.tasks.run_task(
                [=] { return make_cached_body(encode_topology(record, *directory, filter, feeders)); },
                protocol::ReadTaskPriority::kCustomResponse);
          });
        });
  });
}

Future<net::SharedBytes> load_network(Services& services, std::string_view key_prefix, const TopologyRecord& record) {
  protocol::Reader& reader = services.reader;
  const auto encode_network = [&reader](const protocol::NetworkSources& sources) {
    return reader.bulk_tasks.run_task([=] { return make_cached_body(grid::format_network(sources.build_network())); });
  };
  return services.bodies.find_or_load(fmt::format("{}/{}", key_prefix, record.version()),
                                      [&] { return reader.networks.load_sources(record).then(encode_network); });
}

// Without its activation and checkpoint, the first version of a model has the states of the file.
Future<net::HttpResponse> get_model_network(Services& services, const Request& request) {
  const auto load_body = [&services](TopologyRecord record) {
    record.set_version(record.model_version());
    record.clear_activation();
    record.clear_checkpoint();
    return load_network(services, "model", record);
  };
  return respond_with_body(services.reader.log.read_topology(request.get_integer_or_latest("version")).then(load_body));
}

Future<net::HttpResponse> get_topology(Services& services, const Request& request) {
  const auto load_body = std::bind_front(load_topology, std::ref(services), parse_filter(request));
  return respond_with_body(services.reader.log.read_topology(request.get_integer_or_latest("version")).then(load_body));
}

Future<net::HttpResponse> get_network(Services& services, const Request& request) {
  return respond_with_body(
      report_lost_versions(services.reader.log.read_topology(request.get_integer_or_latest("version"))
                               .then(std::bind_front(load_network, std::ref(services), "network"))));
}

std::string encode_states(const TopologyRecord& record, const grid::ElementStates& elements) {
  const grid::TopologyChange states = elements.list_open_states_and_taps();
  JsonWriter writer;
  writer.begin_object();
  writer.write_member("topology_version", record.version());
  writer.write_member("model_version", record.model_version());
  writer.write_key("element_ids");
  writer.begin_array();
  elements.get_table().visit_states([&writer](const grid::ElementChange& element) {
    if (element.component != grid::Component::kNode && !grid::is_sensor(element.component)) {
      writer.write_value(element.id);
    }
  });
  writer.end_array();
  writer.write_key("update");
  writer.write_raw(states.empty() ? "{}" : grid::format_topology_change(states));
  writer.end_object();
  return writer.take_text();
}

// Parses no network file.
Future<net::HttpResponse> get_states(Services& services, const Request& request) {
  const auto load_body = [&services, &reader = services.reader](const TopologyRecord& record) {
    return services.bodies.find_or_load(fmt::format("states/{}", record.version()), [&] {
      return reader.networks.load_planner_sources(record, /*includes_parts=*/false)
          .then([&reader, record](const auto& sources) {
            return reader.bulk_tasks.run_task(
                [=] { return make_cached_body(encode_states(record, sources.build_states(sources.decode_parts()))); });
          });
    });
  };
  return respond_with_body(report_lost_versions(
      services.reader.log.read_topology(request.get_integer_or_latest("version")).then(load_body)));
}

net::HttpResponse make_area_response(const protocol::Directory& directory,
                                     const protocol::ClusterDescription& cluster) {
  const std::vector<protocol::NodeDescription> gateways = cluster.get_nodes(protocol::NodeRole::kGateway);
  Json::array_t areas;
  for (const protocol::Area& area : directory.areas()) {
    Json::array_t urls;
    for (const std::size_t gateway :
         protocol::select_area_gateways(gateways, areas.size(), cluster.get_quorums().twin_count)) {
      urls.emplace_back(gateways[gateway].url);
    }
    areas.push_back({{"id", areas.size()},
                     {"bus_count", area.bus_count()},
                     {"substation_ids", area.substation_ids()},
                     {"gateways", urls},
                     {"streams", Json::array()}});
  }
  for (int stream = 0; stream < directory.stream_names_size(); ++stream) {
    areas[directory.stream_areas(stream)]["streams"].push_back(directory.stream_names(stream));
  }
  return make_json_response({{"areas", std::move(areas)}});
}

Future<net::HttpResponse> get_areas(Services& services, const Request& request) {
  protocol::Reader& reader = services.reader;
  return reader.log.read_topology(request.find_integer("version"))
      .then([&reader](const TopologyRecord& record) { return reader.plans.load_directory(record.base_layout()); })
      .then([&reader](const auto& directory) {
        return reader.bulk_tasks.run_task(
            [directory, cluster = reader.cluster] { return make_area_response(*directory, cluster); });
      });
}

Future<net::HttpResponse> get_changes(Services& services, const Request& request) {
  const protocol::TopologyVersion after =
      std::max(request.find_integer("after").value_or(0), protocol::kInitialTopologyVersion);
  protocol::Reader& reader = services.reader;
  return reader.log.read_topology(std::nullopt).then([&reader, after](const TopologyRecord& newest) {
    const auto page = reader.log.read_topologies(after + 1, std::min(newest.version(), after + kChangesPerPage));
    return report_lost_versions(page).then(
        [&reader, newest_version = newest.version()](const std::vector<TopologyRecord>& records) {
          return reader.bulk_tasks.run_task([=] {
            Json::array_t changes(records.size());
            std::ranges::transform(records, changes.begin(), describe_topology_record);
            return make_json_response({{"latest_topology_version", newest_version}, {"changes", changes}});
          });
        });
  });
}

}  // namespace

Json describe_topology_record(const TopologyRecord& record) {
  Json json = {{"topology_version", record.version()}, {"effective_snapshot_id", record.effective_snapshot_id()}};
  json["model_version"] = record.model_version();
  if (record.model_version() == record.version()) {
    json["model_sha256"] = encode_hex(record.network_digest());
  }
  if (record.version() > protocol::kInitialTopologyVersion) {
    json["request_id"] = record.request_id();
    json["author"] = record.author();
    json["recorded_time_ms"] = record.recorded_time_ms();
    json["update"] = record.update_json().empty() ? Json::object() : Json::parse(record.update_json());
  }
  if (record.telemetry_version() > 0) {
    json["telemetry_version"] = record.telemetry_version();
  }
  if (record.switching().version() == record.version()) {
    describe_switching(record.switching(), json);
  }
  if (record.calibration_version() > 0) {
    json["calibration_version"] = record.calibration_version();
  }
  if (record.tolerances().has_load_profiles()) {
    json["has_load_profiles"] = true;
  }
  if (record.tolerances().has_causes()) {
    json["has_kept_causes"] = true;
  }
  if (record.has_calibration_change()) {
    const protocol::CalibrationChange& change = record.calibration_change();
    json["calibration_action"] = boost::to_lower_copy(protocol::CalibrationChange::Action_Name(change.action()));
    if (change.action() == protocol::CalibrationChange::ROLLBACK) {
      json["restored_topology_version"] = change.source_version();
    }
  } else if (record.tolerances().version() == record.version()) {
    json["tolerances"] = describe_tolerances(record);
  }
  if (record.has_effective_time_ms()) {
    json["effective_time_ms"] = record.effective_time_ms();
  }
  if (record.has_too_late_for()) {
    json["too_late_for"] = describe_snapshot_range(record.too_late_for());
  }
  return json;
}

void add_topology_routes(Router& router, Services& services) {
  constexpr AccessRole kRole = AccessRole::kViewer;
  router.add_route({"GET", "/v1/areas", kRole, {"version"}, bind_services(get_areas, services)});
  router.add_route({"GET", "/v1/topology/changes", kRole, {"after"}, bind_services(get_changes, services)});
  router.add_route({"GET",
                    "/v1/topology/{version}",
                    kRole,
                    {"area", "feeder", "zone", "bus"},
                    bind_services(get_topology, services)});
  router.add_route({"GET", "/v1/topology/{version}/network", kRole, {}, bind_services(get_network, services)});
  router.add_route({"GET", "/v1/topology/{version}/states", kRole, {}, bind_services(get_states, services)});
  router.add_route({"GET", "/v1/models/{version}/network", kRole, {}, bind_services(get_model_network, services)});
}

}  // namespace gridse::api
