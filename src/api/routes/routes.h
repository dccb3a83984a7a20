#pragma once

// The routes of docs/openapi.yaml, one file per resource.

#include "aggregates/aggregator.h"
#include "alarms/monitor.h"
#include "api/estimate_encoder.h"
#include "api/metrics/outcome_recorder.h"
#include "gateway/ingest.h"
#include "reader/model_range.h"
#include "telemetry/telemetry.h"

namespace gridse::api {

// The state that the routes share. It outlives the router and every pending callback.
struct Services {
  static constexpr std::size_t kBodyCacheBytes = std::size_t{32} << 20;
  static constexpr int kFramesPerIteration = 12;

  Services(protocol::Environment& environment, protocol::ClusterDescription description)
      : cluster(std::move(description)),
        ingest(protocol::make_ingest(environment, cluster)),
        reader(environment, cluster) {
    reader.log.set_commit_observer(std::bind_front(&OutcomeRecorder::record_commit, &outcomes));
  }

  protocol::ClusterDescription cluster;
  std::unique_ptr<protocol::Ingest> ingest;
  protocol::Reader reader;
  protocol::BlobClient backup_blobs{reader.environment};
  BurstLimiter frame_limiter{reader.environment, kFramesPerIteration};
  OutcomeRecorder outcomes{*ingest, cluster.period};
  BodyCache bodies{reader.environment, kBodyCacheBytes};
  EstimateEncoder encoder{reader, bodies};
  alarms::AlarmStore alarm_store{reader.environment};
  alarms::AlarmLog alarm_log{reader};
  alarms::Monitor alarm_monitor{reader, *ingest, alarm_store, alarm_log, cluster.period};
  aggregates::Aggregator aggregator{reader};
  aggregates::BlockStore aggregate_blocks{reader};
  AccessControl access;
  std::unique_ptr<telemetry::Telemetry> telemetry;
};

// Encodes an estimate for a reader, which ends the delivery stage of the snapshot's wait.
inline Future<net::SharedBytes> deliver_estimate(Services& services, const protocol::Publication& publication,
                                                 const EstimateQuery& query, IfSuperseded if_superseded) {
  return services.encoder.encode_estimate(publication, query, if_superseded)
      .then([&services, snapshot_id = publication.snapshot_id()](const net::SharedBytes& body) {
        services.outcomes.record_delivery(snapshot_id);
        return body;
      });
}

inline Future<net::HttpResponse> respond_with_body(const Future<net::SharedBytes>& body,
                                                   std::string_view media_type = kJsonMediaType) {
  return body.then(
      [media_type](const net::SharedBytes& bytes) { return net::HttpResponse{200, make_headers(media_type), bytes}; });
}

// Returns the parameters `from` and `to`. An absent one is unbounded.
inline std::pair<std::int64_t, std::int64_t> parse_time_range(const Request& request) {
  const std::int64_t from_ms = request.find_integer("from").value_or(0);
  const std::int64_t to_ms = request.find_integer("to").value_or(std::numeric_limits<std::int64_t>::max());
  if (from_ms > to_ms) throw InputError("from: expected at most the value of to, {}, got {}", to_ms, from_ms);
  return {from_ms, to_ms};
}

// Returns `handler` with `services` as its first argument.
template <typename Result, typename... Arguments>
std::function<Result(Arguments...)> bind_services(Result (*handler)(Services&, Arguments...), Services& services) {
  return std::bind_front(handler, std::ref(services));
}

std::string_view get_state_name(protocol::NodeState state);
// Returns the members of a topology version that come from its log record.
Json describe_topology_record(const protocol::TopologyRecord& record);
// Reads the parameters newest_ids and model_version.
protocol::IdConvention parse_id_convention(const Request& request);
// Returns the estimate of the parameter snapshot_id. Fails with HttpError 409 if that was skipped.
Future<protocol::Publication> read_publication(Services& services, const Request& request);
// Returns why GET /readyz fails, if it does.
std::optional<std::string> find_unready_reason(const Services& services);
Future<protocol::TopologyChangeResult> send_topology_change(Services& services,
                                                            const protocol::TopologyChangeRequest& change);
// Throws the HttpError of a refusal.
protocol::TopologyRecord get_accepted_record(const protocol::TopologyChangeResult& result);
// Both in sequence.
Future<protocol::TopologyRecord> submit_topology_change(Services& services,
                                                        const protocol::TopologyChangeRequest& change);

void add_ingest_routes(Router& router, Services& services);
void add_aggregate_routes(Router& router, Services& services);
void add_alarm_routes(Router& router, Services& services);
void add_backup_routes(Router& router, Services& services);
void add_calibration_routes(Router& router, Services& services);
void add_estimate_routes(Router& router, Services& services);
void add_event_routes(Router& router, Services& services);
void add_history_routes(Router& router, Services& services);
void add_metrics_routes(Router& router, Services& services);
void add_model_routes(Router& router, Services& services);
void add_node_routes(Router& router, Services& services);
void add_status_routes(Router& router, Services& services);
void add_study_routes(Router& router, Services& services);
void add_load_profile_routes(Router& router, Services& services);
void add_telemetry_routes(Router& router, Services& services);
void add_topology_routes(Router& router, Services& services);
void add_console_routes(Router& router, Services& services);

}  // namespace gridse::api
