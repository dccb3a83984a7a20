#pragma once

// The single-threaded event loop that every other class of gridse::net runs on.
//
// Unless a function is documented as thread-safe, call it on the loop's thread, or while the loop is not running.
// Callbacks run on the loop's thread, never inside the call that registered them, and never after their owner
// (Timer, HttpServer, HttpClient, Transport, ChildProcess) is destroyed. The loop must outlive those owners.

#include <chrono>
#include <functional>
#include <memory>

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace gridse::net {

using Duration = std::chrono::steady_clock::duration;

class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Runs callbacks until stop() is called; may be called again afterwards. A callback's exception propagates.
  void run();
  // Thread-safe.
  void stop();
  // Thread-safe. Callbacks posted by one thread run in order.
  void post(std::function<void()> callback);
  // Cannot be cancelled; see Timer.
  void post_after(Duration delay, std::function<void()> callback);
  // Calls `callback` on each SIGINT, SIGTERM or SIGHUP, instead of terminating the process.
  void handle_termination_signals(std::function<void()> callback);

  boost::asio::io_context& get_context();
  // Returns the context of an I/O thread, which starts at the first call. It runs socket operations, and no callback.
  boost::asio::io_context& get_io_thread_context(std::size_t thread_index);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// A one-shot timer on the monotonic clock. The destructor cancels it.
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  ~Timer();
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // Replaces the pending callback, if there is one.
  void start(Duration delay, std::function<void()> callback);
  void cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace gridse::net
