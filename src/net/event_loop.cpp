#include "net/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <map>
#include <thread>
#include <utility>
#include <vector>

namespace gridse::net {

namespace asio = boost::asio;
using boost::system::error_code;

struct EventLoop::State {
  // They outlive `context`, whose pending completions own their sockets.
  std::map<std::size_t, asio::io_context> io_thread_contexts;
  asio::io_context context;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard = asio::make_work_guard(context);
  asio::signal_set signals{context};
  // Each ends when its guard is destroyed and the operations on its closed sockets have completed.
  std::vector<std::jthread> io_threads;
  std::vector<decltype(work_guard)> io_thread_guards;

  void wait_for_signal(std::function<void()> callback) {
    signals.async_wait([this, callback = std::move(callback)](error_code error, int /*signal_number*/) {
      if (!error) {
        wait_for_signal(callback);
        callback();
      }
    });
  }
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  state_->context.run();
  state_->context.restart();
}

void EventLoop::stop() { state_->context.stop(); }

void EventLoop::post(std::function<void()> callback) { asio::post(state_->context, std::move(callback)); }

void EventLoop::post_after(Duration delay, std::function<void()> callback) {
  auto timer = std::make_shared<asio::steady_timer>(state_->context, delay);
  timer->async_wait([timer, callback = std::move(callback)](error_code /*error*/) { callback(); });
}

void EventLoop::handle_termination_signals(std::function<void()> callback) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    const bool is_disabled_by_nohup = signal_number == SIGHUP && action.sa_handler == SIG_IGN;
    if (!is_disabled_by_nohup) {
      state_->signals.add(signal_number);
    }
  }
  state_->wait_for_signal(std::move(callback));
}

asio::io_context& EventLoop::get_context() { return state_->context; }

asio::io_context& EventLoop::get_io_thread_context(std::size_t thread_index) {
  const auto [entry, is_new] = state_->io_thread_contexts.try_emplace(thread_index, /*concurrency_hint=*/1);
  asio::io_context& context = entry->second;
  if (is_new) {
    state_->io_thread_guards.push_back(asio::make_work_guard(context));
    state_->io_threads.emplace_back([&context] { context.run(); });
  }
  return context;
}

struct Timer::State {
  asio::steady_timer timer;
  // Asio cannot cancel a wait that has already expired, so the wait holds only a weak reference to the callback.
  std::shared_ptr<std::function<void()>> callback;
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(State{asio::steady_timer(loop.get_context())})) {}

Timer::~Timer() = default;

void Timer::start(Duration delay, std::function<void()> callback) {
  state_->callback = std::make_shared<std::function<void()>>(std::move(callback));
  state_->timer.expires_after(delay);
  state_->timer.async_wait([weak_callback = std::weak_ptr(state_->callback)](error_code /*error*/) {
    if (const auto pending_callback = weak_callback.lock()) {
      std::exchange(*pending_callback, nullptr)();
    }
  });
}

void Timer::cancel() {
  state_->timer.cancel();
  state_->callback.reset();
}

}  // namespace gridse::net
