#include "node/local_paths.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "common/file_io.h"
#include "common/input_error.h"
#include "common/shell_word.h"
#include "node/config_file.h"
#include "storage/directory.h"

namespace gridse::node {
namespace {

namespace fs = std::filesystem;

// A rename keeps the result, and a copy has another.
std::string get_directory_id(const fs::path& directory) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot stat " + directory.string());
  }
  return fmt::format("device {} inode {}", status.st_dev, status.st_ino);
}

// Returns the innermost cluster directory that contains `path`, or an empty path.
fs::path find_containing_directory(const fs::path& path) {
  for (fs::path parent = fs::canonical(path); parent.has_relative_path(); parent = parent.parent_path()) {
    if (fs::exists(parent / kConfigFileName)) return parent;
  }
  return {};
}

bool is_same_directory(const fs::path& first, const fs::path& second) {
  std::error_code error;
  return fs::equivalent(first, second, error);
}

// Returns an empty string if the file is absent or corrupt.
std::string read_owner_record(const fs::path& data_directory) {
  const std::string record =
      fs::exists(data_directory / kOwnerFileName) ? read_file(data_directory / kOwnerFileName) : "";
  return fs::path(boost::algorithm::trim_copy(record)).is_absolute() ? record : "";
}

// Returns the owner of `data_directory`, unless it has none or that is `directory`.
std::optional<fs::path> find_other_owner(const fs::path& directory, const fs::path& data_directory) {
  const std::string record = read_owner_record(data_directory);
  if (record.empty()) {
    const fs::path owner = find_containing_directory(data_directory);
    return owner.empty() || is_same_directory(owner, directory) ? std::nullopt : std::optional(owner);
  }
  std::istringstream lines(record);
  for (std::string line; std::getline(lines, line);) {
    boost::algorithm::trim(line);
    if (is_same_directory(line, directory) || line == get_directory_id(directory)) return std::nullopt;
  }
  return record.substr(0, record.find('\n'));
}

// Every start of every release writes its process IDs to the client file. If the files are equal, one directory is a
// copy of the other and neither has started since. Returns the data directory of the last start in that case.
std::optional<fs::path> find_data_of_shared_start(const fs::path& first, const fs::path& second) {
  if (!fs::exists(first / kClientFileName) || !fs::exists(second / kClientFileName) ||
      read_file(first / kClientFileName) != read_file(second / kClientFileName)) {
    return std::nullopt;
  }
  return load_used_data_directory(first / kClientFileName);
}

bool is_exact_copy(const fs::path& directory, const fs::path& original, const ClusterConfig& config) {
  return find_data_of_shared_start(directory, original) == config.data_directory &&
         !fs::exists(config.data_directory / kOwnerFileName) &&
         fs::exists(directory / config.data_directory.filename()) && fs::exists(original / kConfigFileName) &&
         load_site_config(original).data_directory == config.data_directory;
}

