#pragma once

// The result of an asynchronous read: a value or an exception. Copies share one state, so any number of requests can
// wait for one read. Not thread-safe. A continuation runs as soon as the result is set, which may be inside the call
// that registers it.

#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

namespace gridse::protocol {

template <typename Value>
class Future;

template <typename Value>
struct FutureOf : std::type_identity<Future<Value>> {};
template <typename Value>
struct FutureOf<Future<Value>> : std::type_identity<Future<Value>> {};

template <typename Value>
class Future {
 public:
  // A future without a result.
  Future() = default;
  explicit Future(Value value) { state_->value = std::move(value); }

  // Only the first result that is set has an effect.
  void set_result(Value value) const {
    if (!is_ready()) {
      state_->value = std::move(value);
      run_continuations();
    }
  }
  void set_result(const Future& source) const {
    source.on_ready([target = *this](const Future& ready) {
      ready.get_error() ? target.set_error(ready.get_error()) : target.set_result(ready.get_value());
    });
  }
  void set_error(const std::exception_ptr& error) const {
    if (!is_ready()) {
      state_->error = error;
      run_continuations();
    }
  }

  [[nodiscard]] bool is_ready() const { return state_->value || state_->error; }
  [[nodiscard]] const std::exception_ptr& get_error() const { return state_->error; }
  // Requires is_ready(). Rethrows the error, if there is one.
  [[nodiscard]] const Value& get_value() const {
    if (state_->error) {
      std::rethrow_exception(state_->error);
    }
    return state_->value.value();
  }

  void on_ready(std::function<void(const Future&)> continuation) const {
    if (is_ready()) {
      continuation(*this);
    } else {
      state_->continuations.push_back(std::move(continuation));
    }
  }

  // Returns the future of function(value), which may be a value or another Future. An error of this future, or an
  // exception from `function`, becomes the error of the returned one.
  template <typename Function>
  [[nodiscard]] auto then(Function function) const {
    using Result = std::invoke_result_t<Function&, const Value&>;
    typename FutureOf<Result>::type next;
    on_ready([next, function = std::move(function)](const Future& ready) mutable {
      std::optional<Result> result;
      try {
        result.emplace(function(ready.get_value()));
      } catch (const std::exception&) {
        next.set_error(std::current_exception());
        return;
      }
      next.set_result(std::move(*result));
    });
    return next;
  }

 private:
  struct State {
    std::optional<Value> value;
    std::exception_ptr error;
    std::vector<std::function<void(const Future&)>> continuations;
  };

  void run_continuations() const {
    const Future self = *this;  // A continuation may destroy `*this`.
    for (const auto& continuation : std::exchange(self.state_->continuations, {})) {
      continuation(self);
    }
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Returns the values of `futures` in order, or the first error that occurs.
template <typename Value>
Future<std::vector<Value>> join_futures(const std::vector<Future<Value>>& futures) {
  if (futures.empty()) {
    return Future(std::vector<Value>());
  }
  struct Progress {
    std::vector<Value> values;
    std::size_t ready_count = 0;
  };
  const auto progress = std::make_shared<Progress>(Progress{std::vector<Value>(futures.size())});
  Future<std::vector<Value>> joined;
  for (std::size_t index = 0; index < futures.size(); ++index) {
    futures[index].on_ready([progress, joined, index](const Future<Value>& ready) {
      if (ready.get_error()) {
        joined.set_error(ready.get_error());
        return;
      }
      progress->values[index] = ready.get_value();
      if (++progress->ready_count == progress->values.size()) {
        joined.set_result(std::move(progress->values));
      }
    });
  }
  return joined;
}

}  // namespace gridse::protocol
