#pragma once

#include <cstdint>

namespace gridse {

// Returns the bytes that this process can allocate before the machine, or one of its version 2 control groups, runs
// out.
std::uint64_t read_available_memory();

}  // namespace gridse
