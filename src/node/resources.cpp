#include "node/resources.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <chrono>
#include <functional>
#include <thread>

#include "common/error_context.h"
#include "storage/directory.h"

namespace gridse::node {
namespace {

constexpr auto kReleaseTimeout = std::chrono::seconds(1);
constexpr auto kRetryDelay = std::chrono::milliseconds(10);

void retry_on_input_error(const std::function<void()>& function) {
  const auto deadline = std::chrono::steady_clock::now() + kReleaseTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    try {
      function();
      return;
    } catch (const InputError&) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
  function();
}

int open_directory(const std::filesystem::path& directory) {
  storage::create_durable_directory(directory);
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) {
    throw InputError("cannot open directory {}: {}", directory.string(), std::generic_category().message(errno));
  }
  return descriptor;
}

}  // namespace

DirectoryLock::DirectoryLock(const std::filesystem::path& directory) : descriptor_(open_directory(directory)) {
  try {
    retry_on_input_error([&] {
      if (flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
        throw InputError("directory {} is in use by another gridse process", directory.string());
      }
    });
  } catch (...) {
    close(descriptor_);
    throw;
  }
}

DirectoryLock::~DirectoryLock() { close(descriptor_); }

void check_ports_available(const std::vector<NodeConfig>& nodes) {
  for (const NodeConfig& node : nodes) {
    for (const net::Address& address : node.get_addresses()) {
      call_with_error_context(node.name, [&] { retry_on_input_error([&] { net::check_address_available(address); }); });
    }
  }
}

void check_data_formats(const std::filesystem::path& data_directory, const std::vector<NodeConfig>& nodes) {
  for (const NodeConfig& node : nodes) {
    storage::check_data_format(data_directory / node.name);
  }
}

}  // namespace gridse::node
