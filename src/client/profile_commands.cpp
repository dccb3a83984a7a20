#include "client/profile_commands.h"

#include <boost/url/url.hpp>

#include "client/rollback.h"
#include "common/file_io.h"

namespace gridse::client {
namespace {

// A hedge would repeat the whole upload.
constexpr std::chrono::seconds kUploadTimeout{600};

}  // namespace

void upload_meter_file(const ProfileOptions& options) {
  boost::urls::url target(
      fmt::format("/v1/load-profiles?request_id={}&dry_run={}", generate_request_id(), options.is_dry_run));
  if (options.time_zone) target.params().append({"time_zone", *options.time_zone});
  if (options.interval_minutes) target.params().append({"interval_minutes", std::to_string(*options.interval_minutes)});
  const net::HttpRequest request{
      .method = "POST", .target = target.c_str(), .body = net::share_bytes(read_file(options.meter_file))};
  ClusterClient client(options.cluster_file, kUploadTimeout);
  // This request is hedged, so it selects a gateway that responds.
  client.fetch_body("/v1/load-profiles");
  const api::Json result = api::Json::parse(client.send_request(request, kUploadTimeout));
  for (const api::Json& column : result.at("ignored_columns")) {
    fmt::print(stderr, "warning: the column {} is ignored\n", column.dump());
  }
  fmt::print("Read {} rows. {} loads and generators {}.\n", result.at("row_count").dump(),
             result.at("load_count").dump(),
             options.is_dry_run ? "would have a profile; nothing was changed"
                                : "have a profile from topology version " + result.at("topology_version").dump());
}

void remove_load_profiles(const ProfileOptions& options) {
  const net::HttpRequest request{.method = "DELETE", .target = "/v1/load-profiles?request_id=" + generate_request_id()};
  const api::Json result = api::Json::parse(ClusterClient(options.cluster_file).send_request(request));
  fmt::print("No load has a profile from topology version {}.\n", result.at("topology_version").dump());
}

}  // namespace gridse::client
