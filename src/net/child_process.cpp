#include "net/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <system_error>

namespace gridse::net {
namespace {

constexpr const char* kParentVariable = "GRIDSE_PARENT_PID";

std::vector<std::string> merge_environment(const ChildProcessOptions& options) {
  std::map<std::string, std::string> variables = options.environment;
  if (options.inherits_environment) {
    variables[kParentVariable] = std::to_string(getpid());
  }
  for (char** entry = environ; options.inherits_environment && *entry != nullptr; ++entry) {
    const std::string_view assignment = *entry;
    const std::size_t separator_index = assignment.find('=');
    variables.emplace(assignment.substr(0, separator_index), assignment.substr(separator_index + 1));
  }
  std::vector<std::string> assignments;
  assignments.reserve(variables.size());
  for (const auto& [name, value] : variables) {
    assignments.push_back(fmt::format("{}={}", name, value));
  }
  return assignments;
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1, nullptr);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// Runs between fork and exec, so it calls only async-signal-safe functions. Returns false with errno set on failure.
bool prepare_child(const ChildProcessOptions& options, pid_t parent_pid) {
  // The parent may have died before the death signal was set.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_pid) {
    return false;
  }
  prctl(PR_SET_TIMERSLACK, options.timer_slack.count());
  if (options.new_process_group && setpgid(0, 0) != 0) {
    return false;
  }
  if (options.log_path) {
    const int log_descriptor = open(options.log_path->c_str(), O_WRONLY | O_CREAT | O_APPEND, 0640);
    if (log_descriptor < 0 || dup2(log_descriptor, STDOUT_FILENO) < 0 || dup2(log_descriptor, STDERR_FILENO) < 0) {
      return false;
    }
  }
  for (const int signal_number : {SIGINT, SIGTERM, SIGCHLD}) {
    std::ignore = std::signal(signal_number, SIG_DFL);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  const int null_descriptor = open("/dev/null", O_RDONLY);
  return null_descriptor >= 0 && dup2(null_descriptor, STDIN_FILENO) >= 0;
}

// Leaves only the standard descriptors, `inherited_descriptors` and `last_descriptor`, which is above those, open.
void close_other_descriptors(const std::set<int>& inherited_descriptors, int last_descriptor) {
  for (int descriptor = STDERR_FILENO + 1; descriptor < last_descriptor; ++descriptor) {
    if (inherited_descriptors.contains(descriptor)) {
      fcntl(descriptor, F_SETFD, 0);
    } else {
      close(descriptor);
    }
  }
  closefrom(last_descriptor + 1);
}

// Blocks signals around the call, so that the parent's handlers never run in the child.
pid_t fork_with_signals_blocked() {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const pid_t pid = fork();
  if (pid != 0) {
    pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  }
  return pid;
}

// posix_spawn cannot set the parent-death signal. The child reports errno through a pipe that a successful exec closes.
pid_t spawn_process(const ChildProcessOptions& options) {
  std::vector<std::string> arguments = options.arguments;
  std::vector<std::string> environment = merge_environment(options);
  const std::vector<char*> argument_pointers = make_pointer_array(arguments);
  const std::vector<char*> environment_pointers = make_pointer_array(environment);
  const std::string error_context = fmt::format("cannot execute \"{}\"", arguments.at(0));
  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), error_context);
  }

  const pid_t parent_pid = getpid();
  const pid_t pid = fork_with_signals_blocked();
  if (pid == 0) {
    const std::set<int>& inherited = options.inherited_descriptors;
    const int error_descriptor = 1 + (inherited.empty() ? STDERR_FILENO : *inherited.rbegin());
    dup3(error_pipe[1], error_descriptor, O_CLOEXEC);
    if (prepare_child(options, parent_pid)) {
      close_other_descriptors(inherited, error_descriptor);
      execvpe(argument_pointers[0], argument_pointers.data(), environment_pointers.data());
    }
    std::ignore = write(error_descriptor, &errno, sizeof(errno));
    _exit(EXIT_FAILURE);
  }

  int error_number = pid < 0 ? errno : 0;
  close(error_pipe[1]);
  if (TEMP_FAILURE_RETRY(read(error_pipe[0], &error_number, sizeof(error_number))) > 0) {
    TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  }
  close(error_pipe[0]);
  if (error_number != 0) {
    throw std::system_error(error_number, std::generic_category(), error_context);
  }
  return pid;
}

}  // namespace

void restore_parent_death_signal() {
  const char* parent_pid = std::getenv(kParentVariable);  // NOLINT(concurrency-mt-unsafe): no thread runs yet.
  if (parent_pid != nullptr && parent_pid == std::to_string(getppid())) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
  }
}

std::string format_exit_status(const ExitStatus& status) {
  return status.signal_number ? fmt::format("signal {}", *status.signal_number)
                              : fmt::format("exit code {}", status.exit_code.value_or(0));
}

struct ChildProcess::State : std::enable_shared_from_this<State> {
  boost::asio::signal_set child_signal;
  std::function<void(ExitStatus)> on_exit;
  pid_t pid = 0;
  bool leads_group = false;
  bool is_reaped = false;

  explicit State(EventLoop& loop) : child_signal(loop.get_context(), SIGCHLD) {}

  void wait_for_exit() {
    child_signal.async_wait([weak_state = weak_from_this()](boost::system::error_code /*error*/, int /*signal*/) {
      if (const auto state = weak_state.lock()) {
        state->check_exit();
      }
    });
  }

  void check_exit() {
    siginfo_t info{};
    waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT);
    if (info.si_pid == 0) {
      wait_for_exit();
      return;
    }
    kill_and_reap();
    on_exit(info.si_code == CLD_EXITED ? ExitStatus{.exit_code = info.si_status}
                                       : ExitStatus{.signal_number = info.si_status});
  }

  void send_signal(int signal_number) const {
    if (!is_reaped) {  // Until then the kernel cannot reuse the ID.
      kill(leads_group ? -pid : pid, signal_number);
    }
  }

  // Also ends the other members of the child's group.
  void kill_and_reap() {
    send_signal(SIGKILL);
    if (!std::exchange(is_reaped, true)) {
      TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
    }
  }
};

ChildProcess::ChildProcess(EventLoop& loop, const ChildProcessOptions& options, std::function<void(ExitStatus)> on_exit)
    : state_(std::make_shared<State>(loop)) {
  state_->on_exit = std::move(on_exit);
  state_->leads_group = options.new_process_group;
  state_->pid = spawn_process(options);
  state_->wait_for_exit();
}

ChildProcess::~ChildProcess() { state_->kill_and_reap(); }

int ChildProcess::get_pid() const { return state_->pid; }

void ChildProcess::send_signal(int signal_number) { state_->send_signal(signal_number); }

}  // namespace gridse::net
