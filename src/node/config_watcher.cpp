#include "node/config_watcher.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/file_io.h"

namespace gridse::node {

// Compares contents, because a copy may preserve the modification time, and a change of the owner does not affect it.
std::optional<ClusterConfig> ConfigWatcher::reload_config() try {
  std::string text = read_file(path_);
  if (text == loaded_text_) {
    return std::nullopt;
  }
  ClusterConfig config = parse_config(path_, text);
  loaded_text_ = std::move(text);
  last_error_.clear();
  return config;
} catch (const std::exception& error) {
  loaded_text_.reset();
  if (std::exchange(last_error_, error.what()) != error.what()) {
    spdlog::error("keeping the current access tokens: {}", error.what());
  }
  return std::nullopt;
}

void ClientFileWriter::set_process_ids(const ProcessIds& process_ids) {
  process_ids_ = process_ids;
  save_file();
}

void ClientFileWriter::poll_token() {
  timer_.start(std::chrono::seconds(1), [this] { poll_token(); });
  if (const auto config = watcher_.reload_config(); config && config->token != config_.token) {
    config_.token = config->token;
    save_file();
  } else if (!is_saved_) {
    save_file();
  }
}

void ClientFileWriter::save_file() try {
  save_client_file(path_, config_, process_ids_);
  is_saved_ = true;
} catch (const std::system_error& error) {
  if (std::exchange(is_saved_, false)) {
    spdlog::error("{}; trying again every second", error.what());
  }
}

}  // namespace gridse::node
