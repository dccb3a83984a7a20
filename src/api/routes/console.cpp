#include "api/console_assets.h"
#include "api/routes/routes.h"

namespace gridse::api {
namespace {

// All gateways of a large cluster would not fit into the 4 KiB of response headers that nginx accepts by default.
constexpr std::size_t kFailoverGatewayLimit = 3;
// What a reader is allowed for loading an outcome.
constexpr protocol::Duration kDeliveryTime{300};

// Returns the URLs of this gateway and of those that follow it in the configuration.
std::vector<std::string> list_failover_urls(const Services& services) {
  std::vector<protocol::NodeDescription> gateways = services.cluster.get_nodes(protocol::NodeRole::kGateway);
  const std::string& own_name = services.reader.environment.get_node_name();
  std::ranges::rotate(gateways, std::ranges::find(gateways, own_name, &protocol::NodeDescription::name));
  gateways.resize(std::min(gateways.size(), kFailoverGatewayLimit));
  std::vector<std::string> urls(gateways.size());
  std::ranges::transform(gateways, urls.begin(), &protocol::NodeDescription::url);
  return urls;
}

Future<net::HttpResponse> get_session(Services& services, const Request& request) {
  const ClientIdentity client = services.access.authorize_client(request.message.headers, AccessRole::kViewer);
  const std::int64_t wall_time_ms = services.reader.environment.get_wall_time_ms();
  const protocol::Duration max_age = services.cluster.period + services.cluster.cutoffs.commit + kDeliveryTime;
  return Future(make_json_response({{"name", client.name},
                                    {"role", get_role_name(client.role)},
                                    {"time_ms", services.ingest->get_cluster_time_ms().value_or(wall_time_ms)},
                                    {"period_ms", services.cluster.period.count()},
                                    {"max_age_ms", max_age.count()},
                                    {"gateways", list_failover_urls(services)}}));
}

std::string get_media_type(std::string_view file_name) {
  const std::map<std::string_view, std::string> types_by_extension = {
      {".css", "text/css; charset=utf-8"},       {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"}, {".svg", "image/svg+xml"},
      {".txt", "text/plain; charset=utf-8"},     {".woff2", "font/woff2"}};
  return types_by_extension.at(file_name.substr(file_name.rfind('.')));
}

net::HttpResponse make_asset_response(const ConsoleAsset& asset, const std::vector<std::string>& gateway_urls) {
  net::HttpHeaders headers = make_headers(get_media_type(asset.file_name));
  // The page holds a token, so it may run only the gateway's own scripts and connect only to gateways.
  headers.emplace_back("Content-Security-Policy",
                       fmt::format("default-src 'self'; connect-src 'self' {}; base-uri 'none'; form-action 'none'; "
                                   "frame-ancestors 'none'",
                                   fmt::join(gateway_urls, " ")));
  headers.emplace_back("Referrer-Policy", "no-referrer");
  return {200, std::move(headers), net::share_bytes(std::string(asset.contents))};
}

}  // namespace

void add_console_routes(Router& router, Services& services) {
  router.add_route({"GET", "/v1/session", AccessRole::kViewer, {}, bind_services(get_session, services)});
  // The files contain no data of the grid, so they need no token.
  for (const ConsoleAsset& asset : list_console_assets()) {
    const std::string path = asset.file_name == "index.html" ? "/" : fmt::format("/console/{}", asset.file_name);
    const Route::Handler get_asset = [response = make_asset_response(asset, list_failover_urls(services))](
                                         const Request&) { return Future(response); };
    router.add_route({.method = "GET", .path = path, .handler = get_asset, .ignores_query = true});
  }
}

}  // namespace gridse::api
