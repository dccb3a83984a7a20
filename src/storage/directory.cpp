#include "storage/directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <system_error>

#include "common/input_error.h"

namespace gridse::storage {

int try_sync_path(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error_number = descriptor < 0 || ::fsync(descriptor) != 0 ? errno : 0;
  if (descriptor >= 0) {
    ::close(descriptor);
  }
  return error_number;
}

void check_data_format(const std::filesystem::path& node_directory) {
  if (!std::filesystem::exists(node_directory)) {
    return;
  }
  for (const auto& entry : std::filesystem::directory_iterator(node_directory)) {
    const std::string name = entry.path().filename();
    for (const std::string_view expected : {kBlobDirectoryName, kEtcdDirectoryName}) {
      if (name != expected && name.substr(0, name.find("-v")) == expected.substr(0, expected.find("-v"))) {
        throw InputError(
            "{} has an unsupported format version: this release reads only {}; run the release that wrote it, or "
            "create a cluster in another directory",
            entry.path().string(), expected);
      }
    }
  }
}

void sync_path(const std::filesystem::path& path) {
  const int error_number = try_sync_path(path);
  if (error_number != 0) {
    throw std::system_error(error_number, std::generic_category(), "cannot sync " + path.string());
  }
}

void sync_directory_tree(const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, fs::directory_options::skip_permission_denied, error), end;
       entry != end; entry.increment(error)) {
    if (entry->is_regular_file(error) || entry->is_directory(error)) {
      try_sync_path(entry->path());
    }
    if (entry->path().filename() == kBlobDirectoryName) {
      entry.disable_recursion_pending();
    }
  }
  for (fs::path ancestor; const fs::path& name : fs::canonical(directory, error)) {
    try_sync_path(ancestor /= name);
  }
}

void overwrite_file(const std::filesystem::path& path, std::string_view content) {
  std::fstream file(path, std::ios::in | std::ios::out);
  if (!file) {
    file.open(path, std::ios::out);
  }
  file << content;
}

void preallocate_file(const std::filesystem::path& path, std::size_t byte_count) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  const int error_number = descriptor < 0 ? errno : ::posix_fallocate(descriptor, 0, static_cast<off_t>(byte_count));
  if (descriptor >= 0) {
    ::close(descriptor);
  }
  if (error_number != 0) {
    throw std::system_error(error_number, std::generic_category(), "cannot preallocate " + path.string());
  }
}

void create_durable_directory(const std::filesystem::path& directory) {
  if (std::filesystem::is_directory(directory)) {
    return;
  }
  const std::filesystem::path parent = std::filesystem::absolute(directory).parent_path();
  create_durable_directory(parent);
  std::filesystem::create_directory(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  sync_path(parent);
}

}  // namespace gridse::storage
