#include "common/file_io.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>
#include <system_error>
#include <tuple>

#include "common/input_error.h"

namespace gridse {
namespace {

template <typename Result>
Result check_system_call(Result result) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category());
  }
  return result;
}

class OpenFile {
 public:
  OpenFile(const std::filesystem::path& path, int flags, mode_t mode = 0)
      : descriptor_(check_system_call(::open(path.c_str(), flags | O_CLOEXEC, mode))) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() { ::close(descriptor_); }

  // Reads until end of file, since a pipe has no size.
  [[nodiscard]] std::string read_all() const {
    constexpr std::size_t kSpareCapacity = 4096;
    struct stat status{};
    check_system_call(::fstat(descriptor_, &status));
    std::string contents(static_cast<std::size_t>(status.st_size) + kSpareCapacity, '\0');
    std::size_t size = 0;
    while (const auto count =
               check_system_call(TEMP_FAILURE_RETRY(::read(descriptor_, &contents[size], contents.size() - size)))) {
      size += static_cast<std::size_t>(count);
      if (size == contents.size()) {
        contents.resize(2 * size);
      }
    }
    contents.resize(size);
    return contents;
  }

  void write_all(std::string_view contents) const {
    while (!contents.empty()) {
      const auto count = check_system_call(TEMP_FAILURE_RETRY(::write(descriptor_, contents.data(), contents.size())));
      contents.remove_prefix(static_cast<std::size_t>(count));
    }
  }

  void write_chunks(const ByteSource& source) const {
    source([this](std::string_view chunk) { write_all(chunk); });
  }

  // Without it, a private file that root replaces would be unreadable for the service that owns the directory.
  void copy_owner(const std::filesystem::path& path) const {
    struct stat file{};
    struct stat directory{};
    if (::stat(path.c_str(), &file) == 0 && ::stat(path.parent_path().c_str(), &directory) == 0 &&
        file.st_uid == directory.st_uid && file.st_uid != ::geteuid()) {
      std::ignore = ::fchown(descriptor_, file.st_uid, file.st_gid);  // Only root may.
    }
  }

  void sync() const { check_system_call(::fsync(descriptor_)); }

 private:
  int descriptor_;
};

void replace_file(const std::filesystem::path& path, const ByteSource& source, WriteOptions options) {
  const std::string temporary_path = fmt::format("{}.{:08x}.tmp", path.string(), std::random_device()());
  const OpenFile file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, options.is_private ? 0600 : 0666);
  try {
    if (options.is_private) {
      file.copy_owner(path);
    }
    file.write_chunks(source);
    if (options.is_durable) {
      file.sync();
    }
    std::filesystem::rename(temporary_path, path);
  } catch (...) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  if (options.is_durable) {
    OpenFile(path.parent_path(), O_RDONLY | O_DIRECTORY).sync();
  }
}

}  // namespace

bool is_open_descriptor(const std::filesystem::path& path) {
  const auto is_in_descriptor_directory = [](const std::filesystem::path& entry) {
    std::error_code ignored_error;
    return std::filesystem::equivalent(entry.parent_path(), "/dev/fd", ignored_error);
  };
  return std::filesystem::is_symlink(path) &&
         (is_in_descriptor_directory(path) || is_in_descriptor_directory(std::filesystem::read_symlink(path)));
}

std::string read_file(const std::filesystem::path& path) {
  try {
    return OpenFile(path, O_RDONLY).read_all();
  } catch (const std::system_error& error) {
    throw InputError("cannot read {}: {}", path.string(), error.code().message());
  }
}

void write_file_atomically(const std::filesystem::path& path, std::string_view contents, WriteOptions options) {
  write_file_atomically(path, [&](const ByteSink& sink) { sink(contents); }, options);
}

void write_file_atomically(const std::filesystem::path& path, const ByteSource& source, WriteOptions options) {
  try {
    // A rename would replace a device or a pipe with a regular file, and erase a file that the shell appends to.
    if (std::filesystem::is_other(path) || is_open_descriptor(path)) {
      OpenFile(path, O_WRONLY | O_APPEND).write_chunks(source);
    } else {
      replace_file(std::filesystem::weakly_canonical(std::filesystem::absolute(path)), source, options);
    }
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot write " + path.string());
  }
}

}  // namespace gridse
