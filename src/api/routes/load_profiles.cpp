#include "api/routes/activation.h"
#include "cluster/areas.h"
#include "cluster/placement/placement.h"
#include "cluster/record_codec.h"
#include "grid/network_json.h"
#include "telemetry/meters/profile_update.h"

namespace gridse::api {
namespace {

using protocol::LoadProfiles;
using protocol::TopologyRecord;
using UpdatePointer = std::shared_ptr<const telemetry::ProfileUpdate>;

constexpr std::size_t kMeterFileSizeLimit = 512'000'000;
constexpr IntegerRange kIntervalRange{1, 60};

Future<std::vector<std::string>> read_blobs(protocol::Reader& reader,
                                            const std::vector<protocol::BlobReference>& references) {
  if (references.empty()) {
    return Future(std::vector<std::string>());
  }
  return read_and_decode_blobs(reader.blobs, reader.bulk_tasks, references, [references](protocol::BlobContents blobs) {
    std::vector<std::string> contents;
    for (std::optional<std::string>& content : blobs) {
      if (!content) protocol::throw_missing_blob(references[contents.size()]);
      contents.push_back(*std::move(content));
    }
    return contents;
  });
}

// They are empty if the version has none.
Future<LoadProfiles> load_profiles(protocol::Reader& reader, const TopologyRecord& record) {
  if (!record.tolerances().has_load_profiles()) {
    return Future(LoadProfiles());
  }
  return read_blobs(reader, {record.tolerances().load_profiles()}).then([](const std::vector<std::string>& contents) {
    return protocol::decode_record<LoadProfiles>(contents.front());
  });
}

Json describe_profiles(const LoadProfiles& profiles) {
  return {{"time_zone", profiles.time_zone().empty() ? Json() : Json(profiles.time_zone())},
          {"load_count", profiles.load_count()}};
}

protocol::LoadProfileChange& add_profile_change(const TopologyRecord& head, const std::string& body_digest,
                                                protocol::TopologyChangeRequest& request) {
  protocol::LoadProfileChange& change = request.load_profile_change.emplace();
  change.set_source_version(head.version());
  change.set_replaced_digest(head.tolerances().load_profiles().digest());
  change.set_body_digest(body_digest);
  return change;
}

Future<UpdatePointer> compute_update(protocol::Reader& reader, const TopologyRecord& head, const net::SharedBytes& csv,
                                     const telemetry::ProfileUpload& upload) {
  return load_profiles(reader, head).then([=, &reader](const LoadProfiles& previous) {
    return read_blobs(reader, {previous.days().begin(), previous.days().end()}).then([=, &reader](const auto& days) {
      return reader.networks.load_model(head).then([=, &reader](const net::SharedBytes& json) {
        return reader.bulk_tasks.run_task([=] {
          return std::make_shared<const telemetry::ProfileUpdate>(
              update_load_profiles(*csv, grid::parse_network(*json), upload, previous, days));
        });
      });
    });
  });
}

Future<Json> activate_update(Services& services, protocol::TopologyChangeRequest request, const TopologyRecord& head,
                             const telemetry::ProfileUpload& upload, const telemetry::ProfileUpdate& update) {
  const std::string digest = compute_digest(
      fmt::format("{} {} {}", update.file_digest, upload.interval_minutes.value_or(0), update.profiles.time_zone()));
  protocol::LoadProfileChange& change = add_profile_change(head, digest, request);
  *change.mutable_profiles() = update.blobs.back().reference();
  *change.mutable_priors() = select_load_priors(update.profiles, services.ingest->get_cluster_time_ms().value());
  return store_blobs(services, update.blobs)
      .then([&services, request](std::monostate) { return submit_topology_change(services, request); })
      .then(describe_topology_record);
}

Future<net::HttpResponse> post_meter_file(Services& services, const Request& request) {
  const std::optional<protocol::TopologyChangeRequest> change = parse_activation_request(services, request);
  const std::optional<std::int64_t> time_ms = services.ingest->get_cluster_time_ms();
  if (!time_ms) {
    throw HttpError(503, "no coordinator has told this gateway the time");
  }
  const telemetry::ProfileUpload upload{request.find_text("time_zone"),
                                        request.find_integer("interval_minutes", kIntervalRange), *time_ms};
  const auto finish_upload = [&services, change, upload](const TopologyRecord& head, const UpdatePointer& update) {
    return (change ? activate_update(services, *change, head, upload, *update) : Future(Json::object()))
        .then([update](Json json) {
          json.update(describe_profiles(update->profiles));
          json.update({{"row_count", update->row_count}, {"ignored_columns", update->ignored_columns}});
          return json;
        });
  };
  return find_unwritable_stores(services).then(
      [=, &services, csv = request.message.body, upload = upload](const auto& unwritable_stores) mutable {
        upload.stores = select_stores(services.cluster.get_store_pool(), protocol::kManifestKey, unwritable_stores);
        return respond_idempotently(services, change, ReplySource::kBase, [=, &services](const TopologyRecord& base) {
          return compute_update(services.reader, base, csv, upload).then(std::bind_front(finish_upload, base));
        });
      });
}

Future<net::HttpResponse> delete_profiles(Services& services, const Request& request) {
  const auto submit_removal =
      [&services, change = parse_activation_request(services, request).value()](const TopologyRecord& head) mutable {
        add_profile_change(head, "removal", change);
        return submit_topology_change(services, change);
      };
  return services.reader.log.read_topology(std::nullopt).then(submit_removal).then([](const TopologyRecord& record) {
    return make_json_response(describe_topology_record(record));
  });
}

Future<net::HttpResponse> get_profiles(Services& services, const Request& /*request*/) {
  return services.reader.log.read_topology(std::nullopt)
      .then(std::bind_front(load_profiles, std::ref(services.reader)))
      .then([](const LoadProfiles& profiles) { return make_json_response(describe_profiles(profiles)); });
}

}  // namespace

void add_load_profile_routes(Router& router, Services& services) {
  constexpr const char* kPath = "/v1/load-profiles";
  router.add_route({"GET", kPath, AccessRole::kViewer, {}, bind_services(get_profiles, services)});
  router.add_route({"POST",
                    kPath,
                    AccessRole::kAdmin,
                    {"request_id", "dry_run", "time_zone", "interval_minutes"},
                    limit_concurrency(1, bind_services(post_meter_file, services)),
                    kMeterFileSizeLimit});
  router.add_route({"DELETE", kPath, AccessRole::kAdmin, {"request_id"}, bind_services(delete_profiles, services)});
}

}  // namespace gridse::api
