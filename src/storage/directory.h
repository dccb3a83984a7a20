#pragma once

// Directory operations that survive a power loss. They throw std::system_error.

#include <filesystem>

namespace gridse::storage {

// Makes the content of a file, or the entries of a directory, durable.
void sync_path(const std::filesystem::path& path);

// Creates `directory` and its missing parents, accessible to their owner only.
void create_durable_directory(const std::filesystem::path& directory);

}  // namespace gridse::storage
