#pragma once

// Small building blocks over Environment's timers and compute tasks.

#include <future>
#include <memory>
#include <set>
#include <stop_token>
#include <type_traits>
#include <utility>
#include <vector>

#include "cluster/environment.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

// Runs `task` on a compute thread and passes its result to `completion`. An exception from `task` is rethrown on the
// main thread, which stops the node.
template <typename Task, typename Completion>
void run_task(Environment& environment, Task task, Completion completion) {
  const auto packaged = std::make_shared<std::packaged_task<std::invoke_result_t<Task>()>>(std::move(task));
  environment.run_compute_task(
      [packaged] { (*packaged)(); },
      [packaged, completion = std::move(completion)]() mutable { completion(packaged->get_future().get()); });
}

// Runs `callback` after `delay` and then after every `interval`, until the node stops.
inline void run_periodically_after(Environment& environment, Duration delay, Duration interval,
                                   const Callback& callback) {
  environment.set_timer(delay, [&environment, interval, callback] {
    callback();
    run_periodically_after(environment, interval, interval, callback);
  });
}

// Returns a delay of up to `interval`. It spreads the periodic requests of nodes that start together.
inline Duration draw_random_phase(Environment& environment, Duration interval) {
  return interval - Duration(environment.generate_random_number() % interval.count());
}

// Runs `callback` now and at least once in every `interval`. A long interval, as in a large cluster, gets a random
// phase.
inline void run_periodically(Environment& environment, Duration interval, const Callback& callback) {
  callback();
  run_periodically_after(environment, interval > kPollInterval ? draw_random_phase(environment, interval) : interval,
                         interval, callback);
}

inline void broadcast_message(Environment& environment, const std::vector<std::string>& node_names,
                              const Envelope& message) {
  for (const std::string& node_name : node_names) {
    environment.send_message(node_name, message);
  }
}

void open_connections(Environment& environment, const auto& node_names) {
  for (const std::string& node_name : node_names) {
    environment.open_connection(node_name);
  }
}

// A member of an object that is destroyed before its node stops. Destroying the scope discards the object's pending
// callbacks and its compute tasks that have not started, and asks the running ones to stop. So expired work never forms
// a backlog.
class CancellationScope {
 public:
  explicit CancellationScope(Environment& environment) : environment_(environment) {}
  CancellationScope(const CancellationScope&) = delete;
  CancellationScope& operator=(const CancellationScope&) = delete;
  ~CancellationScope() { token_->request_stop(); }

  // For a long task to poll. The result of a task that has seen the request is never used.
  [[nodiscard]] std::stop_token get_stop_token() const { return token_->get_token(); }

  // Returns a function that calls `callback` unless the scope has been destroyed or cancelled.
  template <typename Function>
  [[nodiscard]] auto guard_callback(Function callback) const {
    return [token = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) mutable {
      if (!token.expired()) {
        callback(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  // `task` may outlive the scope, so it must own all that it reads.
  template <typename Task, typename Completion>
  void run_task(Task task, Completion completion) {
    protocol::run_task(
        environment_,
        [token = std::weak_ptr(token_), task = std::move(task)]() mutable {
          return token.expired() ? std::invoke_result_t<Task>() : task();
        },
        guard_callback(std::move(completion)));
  }

  void set_timer(Duration delay, Callback callback) {
    environment_.set_timer(delay, guard_callback(std::move(callback)));
  }

  // Has the effect of destruction on all work registered so far.
  void cancel_pending_work() { std::exchange(token_, std::make_shared<std::stop_source>())->request_stop(); }

 private:
  Environment& environment_;
  std::shared_ptr<std::stop_source> token_ = std::make_shared<std::stop_source>();
};

// Coalesces requests to run an idempotent callback. A request is dropped if an earlier run is pending, so every run
// must request again the later runs that it still needs.
class Trigger {
 public:
  Trigger(Environment& environment, Callback callback)
      : environment_(environment), scope_(environment), callback_(std::move(callback)) {}

  void schedule_run(Duration delay = Duration(0)) {
    const Duration run_time = environment_.get_monotonic_time() + delay;
    if (run_times_.empty() || run_time < *run_times_.begin()) {
      run_times_.insert(run_time);
      scope_.set_timer(delay, [this, run_time] {
        run_times_.erase(run_time);
        callback_();
      });
    }
  }

 private:
  Environment& environment_;
  CancellationScope scope_;
  Callback callback_;
  std::set<Duration> run_times_;
};

// Collects items and passes them on together, `linger` after the first.
template <typename Item>
class Batcher {
 public:
  Batcher(Environment& environment, Duration linger, std::function<void(std::vector<Item>)> flush)
      : linger_(linger), trigger_(environment, [this, flush = std::move(flush)] {
          if (!items_.empty()) {
            flush(std::exchange(items_, {}));
          }
        }) {}

  void add_item(Item item) {
    items_.push_back(std::move(item));
    trigger_.schedule_run(linger_);
  }

  // Ends the linger of the collected items.
  void flush_items() {
    if (!items_.empty()) {
      trigger_.schedule_run();
    }
  }

 private:
  Duration linger_;
  Trigger trigger_;
  std::vector<Item> items_;
};

}  // namespace gridse::protocol
