#pragma once

// The format version of a node's data, and directory operations that survive a power loss. They throw
// std::system_error.

#include <filesystem>
#include <string_view>

namespace gridse::storage {

// The version covers the files and the records in them. It is part of a directory name, where corruption of a file
// cannot alter it.
inline constexpr const char* kBlobDirectoryName = "blobs-v3";
inline constexpr const char* kEtcdDirectoryName = "etcd-v2";

// Throws InputError if `node_directory` holds blobs or an etcd log of another format version. It need not exist.
void check_data_format(const std::filesystem::path& node_directory);

// Makes the content of a file, or the entries of a directory, durable.
void sync_path(const std::filesystem::path& path);
// Returns errno, or 0, instead of throwing.
int try_sync_path(const std::filesystem::path& path);

// Syncs `directory`, its parents and everything below it, except the segments, which a store syncs when it checks them.
// Unlike syncfs, it does not flush other programs' files. It skips a file that it cannot sync, and does not throw.
void sync_directory_tree(const std::filesystem::path& directory);

// Writes `content` at the start of the file, which it creates if necessary. Does not truncate, sync or throw.
void overwrite_file(const std::filesystem::path& path, std::string_view content);

// Extends the file with allocated zeros to at least `byte_count` bytes.
void preallocate_file(const std::filesystem::path& path, std::size_t byte_count);

// Creates `directory` and its missing parents, accessible to their owner only.
void create_durable_directory(const std::filesystem::path& directory);

}  // namespace gridse::storage
