#include "api/change_request.h"
#include "api/routes/routes.h"
#include "wire/frame_batch.h"

namespace gridse::api {
namespace {

using protocol::IngestStatus;

constexpr std::size_t kFrameSizeLimit = std::size_t{64} << 20;
constexpr std::size_t kChangeSizeLimit = std::size_t{1} << 20;

// `result` is a FrameResult or a TopologyChangeResult.
template <typename Result>
void throw_if_refused(const Result& result) {
  switch (result.status) {
    case IngestStatus::kAccepted:
    case IngestStatus::kLate:
      return;
    case IngestStatus::kInvalid:
      throw HttpError(400, result.message);
    case IngestStatus::kConflict:
      throw HttpError(409, result.message);
    case IngestStatus::kOverloaded:
      throw HttpError(429, result.message);
    case IngestStatus::kUnavailable:
      throw HttpError(503, result.message);
  }
}

protocol::TopologyVersion get_named_model_version(const Request& request) {
  return request.find_integer("model_version", {.minimum = protocol::kInitialTopologyVersion}).value_or(0);
}

Future<protocol::FrameResult> submit_frame(Services& services, protocol::SnapshotId snapshot_id,
                                           protocol::TopologyVersion model_version, const BatchedFrame& frame) {
  if (frame.has_failed) {
    return Future(services.ingest->declare_stream_failed(snapshot_id, std::string(frame.stream)));
  }
  Future<protocol::FrameResult> submitted;
  services.ingest->submit_frame(snapshot_id, std::string(frame.stream), std::string(frame.body), model_version,
                                [submitted](const protocol::FrameResult& result) { submitted.set_result(result); });
  return submitted;
}

const char* get_status_name(const protocol::FrameResult& result) {
  return result.status == IngestStatus::kLate ? "late" : "received";
}

Future<net::HttpResponse> post_frame(Services& services, const Request& request) {
  const protocol::SnapshotId snapshot_id = request.find_integer("snapshot_id").value();
  const std::string stream = request.find_text("stream").value();
  const protocol::TopologyVersion model_version = get_named_model_version(request);
  return services.frame_limiter.wait_for_slot()
      .then([&services, snapshot_id, stream, model_version, body = request.message.body](std::monostate) {
        return submit_frame(services, snapshot_id, model_version, {stream, *body});
      })
      .then([=](const protocol::FrameResult& result) {
        throw_if_refused(result);
        return make_json_response(
            {{"snapshot_id", snapshot_id}, {"stream", stream}, {"status", get_status_name(result)}}, 202);
      });
}

Future<net::HttpResponse> post_frame_batch(Services& services, const Request& request) {
  const protocol::SnapshotId snapshot_id = request.find_integer("snapshot_id").value();
  const protocol::TopologyVersion model_version = get_named_model_version(request);
  std::vector<Future<protocol::FrameResult>> submissions;
  for (const BatchedFrame& frame : split_frame_batch(*request.message.body)) {
    submissions.push_back(submit_frame(services, snapshot_id, model_version, frame));
  }
  return protocol::join_futures(submissions).then([snapshot_id](const std::vector<protocol::FrameResult>& results) {
    // A refusal that a repetition can cure has a higher status than one that it cannot.
    const auto worst = std::ranges::max_element(results, {}, &protocol::FrameResult::status);
    throw_if_refused(
        protocol::FrameResult{worst->status, fmt::format("frame {}: {}", worst - results.begin(), worst->message)});
    Json statuses;
    std::ranges::transform(results, std::back_inserter(statuses), get_status_name);
    return make_json_response({{"snapshot_id", snapshot_id}, {"statuses", std::move(statuses)}}, 202);
  });
}

Future<net::HttpResponse> post_topology_change(Services& services, const Request& request) {
  protocol::TopologyChangeRequest change = parse_change_request(*request.message.body);
  change.author = request.client_name;
  return submit_topology_change(services, change).then([](const protocol::TopologyRecord& record) {
    return make_json_response(describe_topology_record(record));
  });
}

Future<net::HttpResponse> get_readiness(Services& services, const Request& /*request*/) {
  if (const std::optional<std::string> reason = find_unready_reason(services)) {
    throw HttpError(503, *reason);
  }
  return Future(make_json_response({{"status", "ready"}}));
}

}  // namespace

Future<protocol::TopologyChangeResult> send_topology_change(Services& services,
                                                            const protocol::TopologyChangeRequest& change) {
  Future<protocol::TopologyChangeResult> submitted;
  services.ingest->submit_topology_change(change, [submitted](const auto& result) { submitted.set_result(result); });
  return submitted;
}

protocol::TopologyRecord get_accepted_record(const protocol::TopologyChangeResult& result) {
  throw_if_refused(result);
  return result.record;
}

Future<protocol::TopologyRecord> submit_topology_change(Services& services,
                                                        const protocol::TopologyChangeRequest& change) {
  return send_topology_change(services, change).then(get_accepted_record);
}

std::optional<std::string> find_unready_reason(const Services& services) {
  if (std::optional<std::string> reason = services.ingest->find_unready_reason()) {
    return reason;
  }
  if (!services.reader.has_preloaded_plans) {
    return "the gateway is loading the zone plans";
  }
  if (services.telemetry && services.telemetry->is_starting()) {
    return "the gateway is loading the point map";
  }
  return std::nullopt;
}

void add_ingest_routes(Router& router, Services& services) {
  router.add_route({"GET", "/readyz", std::nullopt, {}, bind_services(get_readiness, services)});
  router.add_route({"POST",
                    "/v1/snapshots/{snapshot_id}/streams/{stream}",
                    AccessRole::kIngest,
                    {"model_version"},
                    bind_services(post_frame, services),
                    kFrameSizeLimit});
  router.add_route({"POST",
                    "/v1/snapshots/{snapshot_id}/streams",
                    AccessRole::kIngest,
                    {"model_version"},
                    bind_services(post_frame_batch, services),
                    kFrameSizeLimit});
  router.add_route({"POST",
                    "/v1/topology/changes",
                    AccessRole::kOperator,
                    {},
                    bind_services(post_topology_change, services),
                    kChangeSizeLimit});
}

}  // namespace gridse::api
