#include "node/supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "common/input_error.h"

namespace gridse::node {
namespace {

using namespace std::chrono_literals;

constexpr net::Duration kMinRestartDelay = 100ms;
constexpr net::Duration kMaxRestartDelay = 2s;
constexpr net::Duration kStartupDuration = 10s;  // A node that has run this long has started successfully.
constexpr net::Duration kStopTimeout = 3s;
constexpr int kInputErrorExitCode = 2;

std::string read_last_line(const std::filesystem::path& path) {
  constexpr std::streamoff kTailBytes = 4096;
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kTailBytes));
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
}

}  // namespace

std::string get_executable_path() { return std::filesystem::read_symlink("/proc/self/exe"); }

Supervisor::Supervisor(net::EventLoop& loop, std::filesystem::path directory, const std::vector<NodeConfig>& nodes,
                       StartHandler on_start)
    : loop_(loop), directory_(std::move(directory)), on_start_(std::move(on_start)) {
  loop_.handle_termination_signals([&loop] { loop.stop(); });
  for (const NodeConfig& node : nodes) {
    start_child(children_.emplace_back(loop, node.name));
  }
  on_start_(process_ids_);
}

void Supervisor::stop_nodes() {
  is_stopping_ = true;
  for (Child& child : children_) {
    child.restart_timer.cancel();
    if (child.process) {
      child.process->send_signal(SIGTERM);
      child.process->send_signal(SIGCONT);
    }
  }
  net::Timer kill_timer(loop_);
  kill_timer.start(kStopTimeout, [this] {
    children_.clear();
    loop_.stop();
  });
  while (std::ranges::any_of(children_, [](const Child& child) { return child.process.has_value(); })) {
    loop_.run();
  }
}

void Supervisor::start_child(Child& child) {
  std::filesystem::create_directories(get_log_path(child).parent_path());
  const net::ChildProcessOptions options{
      .arguments = {executable_path_, "node", "--config", directory_ / kConfigFileName, "--name", child.name},
      .log_path = get_log_path(child),
      .new_process_group = true};
  child.process.emplace(loop_, options, [this, &child](net::ExitStatus status) { handle_exit(child, status); });
  child.start_time = std::chrono::steady_clock::now();
  ++child.start_count;
  process_ids_[child.name] = child.process->get_pid();
}

void Supervisor::handle_exit(Child& child, const net::ExitStatus& status) {
  child.process.reset();
  if (is_stopping_) {
    loop_.stop();
    return;
  }
  const std::string last_line = read_last_line(get_log_path(child));
  if (std::chrono::steady_clock::now() - child.start_time > kStartupDuration) {
    child.restart_delay = {};
  } else if (child.start_count == 1 && status.exit_code == kInputErrorExitCode) {
    throw InputError("{} cannot start: {}", child.name, last_line);
  }
  spdlog::warn("restarting {}, which ended with {}{}", child.name, net::format_exit_status(status),
               status.exit_code > 0 ? ": " + last_line : "");
  schedule_restart(child);
}

void Supervisor::schedule_restart(Child& child) {
  child.restart_delay = std::clamp(2 * child.restart_delay, kMinRestartDelay, kMaxRestartDelay);
  child.restart_timer.start(child.restart_delay, [this, &child] {
    try {
      start_child(child);
      on_start_(process_ids_);
    } catch (const std::system_error& error) {  // A full disk or process table must not end the other nodes.
      spdlog::error("while restarting {}: {}", child.name, error.what());
    }
    if (!child.process) {
      schedule_restart(child);
    }
  });
}

std::filesystem::path Supervisor::get_log_path(const Child& child) const {
  return directory_ / "logs" / (child.name + ".log");
}

}  // namespace gridse::node
