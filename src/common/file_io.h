#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

namespace gridse {

// Throws an InputError that names `path` if the file cannot be read.
std::string read_file(const std::filesystem::path& path);

struct WriteOptions {
  // Mode 0600 instead of 0666 less the umask.
  bool is_private = false;
  // Syncs the file and its directory, so that the new contents survive a power loss.
  bool is_durable = false;
};

// Replaces `path` by renaming a temporary file, so that a reader sees the old or the new contents, never a part.
// Throws std::system_error.
void write_file_atomically(const std::filesystem::path& path, std::string_view contents, WriteOptions options = {});

// True for /dev/fd/N, and for a link to it such as /dev/stdout.
bool is_open_descriptor(const std::filesystem::path& path);

using ByteSink = std::function<void(std::string_view)>;
using ByteSource = std::function<void(const ByteSink&)>;

// The same for contents that `source` passes to the sink in chunks. If `source` throws, `path` is unchanged.
void write_file_atomically(const std::filesystem::path& path, const ByteSource& source, WriteOptions options = {});

}  // namespace gridse
