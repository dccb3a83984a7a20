#pragma once

// Claims on directories and ports. Each one waits for up to a second, because processes that were killed a moment ago
// may still hold them, and then throws InputError.

#include <filesystem>
#include <vector>

#include "node/config.h"

namespace gridse::node {

// Keeps other gridse processes out of a directory, which it creates if necessary, until it or the process ends.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::filesystem::path& directory);
  ~DirectoryLock();
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;

 private:
  int descriptor_;
};

void check_ports_available(const std::vector<NodeConfig>& nodes);

// Throws InputError, without waiting, if one of `nodes` has data of another format version in `data_directory`.
void check_data_formats(const std::filesystem::path& data_directory, const std::vector<NodeConfig>& nodes);

}  // namespace gridse::node
