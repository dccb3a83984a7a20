#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace gridse {

// A bug, never an invalid input or a fault of another node. Nothing catches it, so the node stops before it acts on the
// inconsistent state, and the simulator stops at the cause.
class InvariantError : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

// Active in every build, so `condition` and `arguments` must be cheap.
template <typename... Arguments>
void check_invariant(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) [[unlikely]] {
    throw InvariantError("invariant violated: " + fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

}  // namespace gridse
