#pragma once

// Releases up to 0.2.0 could write the absolute paths of a directory of `gridse up` into its cluster.toml. A copy of
// that directory then used the original's data.

#include <filesystem>

#include "node/config.h"

namespace gridse::node {

// Makes such paths relative, and returns whether it did. `config` is the result of load_site_config(directory). Throws
// InputError if `directory` is a copy that has already run on the original's data, which is then newer than its own,
// or if the original's data is absent.
bool restore_relative_paths(const std::filesystem::path& directory, ClusterConfig& config);

// Makes restore_relative_paths keep all paths of `directory` and of its later copies.
void mark_paths_checked(const std::filesystem::path& directory);

// Throws InputError if the cluster has run, but `config.data_directory` has none of its files. All nodes share that
// directory, so they would start a new, empty log.
void check_data_present(const std::filesystem::path& directory, const ClusterConfig& config);

}  // namespace gridse::node
