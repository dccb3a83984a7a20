#pragma once

#include <cerrno>
#include <cstdio>
#include <system_error>

namespace gridse {

// Throws std::system_error if the buffered output cannot be written.
inline void flush_standard_output() {
  if (std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

}  // namespace gridse
