#pragma once

// Runs nodes as child processes, each the leader of its own process group, and restarts any that exits.
//
// A termination signal stops the loop. EventLoop::run throws InputError if a node rejects its configuration or data at
// its first start, which no restart would fix. The destructor kills the nodes that are still running.

#include <chrono>
#include <filesystem>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "net/child_process.h"
#include "node/config_file.h"

namespace gridse::node {

// Returns the path of the running gridse executable.
std::string get_executable_path();

class Supervisor {
 public:
  using StartHandler = std::function<void(const ProcessIds&)>;

  // Starts `nodes` with DIRECTORY/cluster.toml and appends their output to DIRECTORY/logs/NAME.log.
  // `on_start` is called once all have started and after each restart.
  Supervisor(net::EventLoop& loop, std::filesystem::path directory, const std::vector<NodeConfig>& nodes,
             StartHandler on_start);

  // Sends SIGTERM to every node and runs the loop until all have exited. Sends SIGKILL after a timeout.
  void stop_nodes();

 private:
  struct Child {
    Child(net::EventLoop& loop, std::string node_name) : name(std::move(node_name)), restart_timer(loop) {}

    std::string name;
    std::optional<net::ChildProcess> process;
    net::Timer restart_timer;
    net::Duration restart_delay{};
    std::chrono::steady_clock::time_point start_time;
    int start_count = 0;
  };

  void start_child(Child& child);
  void handle_exit(Child& child, const net::ExitStatus& status);
  void schedule_restart(Child& child);
  [[nodiscard]] std::filesystem::path get_log_path(const Child& child) const;

  net::EventLoop& loop_;
  std::filesystem::path directory_;
  StartHandler on_start_;
  std::string executable_path_ = get_executable_path();  // Read once: the file may be replaced for an upgrade.
  std::list<Child> children_;
  ProcessIds process_ids_;
  bool is_stopping_ = false;
};

}  // namespace gridse::node
