#pragma once

#include <cstdint>
#include <string_view>

namespace gridse::protocol {

// Must be equal on every node and in every release, which std::hash does not guarantee.
inline std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  for (const char byte : bytes) {
    seed = (seed ^ static_cast<unsigned char>(byte)) * kMultiplier;
    seed = (seed ^ (seed >> 32U)) * kMultiplier;
  }
  return seed;
}

}  // namespace gridse::protocol
