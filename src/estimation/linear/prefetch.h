#pragma once

// The other zones evict a zone's arrays between two uses, and its loops would then wait for one cache line at a time.
// A CPU drops prefetch instructions once its queue is full. So the arrays of the next step are listed in advance, and
// the kernels of the present step each request a few of their lines.

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace gridse::estimation {

inline constexpr std::size_t kCacheLineSize = 64;

// It never reads its arrays, so they need not outlive it.
class PrefetchQueue {
 public:
  void clear() { next_ = end_ = first_range_ = range_count_ = 0; }

  // Does nothing if the queue is full.
  void add_bytes(std::span<const std::byte> bytes) {
    const auto first = reinterpret_cast<std::uintptr_t>(bytes.data());  // NOLINT(*-reinterpret-cast)
    if (!bytes.empty() && range_count_ < ranges_.size()) ranges_[range_count_++] = {first, first + bytes.size()};
  }

  void request_lines() {
    if (next_ >= end_) {
      if (first_range_ == range_count_) return;
      next_ = ranges_[first_range_][0] & ~(kCacheLineSize - 1);
      end_ = ranges_[first_range_++][1];
    }
    for (std::size_t line = 0; line < kLineCount; ++line, next_ += kCacheLineSize)
      __builtin_prefetch(reinterpret_cast<const void*>(next_), 0, 2);  // NOLINT(*-reinterpret-cast, *-int-to-ptr)
  }

 private:
  static constexpr std::size_t kLineCount = 6;

  std::uintptr_t next_ = 0;
  std::uintptr_t end_ = 0;
  std::size_t first_range_ = 0;
  std::size_t range_count_ = 0;
  std::array<std::array<std::uintptr_t, 2>, 128> ranges_{};
};

inline constinit thread_local PrefetchQueue prefetch_queue;  // NOLINT(*-avoid-non-const-global-variables)

enum class Prefetch : std::uint8_t { kNow, kQueued };

template <typename... Containers>
void prefetch_arrays(Prefetch mode, const Containers&... containers) {
  for (const std::span<const std::byte> bytes : {std::as_bytes(std::span(containers))...}) {
    if (mode == Prefetch::kQueued) {
      prefetch_queue.add_bytes(bytes);
      continue;
    }
    const volatile std::byte* const data = bytes.data();
    for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) [[maybe_unused]]
      const std::byte unused = data[offset];
  }
}

}  // namespace gridse::estimation
