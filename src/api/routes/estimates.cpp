#include "api/routes/routes.h"

namespace gridse::api {
namespace {

using protocol::CommitRecord;

constexpr IntegerRange kWaitRangeMs{0, 60'000};
constexpr EstimateView kZoneView{"zone", make_zone_tables};

// A publication, or the description of a skip.
using Outcome = std::variant<protocol::Publication, Json>;

Future<Outcome> read_outcome(Services& services, const Request& request) {
  const std::optional<protocol::SnapshotId> snapshot_id = request.get_integer_or_latest("snapshot_id");
  const protocol::Duration wait(request.find_integer("wait_ms", kWaitRangeMs).value_or(0));
  if (!snapshot_id) {
    return services.reader.log.read_latest_publication().then([](const auto& latest) { return Outcome(latest); });
  }
  if (*snapshot_id % services.cluster.period.count() != 0) {
    throw InputError("snapshot_id: expected a multiple of the period of {} ms, got {}", services.cluster.period.count(),
                     *snapshot_id);
  }
  const auto select_outcome = [id = *snapshot_id](const std::vector<CommitRecord>& records) {
    if (records.empty()) {
      throw protocol::NotFoundError(fmt::format("snapshot {} is undecided", id));
    }
    const CommitRecord& record = records.front();
    if (id < record.first_snapshot_id()) {
      throw protocol::NotFoundError(
          fmt::format("snapshot {} precedes the cluster's first snapshot, {}", id, record.first_snapshot_id()));
    }
    return protocol::is_published(record) ? Outcome(record.last_publication()) : Outcome(describe_skip(id, record));
  };
  return services.reader.log.read_commits(*snapshot_id, 1, wait).then(select_outcome);
}

Future<net::HttpResponse> get_view(Services& services, const Request& request, const EstimateView& view,
                                   protocol::EstimateFilter filter) {
  const EstimateQuery query{view, std::move(filter), request.find_text("table"),
                            negotiate_format(request.message.headers)};
  const auto encode_outcome = [&services, query](const Outcome& outcome) {
    if (const auto* publication = std::get_if<protocol::Publication>(&outcome)) {
      return services.encoder.encode_estimate(*publication, query);
    }
    return Future(net::share_bytes(query.format.encode_report({.metadata = std::get<Json>(outcome)})));
  };
  return respond_with_body(read_outcome(services, request).then(encode_outcome), query.format.media_type);
}

Future<net::HttpResponse> get_zone(Services& services, const Request& request) {
  const auto zone_id = static_cast<Id>(request.find_integer("zone_id", kIdRange).value());
  return get_view(services, request, kZoneView, {.zone_ids = {zone_id}});
}

}  // namespace

void add_estimate_routes(Router& router, Services& services) {
  const std::string path = "/v1/estimates/{snapshot_id}";
  const auto add_view = [&](const std::string& view_path, const EstimateView& view) {
    router.add_route({"GET",
                      view_path,
                      AccessRole::kViewer,
                      {"feeder", "zone", "bus", "table", "wait_ms"},
                      [&services, view](const Request& request) {
                        return get_view(services, request, view, parse_filter(request));
                      }});
  };
  add_view(path, kVoltageView);
  router.add_route(
      {"GET", path + "/zones/{zone_id}", AccessRole::kViewer, {"table", "wait_ms"}, bind_services(get_zone, services)});
}

}  // namespace gridse::api
