#pragma once

#include <chrono>
#include <filesystem>
#include <string>

namespace gridse::cli {

// Returns the body of the first successful response to GET `target` from the gateways of a cluster.json.
// Throws std::runtime_error if each of them fails once.
std::string fetch_from_cluster(const std::filesystem::path& cluster_file, const std::string& target,
                               std::chrono::seconds timeout);

}  // namespace gridse::cli
