#pragma once

#include <chrono>
#include <filesystem>
#include <string>

namespace gridse::cli {

// Returns the body of the first successful response to GET `target` from the gateways of a cluster.json.
// Throws std::runtime_error if they refuse the request or `timeout` passes.
std::string fetch_from_cluster(const std::filesystem::path& cluster_file, const std::string& target,
                               std::chrono::seconds timeout);

}  // namespace gridse::cli
