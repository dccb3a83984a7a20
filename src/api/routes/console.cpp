#include "api/console_assets.h"
#include "api/routes/routes.h"

namespace gridse::api {
namespace {

// The page holds a token, so it may run only the gateway's own scripts and connect to no other origin.
constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

std::string get_media_type(std::string_view file_name) {
  const std::map<std::string_view, std::string> types_by_extension = {
      {".css", "text/css; charset=utf-8"},       {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"}, {".svg", "image/svg+xml"},
      {".txt", "text/plain; charset=utf-8"},     {".woff2", "font/woff2"}};
  return types_by_extension.at(file_name.substr(file_name.rfind('.')));
}

net::HttpResponse make_asset_response(const ConsoleAsset& asset) {
  net::HttpHeaders headers = make_headers(get_media_type(asset.file_name));
  headers.emplace_back("Content-Security-Policy", kContentSecurityPolicy);
  headers.emplace_back("Referrer-Policy", "no-referrer");
  return {200, std::move(headers), net::share_bytes(std::string(asset.contents))};
}

}  // namespace

// The files contain no data of the cluster, so they need no token.
void add_console_routes(Router& router) {
  for (const ConsoleAsset& asset : list_console_assets()) {
    const std::string path = asset.file_name == "index.html" ? "/" : fmt::format("/console/{}", asset.file_name);
    const Route::Handler get_asset = [response = make_asset_response(asset)](const Request&) {
      return Future(response);
    };
    router.add_route({"GET", path, std::nullopt, {}, get_asset});
  }
}

}  // namespace gridse::api
