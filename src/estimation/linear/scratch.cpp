#include "estimation/linear/scratch.h"

#include <algorithm>
#include <functional>
#include <new>

#include "estimation/linear/matrix_list.h"
#include "estimation/linear/panel.h"

namespace gridse::estimation {
namespace {

// Larger steps would not stay in the cache anyway. Only the pages that were used take memory.
constexpr std::size_t kScratchSize = std::size_t{4} << 20U;
constexpr std::align_val_t kAlignment{kCacheLineSize};

struct ScratchStack {
  struct Block {
    std::size_t offset = 0;
    bool is_released = false;
  };

  Buffer<std::byte> bytes = Buffer<std::byte>(kScratchSize);
  std::vector<Block> blocks;  // ascending
  std::size_t end = 0;
};

ScratchStack& get_stack() {
  thread_local ScratchStack stack;
  return stack;
}

}  // namespace

void* allocate_scratch(std::size_t byte_count) {
  ScratchStack& stack = get_stack();
  if (byte_count >= kScratchSize - stack.end) return operator new(byte_count, kAlignment);
  std::byte* const block = &stack.bytes[stack.blocks.emplace_back(ScratchStack::Block{stack.end}).offset];
  stack.end += round_up(byte_count + 1, kCacheLineSize);
  return block;
}

void release_scratch(void* block) noexcept {
  ScratchStack& stack = get_stack();
  if (std::less<void*>()(block, stack.bytes.data()) || std::less<void*>()(&stack.bytes.back(), block))
    return operator delete(block, kAlignment);
  const std::size_t offset = static_cast<std::byte*>(block) - stack.bytes.data();
  std::ranges::find(stack.blocks.rbegin(), stack.blocks.rend(), offset, &ScratchStack::Block::offset)->is_released =
      true;
  for (; !stack.blocks.empty() && stack.blocks.back().is_released; stack.blocks.pop_back())
    stack.end = stack.blocks.back().offset;
}

}  // namespace gridse::estimation
