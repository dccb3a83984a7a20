#include "telemetry/telemetry.h"

#include "api/routes/activation.h"
#include "api/telemetry_health.h"
#include "cluster/placement/placement.h"
#include "cluster/record_codec.h"
#include "common/compression.h"
#include "grid/json/document.h"
#include "grid/network_json.h"
#include "telemetry/binding.h"

namespace gridse::api {
namespace {

using protocol::TelemetryReport;
using protocol::TopologyRecord;

constexpr std::size_t kFilesSizeLimit = 64'000'000;

struct ValidFiles {
  std::string record;  // an encoded TelemetryFiles
  Json summary;
  telemetry::TelemetryInputPointer input;
};

telemetry::Telemetry& get_telemetry(Services& services) {
  if (!services.telemetry) {
    throw HttpError(404, "the cluster has no telemetry configuration");
  }
  return *services.telemetry;
}

Json describe_counters(const TelemetryReport::Source& source) {
  return {{"last_error", source.last_error().empty() ? Json() : Json(source.last_error())},
          {"counters", std::map<std::string, std::uint64_t>(source.counters().begin(), source.counters().end())}};
}

Future<net::HttpResponse> get_telemetry_status(Services& services, const Request& /*request*/) {
  return get_telemetry(services).read_detailed_report().then([&services](const TelemetryReport& report) {
    Json json = {{"gateway", services.reader.environment.get_node_name()},
                 {"active", report.is_active()},
                 {"telemetry_version", report.files_version() == 0 ? Json() : Json(report.files_version())}};
    json.update(describe_counters(report.gateway()));
    json["sources"] = Json::array();
    for (const auto& [name, source] :
         std::map<std::string, TelemetryReport::Source>(report.sources().begin(), report.sources().end())) {
      Json entry = {{"name", name}, {"connected", source.is_connected()}, {"standby", source.is_standby()}};
      entry.update(describe_counters(source));
      entry.update({{"missing_point_count", source.missing_point_count()},
                    {"missing_points", source.missing_points()},
                    {"unknown_switches", describe_switches(source.unknown_switches())},
                    {"overridden_switches", describe_switches(source.overridden_switches())}});
      json["sources"].push_back(std::move(entry));
    }
    return make_json_response(json);
  });
}

// Validates the files in the form that the gateways will read.
ValidFiles validate_files(const std::filesystem::path& local_path, const protocol::ClusterDescription& cluster,
                          const net::SharedBytes& body, const net::SharedBytes& network_json) {
  const grid::JsonDocument document(*body);
  const auto get_text = [&document](std::string_view key) {
    const std::optional<grid::JsonValue> value = grid::find_member(document.get_root(), key);
    const auto text = value ? grid::get_as<std::string_view>(*value) : std::nullopt;
    if (!text) {
      throw InputError("{}: expected the file's text as a string", key);
    }
    return *text;
  };
  protocol::TelemetryFiles files;
  files.set_config(telemetry::remove_credentials(telemetry::kTelemetryFileName, get_text("config")));
  files.set_compressed_point_map(compress_content(get_text("points")));
  const auto input =
      std::make_shared<const telemetry::TelemetryInput>(telemetry::decode_activated_files(files, local_path));
  const telemetry::TelemetryModel model = build_valid_model(*input, grid::parse_network(*network_json), cluster);
  return {protocol::encode_record(files),
          {{"source_count", model.config.sources.size()},
           {"point_count", model.map.points.size()},
           {"warnings", list_map_warnings(model.map)}},
          input};
}

Future<Json> activate_files(Services& services, const protocol::TopologyChangeRequest& change,
                            const ValidFiles& files) {
  const auto record_files = [&services, change = change,
                             record = files.record](const std::set<std::string>& unwritable_stores) mutable {
    const protocol::Blob blob =
        protocol::make_blob(record, protocol::kPermanentSnapshotId,
                            select_stores(services.cluster.get_store_pool(), /*key=*/0, unwritable_stores));
    change.telemetry_files = blob.reference();
    return store_blobs(services, {blob}).then([&services, change](std::monostate) {
      return submit_topology_change(services, change);
    });
  };
  return find_unwritable_stores(services)
      .then(record_files)
      .then([summary = files.summary](const TopologyRecord& record) {
        Json json = describe_topology_record(record);
        json.update(summary);
        return json;
      });
}

Future<net::HttpResponse> post_files(Services& services, const Request& request) {
  const auto validate = std::bind_front(validate_files, get_telemetry(services).get_config_path(), services.cluster,
                                        request.message.body);
  protocol::Reader& reader = services.reader;
  const std::optional<protocol::TopologyChangeRequest> parsed_change = parse_activation_request(services, request);
  const auto handle_files = [&services, &reader, validate, parsed_change](const TopologyRecord& base) {
    std::optional<protocol::TopologyChangeRequest> change = parsed_change;
    if (change) {
      change->named_model_version = base.model_version();
    }
    return reader.networks.load_model(base)
        .then([&reader, validate](const net::SharedBytes& json) {
          return reader.bulk_tasks.run_task([validate, json] { return validate(json); });
        })
        .then([&reader, base](const ValidFiles& files) {
          return telemetry::check_point_map_is_current(reader, files.input, base).then([files](std::monostate) {
            return files;
          });
        })
        .then([&services, change](const ValidFiles& files) {
          return change ? activate_files(services, *change, files) : Future(files.summary);
        });
  };
  return respond_idempotently(services, parsed_change, ReplySource::kBase, handle_files);
}

Future<net::HttpResponse> get_files(Services& services, const Request& request) {
  protocol::Reader& reader = services.reader;
  return reader.log.read_topology(request.get_integer_or_latest("version"))
      .then([&reader](const TopologyRecord& record) {
        if (!record.has_telemetry_files()) {
          throw HttpError(404,
                          fmt::format("no telemetry files were activated up to topology version {}", record.version()));
        }
        return telemetry::load_activated_files(reader, record)
            .then([&reader, version = record.telemetry_version()](const protocol::TelemetryFiles& files) {
              return reader.bulk_tasks.run_task([version, files] {
                return make_json_response({{"telemetry_version", version},
                                           {"config", files.config()},
                                           {"points", decompress_content(files.compressed_point_map())}});
              });
            });
      });
}

}  // namespace

void add_telemetry_routes(Router& router, Services& services) {
  router.add_route({"GET", "/v1/telemetry", AccessRole::kViewer, {}, bind_services(get_telemetry_status, services)});
  router.add_route({"POST",
                    "/v1/telemetry",
                    AccessRole::kAdmin,
                    {"request_id", "dry_run"},
                    limit_concurrency(1, bind_services(post_files, services)),
                    kFilesSizeLimit});
  router.add_route(
      {"GET", "/v1/topology/{version}/telemetry", AccessRole::kAdmin, {}, bind_services(get_files, services)});
}

}  // namespace gridse::api
