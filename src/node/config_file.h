#pragma once

// Reads and writes cluster.toml, for nodes, and writes cluster.json, for clients. Both hold secrets and get mode 0600.

#include <filesystem>
#include <map>
#include <string>

#include "node/config.h"

namespace gridse::node {

// Resolves relative paths against the file's directory. Throws InputError for an unknown key or an invalid value.
ClusterConfig load_config(const std::filesystem::path& path);
// The same for `text`, which has been read from `path`.
ClusterConfig parse_config(const std::filesystem::path& path, std::string_view text);
// Loads the cluster.toml in `directory` and keeps its paths relative, so that it can be saved for other machines.
ClusterConfig load_site_config(const std::filesystem::path& directory);
void save_config(const std::filesystem::path& path, const ClusterConfig& config);

inline constexpr std::string_view kClientFileName = "cluster.json";

using ProcessIds = std::map<std::string, int>;  // By node name.

// Only the nodes in `process_ids` get a `pid` and a `data_dir`.
void save_client_file(const std::filesystem::path& path, const ClusterConfig& config, const ProcessIds& process_ids);
// Returns the `data_directory` of the processes in the client file `path`, unless it lists none or is malformed.
std::optional<std::filesystem::path> load_used_data_directory(const std::filesystem::path& path);

// Throws InputError for a repeated name or address, a missing role, or sites that contradict each other.
void check_nodes(const std::vector<NodeConfig>& nodes);

}  // namespace gridse::node
