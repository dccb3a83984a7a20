#pragma once

#include <cstddef>
#include <span>

namespace gridse::estimation {

// Loads contiguous containers into the cache. The other zones evict a zone's arrays between two uses, and its loops
// would then wait for one line at a time. Prefetch instructions do not serve, since a CPU drops them once its queue is
// full.
template <typename... Containers>
void prefetch_arrays(const Containers&... containers) {
  constexpr std::size_t kCacheLineSize = 64;
  for (const std::span<const std::byte> bytes : {std::as_bytes(std::span(containers))...}) {
    const volatile std::byte* const data = bytes.data();
    for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) [[maybe_unused]]
      const std::byte unused = data[offset];
  }
}

}  // namespace gridse::estimation
