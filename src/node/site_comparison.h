#pragma once

// Compares the settings of a running cluster with the site's files.

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "common/digest.h"
#include "node/config.h"

namespace gridse::node {

// Covers the configuration at `path` and its point map; empty if they are invalid. The cluster's secret keeps the
// result from revealing a broker's password.
Digest compute_telemetry_digest(const ClusterConfig& config, const std::filesystem::path& path);

// Returns one sentence per setting that was changed on a machine only, and that a copy of the site's files would
// revert. `status` is the response of GET /v1/status.
std::vector<std::string> list_site_differences(const std::filesystem::path& site, const nlohmann::ordered_json& status);

// Names each gateway whose tokens are not exactly those of the site.
std::vector<std::string> list_uncopied_token_warnings(const std::filesystem::path& site,
                                                      const nlohmann::ordered_json& status);

}  // namespace gridse::node
