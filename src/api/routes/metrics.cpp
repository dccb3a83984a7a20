#include <prometheus/text_serializer.h>

#include "api/metrics/cluster_metrics.h"
#include "api/routes/routes.h"

namespace gridse::api {
namespace {

constexpr std::string_view kMetricsMediaType = "text/plain; version=0.0.4; charset=utf-8";

Future<net::HttpResponse> get_metrics(Services& services, const Request& /*request*/) {
  // The other metrics matter most while etcd does not answer.
  const Future<std::string> calibration_text;
  services.reader.calibrations.read_progress().on_ready([calibration_text](const auto& progress) {
    calibration_text.set_result(
        progress.get_error() ? ""
                             : prometheus::TextSerializer().Serialize(make_calibration_metrics(progress.get_value())));
  });
  const auto encode_metrics = [&services, calibration_text](const protocol::ClusterStatus& status) {
    const prometheus::TextSerializer serializer;
    const bool is_ready = !services.ingest->find_unready_reason();
    const std::string text = serializer.Serialize(services.outcomes.collect_metrics()) +
                             serializer.Serialize(make_cluster_metrics(services.cluster, status, is_ready));
    return calibration_text.then([text](const std::string& suffix) { return net::share_bytes(text + suffix); });
  };
  const auto status = services.reader.status.probe_cluster(services.cluster, protocol::ProbeScope::kCoordinators);
  return respond_with_body(status.then(encode_metrics), kMetricsMediaType);
}

Future<net::HttpResponse> get_timings(Services& services, const Request& /*request*/) {
  Json timings = Json::array();
  for (const auto& [snapshot_id, timing] : services.outcomes.get_timings()) {
    timings.push_back({{"snapshot_id", snapshot_id}, {"wait_ms", timing.wait.count()}});
    for (const auto& [stage, duration] : timing.stages) {
      timings.back()["stages_ms"][stage] = duration.count();
    }
  }
  return Future(make_json_response({{"timings", std::move(timings)}}));
}

}  // namespace

void add_metrics_routes(Router& router, Services& services) {
  router.add_route({"GET", "/metrics", AccessRole::kViewer, {}, bind_services(get_metrics, services)});
  router.add_route({"GET", "/v1/timings", AccessRole::kViewer, {}, bind_services(get_timings, services)});
}

}  // namespace gridse::api
