#pragma once

// Data belongs to one directory of `gridse up`, and no other directory runs on it. The owner is the directory that the
// data's file `owner` names, or else the one that contains the data. Any other data is refused until the operator
// adopts it. See journal/data-directory-ownership.md.

#include <filesystem>

#include "node/config.h"

namespace gridse::node {

// Exists only in data outside its owner. Each line identifies the owner, by its path or by its inode.
inline constexpr std::string_view kOwnerFileName = "owner";

// Throws InputError, with the remedies, if `config.data_directory` is absent or does not belong to `directory`.
// `config` is the result of load_site_config(directory). Releases up to 0.2.0 made its paths absolute. They become
// relative again in that directory and in an exact copy of it; the result is whether they did. Changes no file.
bool select_data_directory(const std::filesystem::path& directory, ClusterConfig& config);

// Throws InputError if the `config.data_directory` of a new cluster in `directory` leads to the data of another.
void check_new_data_directory(const std::filesystem::path& directory, const ClusterConfig& config);

// Makes `directory` the owner of `data_directory`, whoever has owned it.
void adopt_data(const std::filesystem::path& directory, const std::filesystem::path& data_directory);

// Makes `directory` the owner of `config.data_directory`, which select_data_directory has accepted.
void record_data_owner(const std::filesystem::path& directory, const ClusterConfig& config);

}  // namespace gridse::node
