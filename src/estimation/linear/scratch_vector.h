#pragma once

// Uninitialized vectors for temporaries. Each zone's arrays fall into other size classes of malloc, and so into cold
// memory. These take the block that their thread released last, which is still in the cache.

#include <array>
#include <boost/core/noinit_adaptor.hpp>
#include <memory>
#include <vector>

namespace gridse::estimation {

struct alignas(64) ScratchBlock {
  std::array<std::byte, 14336> bytes;

  static std::vector<std::unique_ptr<ScratchBlock>>& get_free_list() {
    thread_local std::vector<std::unique_ptr<ScratchBlock>> blocks;
    return blocks;
  }
};

template <typename Value>
struct ScratchAllocator {
  using value_type = Value;

  static Value* allocate(std::size_t count) {
    if (count * sizeof(Value) > sizeof(ScratchBlock)) return std::allocator<Value>().allocate(count);
    auto& blocks = ScratchBlock::get_free_list();
    if (blocks.empty()) blocks.push_back(std::make_unique_for_overwrite<ScratchBlock>());
    void* const block = blocks.back().release();
    blocks.pop_back();
    return static_cast<Value*>(block);
  }

  static void deallocate(void* values, std::size_t count) {
    if (count * sizeof(Value) > sizeof(ScratchBlock)) {
      std::allocator<Value>().deallocate(static_cast<Value*>(values), count);
    } else {
      ScratchBlock::get_free_list().emplace_back(static_cast<ScratchBlock*>(values));
    }
  }

  bool operator==(const ScratchAllocator&) const = default;
};

template <typename Value>
using ScratchVector = std::vector<Value, boost::noinit_adaptor<ScratchAllocator<Value>>>;

}  // namespace gridse::estimation
