#pragma once

// Follows changes of cluster.toml while the cluster runs. Only the access tokens are applied without a restart.

#include "net/event_loop.h"
#include "node/config_file.h"

namespace gridse::node {

class ConfigWatcher {
 public:
  explicit ConfigWatcher(std::filesystem::path path) : path_(std::move(path)) {}

  // Returns the configuration on the first call, and then if the file's contents have changed. An unreadable or
  // invalid file is logged once, and read again by each call.
  std::optional<ClusterConfig> reload_config();
  [[nodiscard]] bool has_error() const { return !last_error_.empty(); }

 private:
  std::filesystem::path path_;
  std::optional<std::string> loaded_text_;
  std::string last_error_;
};

// Keeps a supervisor's cluster.json up to date with the process IDs and the configured token.
class ClientFileWriter {
 public:
  ClientFileWriter(net::EventLoop& loop, std::filesystem::path path, const ClusterConfig& config)
      : path_(std::move(path)), config_(config), watcher_(config.path), timer_(loop) {
    poll_token();
  }

  void set_process_ids(const ProcessIds& process_ids);

 private:
  void poll_token();
  // The nodes do not need the file, so a full disk must not end them.
  void save_file();

  std::filesystem::path path_;
  ClusterConfig config_;
  ProcessIds process_ids_;
  bool is_saved_ = true;
  ConfigWatcher watcher_;
  net::Timer timer_;
};

}  // namespace gridse::node
