#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

namespace gridse::client {

// What a client needs from a cluster.json.
struct ClusterAccess {
  std::vector<std::string> gateway_urls;  // at least one
  std::string token;
  std::filesystem::path certificate_authority;  // empty without TLS
  std::chrono::milliseconds period{2000};
};

// Throws InputError.
ClusterAccess load_cluster_access(const std::filesystem::path& path);

}  // namespace gridse::client
