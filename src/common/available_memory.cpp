#include "common/available_memory.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <optional>
#include <string>

namespace gridse {
namespace {

namespace fs = std::filesystem;

// Reads a file with lines of the form "KEY NUMBER ...".
std::optional<std::uint64_t> read_entry(const fs::path& path, std::string_view expected_key) {
  std::ifstream file(path);
  std::string key;
  for (std::uint64_t value = 0; file >> key >> value; file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (key == expected_key) {
      return value;
    }
  }
  return std::nullopt;
}

fs::path find_control_group() {
  constexpr std::string_view kPrefix = "0::";
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kPrefix)) {
      return line.substr(kPrefix.size());
    }
  }
  return "/";
}

}  // namespace

std::uint64_t read_available_memory() {
  const std::optional<std::uint64_t> available_kib = read_entry("/proc/meminfo", "MemAvailable:");
  std::uint64_t available_bytes = available_kib ? *available_kib << 10 : std::numeric_limits<std::uint64_t>::max();
  for (fs::path group = find_control_group();; group = group.parent_path()) {
    const fs::path directory = "/sys/fs/cgroup" / group.relative_path();
    // Without a limit, the file has the word "max". The page cache is reclaimable, so only anonymous memory counts.
    std::ifstream limit_file(directory / "memory.max");
    if (std::uint64_t limit = 0; limit_file >> limit) {
      const std::uint64_t used_bytes = read_entry(directory / "memory.stat", "anon").value_or(0);
      available_bytes = std::min(available_bytes, limit - std::min(limit, used_bytes));
    }
    if (!group.has_relative_path()) {
      return available_bytes;
    }
  }
}

}  // namespace gridse
