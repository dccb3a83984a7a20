#include "estimation/linear/scratch.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace gridse::estimation {
namespace {

TEST(ScratchMemory, KeepsLiveArraysApartAndReusesTheAddressesOfReleasedOnes) {
  const void* const first_address = ScratchVector<int>(1).data();
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp)
  std::vector<ScratchVector<int>> arrays(20);
  for (int step = 0; step < 400; ++step) {
    // Together they exceed the stack, so some come from the heap.
    const std::size_t index = random() % arrays.size();
    EXPECT_TRUE(std::ranges::all_of(arrays[index], [&](int value) { return value == static_cast<int>(index); }));
    arrays[index] = ScratchVector<int>(random() % 200'000, static_cast<int>(index));
  }
  arrays.clear();
  EXPECT_EQ(ScratchVector<int>(1).data(), first_address);
}

}  // namespace
}  // namespace gridse::estimation
