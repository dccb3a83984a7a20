#pragma once

#include <string_view>

#include "common/input_error.h"

namespace gridse {

// Returns function(). Prefixes the message of an InputError from it with `context`, such as a file name.
template <typename Function>
auto call_with_error_context(std::string_view context, const Function& function) {
  try {
    return function();
  } catch (const InputError& error) {
    throw InputError("{}: {}", context, error.what());
  }
}

}  // namespace gridse
