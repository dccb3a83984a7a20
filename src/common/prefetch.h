#pragma once

#include <cstddef>
#include <ranges>
#include <span>

namespace gridse {

// Requests all cache lines of `range` at once. Data that is read once per snapshot has left the caches, and in a range
// of a few pages the CPU's own prefetcher hides few of the misses (journal/gateway-cost.md).
void prefetch_range(const std::ranges::contiguous_range auto& range) {
  constexpr std::size_t kCacheLineBytes = 64;
  // More would evict its own start from the second-level cache.
  constexpr std::size_t kByteLimit = std::size_t{256} << 10;
  const std::span<const std::byte> bytes = std::as_bytes(std::span(range));
  for (std::size_t offset = 0; offset < bytes.size() && offset < kByteLimit; offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset]);
    // GCC removes a loop without an observable effect.
    asm volatile("");
  }
}

}  // namespace gridse
