#pragma once

// The end of the time for an evaluation. The timer owns the callbacks, so they may own the holder of a Deadline
// without a reference cycle.

#include "cluster/environment.h"
#include "cluster/future.h"

namespace gridse::alarms {

class Deadline {
 public:
  // A deadline that never passes.
  Deadline() = default;
  Deadline(protocol::Environment& environment, protocol::Duration delay) : has_timer_(true) {
    const auto expiry = std::make_shared<protocol::Future<bool>>();
    expiry_ = expiry;
    environment.set_timer(delay, [expiry] { expiry->set_result(true); });
  }

  [[nodiscard]] bool has_passed() const {
    const auto expiry = expiry_.lock();
    return expiry ? expiry->is_ready() : has_timer_;
  }
  // Calls `callback` when the deadline passes, or at once if it has passed.
  void on_expiry(std::function<void()> callback) const {
    if (has_passed()) {
      callback();
    } else if (const auto expiry = expiry_.lock()) {
      expiry->on_ready([callback = std::move(callback)](const auto&) { callback(); });
    }
  }

 private:
  bool has_timer_ = false;
  std::weak_ptr<protocol::Future<bool>> expiry_;
};

}  // namespace gridse::alarms
