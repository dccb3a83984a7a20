#pragma once

// A child process whose exit is reported on the event loop.
//
// The child never outlives its parent: the kernel sends it SIGKILL when the thread that started it ends, even by
// SIGKILL. It inherits no file descriptor except standard output, standard error and `inherited_descriptors`.

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/event_loop.h"

namespace gridse::net {

struct ChildProcessOptions {
  std::vector<std::string> arguments;              // The first is the program, searched in PATH. No shell is involved.
  std::map<std::string, std::string> environment;  // Overrides the parent's variables.
  std::optional<std::filesystem::path> log_path;   // Standard output and error are appended to it; else inherited.
  bool new_process_group = false;                  // The child leads a group, and signals go to the whole group.
  bool inherits_environment = true;                // If false, the child has only the variables in `environment`.
  std::set<int> inherited_descriptors;
  std::chrono::nanoseconds timer_slack{0};  // How late the kernel may end the child's sleeps. 0 keeps the default.
};

// The kernel forgets a child's SIGKILL when it executes a file with capabilities. Such a child calls this to restore
// it.
void restore_parent_death_signal();

struct ExitStatus {
  std::optional<int> exit_code;  // Exactly one of the two is set.
  std::optional<int> signal_number;
};

// Returns, for example, "exit code 1" or "signal 9".
std::string format_exit_status(const ExitStatus& status);

class ChildProcess {
 public:
  // Throws std::system_error if the program cannot be executed. `on_exit` may destroy this object.
  ChildProcess(EventLoop& loop, const ChildProcessOptions& options, std::function<void(ExitStatus)> on_exit);
  // Sends SIGKILL to a running child and waits for it.
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  [[nodiscard]] int get_pid() const;
  // Has no effect after the child has exited.
  void send_signal(int signal_number);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace gridse::net
