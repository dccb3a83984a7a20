#include "cli/site_check.h"

#include <fmt/ranges.h>

#include "client/cluster_client.h"
#include "common/input_error.h"
#include "node/config_file.h"
#include "node/site.h"
#include "node/site_comparison.h"

namespace gridse::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kSiteCheckTimeout{5};

// Returns nothing if the cluster accepts no admin token of the site. After a rotation that has not been copied yet, it
// accepts only an older one.
std::optional<api::Json> fetch_site_status(const fs::path& site) {
  client::ClusterClient client(site / node::kClientFileName, kSiteCheckTimeout);
  for (const api::AccessToken& token : node::load_site_config(site).list_tokens()) {
    if (token.role != api::AccessRole::kAdmin) {
      continue;
    }
    client.set_token(token.secret);
    try {
      return client.fetch_json("/v1/status");
    } catch (const api::HttpError& error) {
      if (error.status != 401) {
        throw;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

void check_site_is_current(const fs::path& site) {
  if (!node::is_site(site)) {
    return;
  }
  std::optional<api::Json> status;
  try {
    status = fetch_site_status(site);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "warning: cannot compare the cluster's settings with the site's: {}\n", error.what());
    return;
  }
  const std::vector<std::string> differences =
      status ? node::list_site_differences(site, *status)
             : std::vector<std::string>{
                   "the cluster has other access tokens than the site, and accepts no admin token of it"};
  if (!differences.empty()) {
    throw InputError(
        "{}. The copy of the files would replace those. Make the same changes in {} first, or pass --offline if "
        "its files are the newer ones",
        fmt::join(differences, "; "), site.string());
  }
}

}  // namespace gridse::cli
