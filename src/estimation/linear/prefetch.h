#pragma once

#include <span>

namespace gridse::estimation {

// Starts loading contiguous containers into the cache. A zone's arrays are too short for the hardware to do that, and
// the other zones evict them between two uses.
template <typename... Containers>
void prefetch_arrays(const Containers&... containers) {
  constexpr std::size_t kCacheLineSize = 64;
  for (const std::span<const std::byte> bytes : {std::as_bytes(std::span(containers))...}) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize)
      __builtin_prefetch(&bytes[offset], 0, 2);
  }
  asm volatile("");  // g++ removes a call whose only effect is a prefetch
}

}  // namespace gridse::estimation