void remove_path_prefix(const fs::path& prefix, ClusterConfig& config) {
  const auto make_relative = [&prefix](fs::path& path) {
    if (const fs::path relative = path.lexically_relative(prefix); !relative.empty() && *relative.begin() != "..") {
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
}

// Is empty unless `directory` has data that its configuration does not name.
std::string describe_own_data(const fs::path& directory, const ClusterConfig& config) {
  const fs::path own_data = directory / ClusterConfig().data_directory;
  if (!fs::exists(own_data) || is_same_directory(own_data, directory / config.data_directory)) return "";
  return fmt::format(
      " To use {} instead, which lacks whatever was written to {} after they were copied, set data_directory = 'data' "
      "in {} and delete the prefix {}/ from its other paths.",
      own_data.string(), config.data_directory.string(), (directory / kConfigFileName).string(),
      config.data_directory.parent_path().string());
}

// All nodes share the data directory, so without it they would start a new, empty log.
void check_data_present(const fs::path& directory, const ClusterConfig& config) {
  const fs::path data_directory = directory / config.data_directory;
  const auto has_entry = [&](std::string_view name) { return fs::exists(data_directory / name); };
  const bool has_run = fs::exists(directory / kClientFileName) || fs::exists(directory / "logs");
  if (has_run && !has_entry(kNetworkFileName) && std::ranges::none_of(config.nodes, has_entry, &NodeConfig::name)) {
    throw InputError("the data_directory {} {}. Mount its disk, copy the cluster's data there, or correct {}.{}",
                     data_directory.string(), fs::exists(data_directory) ? "has no data" : "does not exist",
                     (directory / kConfigFileName).string(), describe_own_data(directory, config));
  }
}

// Returns the data directory, and the links among the directories of its nodes, their blobs and their logs.
std::vector<fs::path> list_data_locations(const fs::path& directory, const ClusterConfig& config) {
  std::vector<fs::path> paths{directory / config.data_directory};
  for (const NodeConfig& node : config.nodes) {
    const fs::path node_directory = paths.front() / node.name;
    for (const fs::path& path :
         {node_directory, node_directory / storage::kBlobDirectoryName, node_directory / storage::kEtcdDirectoryName}) {
      if (fs::is_symlink(path) && fs::exists(path)) paths.push_back(path);
    }
  }
  return paths;
}

// Returns why `directory` may not run on `data_directory`, if so.
std::optional<std::string> find_ownership_violation(const fs::path& directory, const fs::path& data_directory) {
  if (!fs::exists(data_directory)) return std::nullopt;
  if (const std::optional<fs::path> owner = find_other_owner(directory, data_directory)) {
    // A copy of `directory` that has never started owns nothing yet: the operator has moved the data with it.
    if (const auto used_data = find_data_of_shared_start(directory, *owner);
        used_data && is_same_directory(used_data->parent_path(), directory) &&
        !fs::exists(data_directory / kOwnerFileName)) {
      return std::nullopt;
    }
    return fmt::format("the data in {} belongs to {}, of which {} may be a copy.", data_directory.string(),
                       owner->string(), fs::canonical(directory).string());
  }
  const bool is_empty = std::ranges::all_of(fs::directory_iterator(data_directory),
                                            [](const fs::path& entry) { return entry.filename() == "lost+found"; });
  if (is_empty || !read_owner_record(data_directory).empty() || !find_containing_directory(data_directory).empty()) {
    return std::nullopt;
  }
  return fmt::format("the data in {} is outside {} and has no owner, so it may belong to another directory.",
                     data_directory.string(), fs::canonical(directory).string());
}

void check_data_owners(const fs::path& directory, const ClusterConfig& config, const std::vector<fs::path>& locations) {
  std::optional<std::string> first_violation;
  std::string command = "gridse adopt --data-dir " + quote_shell_word(fs::canonical(directory));
  for (const fs::path& location : locations) {
    if (const std::optional<std::string> violation = find_ownership_violation(directory, location)) {
      first_violation = first_violation.value_or(*violation);
      command += " " + quote_shell_word(fs::canonical(location));
    }
  }
  if (first_violation) {
    throw InputError("{}{} To run on that data and exclude any other directory from it, run: {}", *first_violation,
                     describe_own_data(directory, config), command);
  }
}

}  // namespace

bool select_data_directory(const fs::path& directory, ClusterConfig& config) {
  const fs::path prefix = config.data_directory.parent_path();
  const bool should_remove_prefix =
      prefix.is_absolute() && (is_same_directory(prefix, directory) || is_exact_copy(directory, prefix, config));
  if (should_remove_prefix) {
    spdlog::warn("using {} instead of the data_directory {}, which an earlier release has made absolute",
                 (directory / config.data_directory.filename()).string(), config.data_directory.string());
    remove_path_prefix(prefix, config);
  }
  check_data_present(directory, config);
  check_data_owners(directory, config, list_data_locations(directory, config));
  return should_remove_prefix;
}

void check_new_data_directory(const fs::path& directory, const ClusterConfig& config) {
  // Any other data is inside `directory`, which find_containing_directory does not recognize yet.
  std::vector<fs::path> locations = list_data_locations(directory, config);
  std::erase_if(locations,
                [](const fs::path& path) { return !fs::is_symlink(path) && !fs::exists(path / kOwnerFileName); });
  check_data_owners(directory, config, locations);
}

void adopt_data(const fs::path& directory, const fs::path& data_directory) {
  const std::string record = fmt::format("{}\n{}\n", fs::canonical(directory).string(), get_directory_id(directory));
  if (read_owner_record(data_directory) != record) {
    write_file_atomically(data_directory / kOwnerFileName, record, {.is_durable = true});
  }
}

void record_data_owner(const fs::path& directory, const ClusterConfig& config) {
  for (const fs::path& data_directory : list_data_locations(directory, config)) {
    try {
      fs::create_directories(data_directory);
      if (is_same_directory(find_containing_directory(data_directory), directory)) {
        fs::remove(data_directory / kOwnerFileName);
      } else {
        adopt_data(directory, data_directory);
      }
    } catch (const std::system_error& error) {  // A cluster with a full or read-only disk still serves reads.
      spdlog::warn("{}", error.what());
    }
  }
}

}  // namespace gridse::node
