#include "ingest/telemetry.h"

#include "api/routes/routes.h"

namespace gridse::api {
namespace {

Future<net::HttpResponse> get_telemetry(Services& services, const Request& /*request*/) {
  if (!services.telemetry) {
    throw HttpError(404, "the cluster has no telemetry configuration");
  }
  const Future<net::SharedBytes> body;
  services.telemetry->read_status([body](std::string json) { body.set_result(net::share_bytes(std::move(json))); });
  return respond_with_body(body);
}

}  // namespace

void add_telemetry_routes(Router& router, Services& services) {
  router.add_route({"GET", "/v1/telemetry", AccessRole::kViewer, {}, bind_services(get_telemetry, services)});
}

}  // namespace gridse::api
