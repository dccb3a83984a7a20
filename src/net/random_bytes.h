#pragma once

#include <cstddef>
#include <string>

namespace gridse::net {

// Returns cryptographically secure random bytes.
std::string generate_random_bytes(std::size_t byte_count);
// Returns that many such bytes as hexadecimal digits.
std::string generate_random_hex(std::size_t byte_count);

}  // namespace gridse::net
