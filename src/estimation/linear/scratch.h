#pragma once

// Memory for large arrays that live during one step of one feeder. The general allocator would give each the addresses
// that fit its size, which are rarely in the cache. A thread's stack of scratch memory reuses the same ones.

#include <boost/core/noinit_adaptor.hpp>
#include <cstddef>
#include <vector>

namespace gridse::estimation {

// The result is aligned to a cache line. The same thread must release it, in any order.
void* allocate_scratch(std::size_t byte_count);
void release_scratch(void* block) noexcept;

template <typename Value>
struct ScratchAllocator {
  using value_type = Value;

  ScratchAllocator() = default;
  template <typename Other>
  explicit ScratchAllocator(const ScratchAllocator<Other>& /*other*/) {}

  Value* allocate(std::size_t count) { return static_cast<Value*>(allocate_scratch(count * sizeof(Value))); }
  void deallocate(Value* block, std::size_t /*count*/) noexcept { release_scratch(block); }
  bool operator==(const ScratchAllocator&) const = default;
};

template <typename Value>
using ScratchVector = std::vector<Value, ScratchAllocator<Value>>;

// The same, but it leaves new elements uninitialized.
template <typename Value>
using ScratchBuffer = std::vector<Value, boost::noinit_adaptor<ScratchAllocator<Value>>>;

}  // namespace gridse::estimation
