#pragma once

#include <cstdint>
#include <string_view>

namespace gridse::storage {

// Returns the CRC-32C of a concatenation, given the `checksum` of its first part and the remaining `bytes`.
// The checksum of no bytes is 0.
std::uint32_t extend_checksum(std::uint32_t checksum, std::string_view bytes);

}  // namespace gridse::storage
