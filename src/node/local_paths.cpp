#include "node/local_paths.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/file_io.h"
#include "common/input_error.h"
#include "node/config_file.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;

// Exists once a release that writes no absolute paths has started in the directory. Later ones are the operator's.
constexpr std::string_view kMarkerFileName = "paths_checked";

// Every release lists the data directories of its last run in the client file.
bool is_edited_since_last_run(const fs::path& directory, const fs::path& data_directory) {
  const fs::path path = directory / kClientFileName;
  const auto document =
      nlohmann::json::parse(fs::exists(path) ? read_file(path) : "", nullptr, /*allow_exceptions=*/false);
  return document.contains("nodes") && std::ranges::any_of(document.at("nodes"), [&](const nlohmann::json& node) {
           std::error_code error;
           return node.contains("data_dir") &&
                  !fs::equivalent(fs::path(node.value("data_dir", "")).parent_path(), data_directory, error);
         });
}

// The nodes append to the logs of the directory that `gridse up` was given, wherever their data is.
// An empty, absent or shared log proves nothing.
bool may_have_run_since_copy(const fs::path& copy, const fs::path& original, const ClusterConfig& config) {
  bool has_copied_log = false;
  for (const NodeConfig& node : config.nodes) {
    const fs::path log_path = fs::path("logs") / (node.name + ".log");
    if (!fs::exists(copy / log_path)) continue;
    if (!fs::exists(original / log_path) || !read_file(original / log_path).starts_with(read_file(copy / log_path))) {
      return true;
    }
    has_copied_log |= !fs::is_empty(copy / log_path) && !fs::equivalent(copy / log_path, original / log_path);
  }
  return !has_copied_log;
}

}  // namespace

bool restore_relative_paths(const fs::path& directory, ClusterConfig& config) {
  const fs::path own_data_directory = ClusterConfig().data_directory;
  const fs::path original = config.data_directory.parent_path();
  std::error_code error;
  const bool names_own_data = fs::equivalent(original, directory, error);
  // Any other absolute paths are the operator's own.
  if ((fs::exists(directory / kMarkerFileName) && !names_own_data) || config.data_directory.is_relative() ||
      config.data_directory.filename() != own_data_directory ||
      config.network_path != config.data_directory / kNetworkFileName || !fs::exists(directory / own_data_directory)) {
    return false;
  }
  // A moved directory cannot be distinguished from an outdated copy of the data on a disk that is not mounted.
  if (!fs::exists(config.data_directory)) {
    throw InputError(
        "the data_directory {} does not exist. Mount its disk, or if {} is the newest data, delete the prefix {}/ from "
        "the paths in {}",
        config.data_directory.string(), (directory / own_data_directory).string(), original.string(),
        (directory / kConfigFileName).string());
  }
  if (!fs::equivalent(config.data_directory, directory / own_data_directory)) {
    if (!fs::exists(original / kConfigFileName)) {
      return false;
    }
    // Another cluster may have been created where this one was.
    const bool is_same_cluster = load_site_config(original).cluster_id == config.cluster_id;
    if (is_same_cluster && is_edited_since_last_run(directory, config.data_directory)) {
      return false;
    }
    if (is_same_cluster && may_have_run_since_copy(directory, original, config)) {
      throw InputError(
          "{0} is a copy of {1}. If it has run on the data in {2}, which its logs do not rule out, its own {3} is "
          "outdated. "
          "Replace {3} with a copy of "
          "{2}, or keep it to continue from the time of the copy; then delete the prefix {1}/ from the paths in {4}. "
          "To keep using {2} instead, delete {5}",
          directory.string(), original.string(), config.data_directory.string(),
          (directory / own_data_directory).string(), (directory / kConfigFileName).string(),
          (original / kConfigFileName).string());
    }
  }
  spdlog::warn("using {} instead of the data_directory {}, which an earlier release has made absolute",
               (directory / own_data_directory).string(), config.data_directory.string());
  const auto make_relative = [&original](fs::path& path) {
    if (const fs::path relative = path.lexically_relative(original); !relative.empty() && *relative.begin() != "..") {
      path = relative;
    }
  };
  make_relative(config.data_directory);
  make_relative(config.network_path);
  for (std::optional<fs::path>* path : {&config.telemetry_path, &config.etcd_path}) {
    if (*path) {
      make_relative(**path);
    }
  }
  if (config.tls) {
    make_relative(config.tls->authority);
    make_relative(config.tls->certificate);
    make_relative(config.tls->private_key);
  }
  return true;
}

void mark_paths_checked(const fs::path& directory) {
  if (!fs::exists(directory / kMarkerFileName)) {
    write_file_atomically(directory / kMarkerFileName, "", {.is_durable = true});
  }
}

void check_data_present(const fs::path& directory, const ClusterConfig& config) {
  const fs::path data_directory = directory / config.data_directory;
  const auto has_entry = [&](std::string_view name) { return fs::exists(data_directory / name); };
  const bool has_run = fs::exists(directory / kClientFileName) || fs::exists(directory / "logs");
  if (has_run && !has_entry(kNetworkFileName) && std::ranges::none_of(config.nodes, has_entry, &NodeConfig::name)) {
    throw InputError("the data_directory {} {}. Mount its disk, copy the cluster's data there, or correct {}",
                     data_directory.string(), fs::exists(data_directory) ? "has no data" : "does not exist",
                     (directory / kConfigFileName).string());
  }
}

}  // namespace gridse::node
