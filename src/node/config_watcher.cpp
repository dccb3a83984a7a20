#include "node/config_watcher.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace gridse::node {

std::optional<ClusterConfig> ConfigWatcher::reload_config() try {
  std::error_code ignored;  // load_config reports an unreadable file.
  const auto modification_time = std::filesystem::last_write_time(path_, ignored);
  if (std::exchange(modification_time_, modification_time) == modification_time) {
    return std::nullopt;
  }
  return load_config(path_);
} catch (const std::exception& error) {
  spdlog::error("keeping the current access tokens: {}", error.what());
  return std::nullopt;
}

void ClientFileWriter::set_process_ids(const ProcessIds& process_ids) {
  process_ids_ = process_ids;
  save_client_file(path_, config_, process_ids_);
}

void ClientFileWriter::poll_token() try {
  timer_.start(std::chrono::seconds(1), [this] { poll_token(); });
  if (const auto config = watcher_.reload_config(); config && config->token != config_.token) {
    config_.token = config->token;
    save_client_file(path_, config_, process_ids_);
  }
} catch (const std::system_error& error) {
  spdlog::error("cannot write the new token: {}", error.what());
}

}  // namespace gridse::node
