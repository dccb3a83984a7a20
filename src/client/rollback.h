#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>

#include "protocol/reader/read_error.h"

namespace gridse::client {

// Calls `post_rollback`. If its result is unknown, the error says how to repeat it: the default target of a second
// rollback is what the first one replaced.
inline void run_rollback(std::int64_t topology_version, const std::function<void()>& post_rollback) {
  try {
    post_rollback();
  } catch (const protocol::UnavailableError& error) {
    throw protocol::UnavailableError(
        fmt::format("{}\nThe rollback may have been applied. Repeat it with --to {}; without that option, a repetition "
                    "can undo it",
                    error.what(), topology_version));
  }
}

}  // namespace gridse::client
