#include "api/report/flow_tables.h"
#include "api/report/sensor_tables.h"
#include "api/routes/routes.h"
#include "reader/lost_versions_error.h"
#include "records/audit.h"

namespace gridse::api {
namespace {

using protocol::CommitRecord;

constexpr IntegerRange kWaitRangeMs{0, 60'000};
constexpr EstimateView kZoneView{"zone", make_overlap_tables, &protocol::EstimateLoader::add_stale_borders};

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
  const auto select_outcome = [&log = services.reader.log,
                               id = *snapshot_id](const std::vector<CommitRecord>& records) {
    if (records.empty()) {
      throw protocol::NotFoundError(fmt::format("snapshot {} is undecided", id));
    }
    const CommitRecord& record = records.front();
    if (id < record.first_snapshot_id()) {
      throw protocol::NotFoundError(
          fmt::format("snapshot {} precedes the cluster's first snapshot, {}", id, record.first_snapshot_id()));
    }
    if (protocol::is_published(record) && id < log.get_first_retained_id()) {
      throw HttpError(410, fmt::format("snapshot {} has expired; estimates are retained from snapshot {}", id,
                                       log.get_first_retained_id()));
    }
    return protocol::is_published(record) ? Outcome(record.last_publication()) : Outcome(describe_skip(id, record));
  };
  return services.reader.log.read_commits(*snapshot_id, 1, wait).then(select_outcome);
}

Future<net::SharedBytes> deliver_latest_estimate(Services& services, const EstimateQuery& query) {
  return protocol::catch_error<SupersededError>(
      services.reader.log.read_latest_publication().then([&services, query](const protocol::Publication& latest) {
        return deliver_estimate(services, latest, query, IfSuperseded::kFail);
      }),
      [&services, query](const SupersededError&) { return deliver_latest_estimate(services, query); });
}

Future<net::HttpResponse> get_view(Services& services, const Request& request, const EstimateView& view,
                                   protocol::EstimateFilter filter) {
  const EstimateQuery query{view, std::move(filter), request.find_text("table"),
                            negotiate_format(request.message.headers), request.client_name};
  const std::optional<protocol::SnapshotId> snapshot_id = request.get_integer_or_latest("snapshot_id");
  if (!snapshot_id) {
    std::ignore = request.find_integer("wait_ms", kWaitRangeMs);  // It has no effect, but must be valid.
    return respond_with_body(deliver_latest_estimate(services, query), query.format.media_type);
  }
  services.encoder.record_query(*snapshot_id, query);
  const auto encode_outcome = [&services, query](const Outcome& outcome) {
    if (const auto* publication = std::get_if<protocol::Publication>(&outcome)) {
      return deliver_estimate(services, *publication, query, IfSuperseded::kEncode);
    }
    return Future(net::share_bytes(query.format.encode_report({.metadata = std::get<Json>(outcome)})));
  };
  return respond_with_body(read_outcome(services, request).then(encode_outcome), query.format.media_type);
}

Future<net::HttpResponse> get_zone(Services& services, const Request& request) {
  const auto zone_id = static_cast<Id>(request.find_integer("zone_id", kIdRange).value());
  return get_view(services, request, kZoneView, {.zone_ids = {zone_id}});
}

Future<net::HttpResponse> get_snapshot_range(Services& services, const Request& request) {
  protocol::LogFollower& log = services.reader.log;
  const auto describe_range = [&log, &cluster = services.cluster](const protocol::LogHeads& heads) {
    if (!heads.commit) {
      throw protocol::UnavailableError("the coordinators have not started the commit log yet");
    }
    return log.read_first_id().then(
        [&log, &cluster, last_id = heads.commit->record.snapshot_id()](protocol::SnapshotId first_id) {
          const protocol::SnapshotId retained_id = cluster.round_up_to_snapshot(log.get_first_retained_id());
          return make_json_response({{"first_snapshot_id", first_id},
                                     {"first_retained_snapshot_id", std::max(first_id, retained_id)},
                                     {"last_snapshot_id", last_id},
                                     {"period_ms", cluster.period.count()}});
        });
  };
  const protocol::Duration wait(request.find_integer("wait_ms", kWaitRangeMs).value_or(0));
  return log.wait_for_commit(request.find_integer("after").value_or(0) + 1, wait)
      .then([&log](std::monostate) { return log.read_heads(); })
      .then(describe_range);
}

using StartRecomputation = std::function<void(const protocol::Publication&, protocol::AuditCallback)>;
using MakeResponse = net::HttpResponse (*)(protocol::SnapshotId, const protocol::AuditReport&);

Future<net::HttpResponse> respond_with_recomputation(Services& services, const Request& request,
                                                     const StartRecomputation& start_recomputation,
                                                     MakeResponse make_response) {
  const auto check_filter = [&plans = services.reader.plans,
                             filter = parse_filter(request)](const protocol::Publication& publication) {
    return plans.select_plans(publication.layout(), filter).then([publication](const auto&) { return publication; });
  };
  return read_publication(services, request)
      .then(check_filter)
      .then([start_recomputation, make_response](const protocol::Publication& publication) {
        const Future<std::optional<protocol::AuditReport>> recomputed;
        start_recomputation(publication, [recomputed](const auto& report) { recomputed.set_result(report); });
        return recomputed.then([make_response, snapshot_id = publication.snapshot_id()](
                                   const std::optional<protocol::AuditReport>& report) {
          if (!report) {
            throw protocol::UnavailableError(
                fmt::format("the stores did not return every blob of snapshot {}", snapshot_id));
          }
          if (report->other_release) {
            throw HttpError(
                409, fmt::format("snapshot {} was estimated by {}, whose estimator this release does not include",
                                 snapshot_id, *report->other_release));
          }
          return make_response(snapshot_id, *report);
        });
      });
}

net::HttpResponse make_audit_response(protocol::SnapshotId snapshot_id, const protocol::AuditReport& report) {
  return make_json_response({{"snapshot_id", snapshot_id},
                             {"confirmed", report.mismatched_feeder_ids.empty()},
                             {"feeder_count", report.feeder_count},
                             {"reading_count", report.reading_count},
                             {"mismatched_feeder_ids", report.mismatched_feeder_ids}});
}

Future<net::HttpResponse> get_audit(Services& services, const Request& request) {
  const auto start_audit = [&reader = services.reader](const protocol::Publication& publication,
                                                       protocol::AuditCallback callback) {
    protocol::audit_estimate(reader.environment, reader.blobs, publication, std::move(callback));
  };
  return respond_with_recomputation(services, request, start_audit, make_audit_response);
}

net::HttpResponse make_weights_response(protocol::SnapshotId /*snapshot_id*/, const protocol::AuditReport& report) {
  return {200, make_headers(kJsonMediaType), report.weight_table};
}

Future<net::HttpResponse> get_weights(Services& services, const Request& request) {
  const protocol::RecomputationScope scope{request.get_ids("area"), request.get_ids("feeder")};
  const auto start_listing = [&reader = services.reader, scope](const protocol::Publication& publication,
                                                                protocol::AuditCallback callback) {
    protocol::recompute_weights(reader.environment, reader.blobs, publication, scope, std::move(callback));
  };
  return respond_with_recomputation(services, request, start_listing, make_weights_response);
}

}  // namespace

Future<protocol::Publication> read_publication(Services& services, const Request& request) {
  return read_outcome(services, request).then([](const Outcome& outcome) {
    if (const auto* skip = std::get_if<Json>(&outcome)) {
      throw HttpError(409,
                      fmt::format("snapshot {} was skipped, so it has no estimate", skip->at("snapshot_id").dump()));
    }
    return std::get<protocol::Publication>(outcome);
  });
}

void add_estimate_routes(Router& router, Services& services) {
  const std::string path = "/v1/estimates/{snapshot_id}";
  const auto add_view = [&](const std::string& view_path, const EstimateView& view) {
    router.add_route({"GET",
                      view_path,
                      AccessRole::kViewer,
                      {"area", "feeder", "zone", "bus", "allow_absent", "table", "wait_ms"},
                      [&services, view](const Request& request) {
                        return get_view(services, request, view, parse_filter(request));
                      }});
  };
  router.add_route(
      {"GET", "/v1/snapshots", AccessRole::kViewer, {"after", "wait_ms"}, bind_services(get_snapshot_range, services)});
  add_view(path, kVoltageView);
  add_view(path + "/sensors", {"sensors", make_sensor_tables});
  add_view(path + "/states", {"states", make_state_tables});
  add_view(path + "/flows", {"flows", make_flow_tables, &protocol::EstimateLoader::add_inputs});
  add_view(path + "/inputs", {"inputs", make_input_tables, &protocol::EstimateLoader::add_inputs});
  add_view(path + "/frozen", {"frozen", make_frozen_tables, &protocol::EstimateLoader::add_inputs});
  router.add_route(
      {"GET", path + "/audit", AccessRole::kOperator, {}, limit_concurrency(1, bind_services(get_audit, services))});
  router.add_route({"GET",
                    path + "/weights",
                    AccessRole::kOperator,
                    {"area", "feeder"},
                    limit_concurrency(1, bind_services(get_weights, services))});
  router.add_route(
      {"GET", path + "/zones/{zone_id}", AccessRole::kViewer, {"table", "wait_ms"}, bind_services(get_zone, services)});
}

}  // namespace gridse::api
