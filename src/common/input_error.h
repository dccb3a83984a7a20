#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace gridse {

// An invalid file, request or option. The message is shown to the user and names the element, field and value.
class InputError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit InputError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace gridse
