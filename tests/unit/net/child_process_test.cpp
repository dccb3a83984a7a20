#include "net/child_process.h"

#include <csignal>

#include "unit/net/loop_test_support.h"

namespace gridse::net {
namespace {

using ChildProcessTest = LoopTest;

TEST_F(ChildProcessTest, PassesEnvironmentAndReportsExitCode) {
  std::string status;
  const ChildProcess child(loop_,
                           {.arguments = {"sh", "-c", "echo $WORD; echo error >&2; exit 3"},
                            .environment = {{"WORD", "output"}},
                            .log_path = directory_ / "log"},
                           [&](ExitStatus exit_status) { status = format_exit_status(exit_status); });
  run_until([&] { return !status.empty(); });
  EXPECT_EQ(status, "exit code 3");
  EXPECT_EQ(read_file(directory_ / "log"), "output\nerror\n");
}

TEST_F(ChildProcessTest, LeadsProcessGroupAndReportsSignal) {
  std::string status;
  ChildProcess child(loop_, {.arguments = {"sleep", "60"}, .new_process_group = true},
                     [&](ExitStatus exit_status) { status = format_exit_status(exit_status); });
  EXPECT_EQ(getpgid(child.get_pid()), child.get_pid());
  child.send_signal(SIGTERM);
  run_until([&] { return !status.empty(); });
  EXPECT_EQ(status, "signal 15");
}

TEST_F(ChildProcessTest, DoesNotInheritListeningSocket) {
  auto listener = std::make_unique<Listener>(loop_, Address{kHost, 0}, std::nullopt, nullptr);
  const Address address{kHost, listener->get_port()};
  const ChildProcess child(loop_, {.arguments = {"sleep", "60"}}, nullptr);
  listener.reset();
  EXPECT_NO_THROW(check_address_available(address));
}

TEST_F(ChildProcessTest, ThrowsForMissingProgram) {
  EXPECT_THROW(ChildProcess(loop_, {.arguments = {directory_ / "missing"}}, nullptr), std::system_error);
}

}  // namespace
}  // namespace gridse::net
