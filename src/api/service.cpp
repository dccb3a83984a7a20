#include "api/service.h"

#include "api/coverage.h"
#include "api/frozen_readings.h"
#include "api/route_limits.h"
#include "api/routes/routes.h"
#include "cluster/membership/membership.h"
#include "cluster/record_codec.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::api {
namespace {

class RoutedService final : public Service {
 public:
  RoutedService(protocol::Environment& environment, const protocol::ClusterDescription& cluster,
                const std::vector<AccessToken>& tokens, const std::string& cluster_id, const MemoryProbe& probe_memory)
      : services_(environment, cluster), router_(services_.access) {
    services_.access.set_tokens(tokens);
    environment.get_membership().track_nodes(services_.cluster);
    add_ingest_routes(router_, services_);
    add_aggregate_routes(router_, services_);
    add_alarm_routes(router_, services_);
    add_backup_routes(router_, services_);
    add_calibration_routes(router_, services_);
    add_estimate_routes(router_, services_);
    add_event_routes(router_, services_);
    add_history_routes(router_, services_);
    add_model_routes(router_, services_);
    add_node_routes(router_, services_);
    add_metrics_routes(router_, services_);
    add_status_routes(router_, services_);
    add_study_routes(router_, services_);
    add_load_profile_routes(router_, services_);
    add_telemetry_routes(router_, services_);
    add_topology_routes(router_, services_);
    add_console_routes(router_, services_);
    // The console compares this ID before it sends its token to a failover address.
    const Route::Handler get_cluster_id =
        [response = make_json_response({{"cluster_id", cluster_id}})](const Request&) { return Future(response); };
    router_.add_route({"GET", "/console/identity.json", std::nullopt, {}, get_cluster_id});
    limit_routes(router_, services_.reader, probe_memory);
  }

  void start() override {
    services_.ingest->start();
    services_.reader.start();
    if (services_.telemetry) {
      services_.telemetry->start();
    }
    services_.alarm_monitor.schedule_poll();
    services_.aggregator.start();
    restore_frozen_readings(services_.reader, *services_.ingest);
  }

  void handle_message(const std::string& sender, const protocol::Envelope& message) override {
    services_.reader.handle_message(sender, message);
    services_.backup_blobs.handle_message(sender, message);
    services_.ingest->handle_message(sender, message);
    if (services_.telemetry) {
      services_.telemetry->handle_message(sender, message);
    }
    if (message.has_commit_notice()) {
      const auto record = protocol::decode_record<protocol::CommitRecord>(message.commit_notice().record());
      coverage_.record_commit(record);
      services_.encoder.record_publication(record.last_publication());
    }
    if (message.has_proposed_publication()) {
      services_.encoder.prefetch_estimate(message.proposed_publication().publication());
    }
  }

  net::HttpAdmissionOrRefusal check_headers(const net::HttpRequest& request) override {
    return router_.check_headers(request);
  }

  void fill_report(protocol::NodeReport& report) const override {
    report.set_unready_reason(find_unready_reason(services_).value_or(""));
    report.mutable_tokens()->set_digest(services_.access.get_token_set_digest());
    coverage_.fill_report(report);
    services_.aggregator.fill_report(report);
    if (services_.telemetry) {
      services_.telemetry->fill_report(report);
    }
  }

  void set_tokens(const std::vector<AccessToken>& tokens) override { services_.access.set_tokens(tokens); }

  void handle_request(net::HttpRequest request, const Responder& responder) override {
    router_.handle_request(std::move(request), responder);
  }

  void add_telemetry(telemetry::TelemetryOptions options) override {
    services_.telemetry = make_telemetry(std::move(options), *services_.ingest, services_.reader);
  }

 private:
  Services services_;
  Router router_;
  CoverageMonitor coverage_{services_.reader, services_.alarm_monitor};
};

}  // namespace

std::unique_ptr<Service> make_service(protocol::Environment& environment, const protocol::ClusterDescription& cluster,
                                      const std::vector<AccessToken>& tokens, const std::string& cluster_id,
                                      const MemoryProbe& probe_memory) {
  return std::make_unique<RoutedService>(environment, cluster, tokens, cluster_id, probe_memory);
}

}  // namespace gridse::api
