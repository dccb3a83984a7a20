#include "node/site_comparison.h"

#include <fmt/format.h>

#include "common/file_io.h"
#include "common/input_error.h"
#include "ingest/config.h"
#include "node/config_file.h"
#include "node/site.h"

namespace gridse::node {

Digest compute_telemetry_digest(const ClusterConfig& config, const std::filesystem::path& path) try {
  return compute_digest(config.secret + compute_digest(read_file(path)) +
                        compute_digest(read_file(ingest::load_telemetry_config(path).point_map_path)));
} catch (const InputError&) {
  return {};
}

std::vector<std::string> list_site_differences(const std::filesystem::path& site,
                                               const nlohmann::ordered_json& status) {
  const ClusterConfig config = load_site_config(site);
  std::vector<std::string> differences;
  for (const nlohmann::ordered_json& member : status.at("nodes")) {
    const std::string name = member.at("name");
    const auto differs = [&member](const char* key, const Digest& digest) {
      return member.contains(key) && member.at(key) != encode_hex(digest);
    };
    if (differs("grants_sha256", api::compute_grant_digest(config.list_tokens()))) {
      differences.push_back(
          fmt::format("{} has other token names or roles than {}", name, (site / kConfigFileName).string()));
    }
    if (member.contains("telemetry_sha256")) {
      const std::filesystem::path directory = get_machine_directory(site, config.get_node(name).host);
      if (!config.telemetry_path ||
          differs("telemetry_sha256", compute_telemetry_digest(config, directory / *config.telemetry_path))) {
        differences.push_back(fmt::format("{} runs with other telemetry files than {} has", name, directory.string()));
      }
    }
  }
  return differences;
}

}  // namespace gridse::node
