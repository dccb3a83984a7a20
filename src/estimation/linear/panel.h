#pragma once

// SIMD arithmetic on a panel: a fixed number of consecutive doubles. The order of all operations depends on the panel's
// size and not on the number of lanes per register, so every CPU computes the same bits.

#include <algorithm>
#include <bit>
#include <cstddef>

namespace gridse::estimation {

// A panel is two halves rather than an array, so that the compiler keeps it in registers. If its size is no power of
// two, the high half is the smaller one.
template <std::size_t kLaneCount, std::size_t kSize>
struct Panel {
  static constexpr std::size_t kEntryCount = kSize;
  static constexpr std::size_t kLowSize = std::bit_ceil(kSize) / 2;
  using Half = Panel<kLaneCount, kLowSize>;
  using Rest = Panel<std::min(kLaneCount, kSize - kLowSize), kSize - kLowSize>;
  Half low;
  Rest high;

  static Panel load(const double* source) { return {Half::load(source), Rest::load(source + kLowSize)}; }
  void store(double* target) const {
    low.store(target);
    high.store(target + kLowSize);
  }
  [[nodiscard]] double sum_entries() const { return (low + high).sum_entries(); }

  Panel operator+(const Panel& other) const { return {low + other.low, high + other.high}; }
  Panel operator-(const Panel& other) const { return {low - other.low, high - other.high}; }
  Panel operator*(const Panel& other) const { return {low * other.low, high * other.high}; }
  Panel operator*(double factor) const { return {low * factor, high * factor}; }
  Panel operator/(double divisor) const { return {low / divisor, high / divisor}; }
};

template <std::size_t kLaneCount>
struct Register {
  // NOLINTBEGIN(modernize-use-using): g++ ignores a dependent vector_size in an alias.
  typedef double Lanes __attribute__((vector_size(kLaneCount * sizeof(double))));
  typedef double UnalignedLanes __attribute__((vector_size(kLaneCount * sizeof(double)), aligned(alignof(double))));
  // NOLINTEND(modernize-use-using)
};

template <std::size_t kLaneCount>
struct Panel<kLaneCount, kLaneCount> {
  static constexpr std::size_t kEntryCount = kLaneCount;
  using UnalignedLanes = typename Register<kLaneCount>::UnalignedLanes;

  typename Register<kLaneCount>::Lanes lanes{};

  static Panel load(const void* source) { return {*static_cast<const UnalignedLanes*>(source)}; }
  void store(void* target) const { *static_cast<UnalignedLanes*>(target) = lanes; }
  [[nodiscard]] double sum_entries() const {
    if constexpr (kLaneCount == 8) {
      return Panel<4, 4>{__builtin_shufflevector(lanes, lanes, 0, 1, 2, 3) +
                         __builtin_shufflevector(lanes, lanes, 4, 5, 6, 7)}
          .sum_entries();
    } else if constexpr (kLaneCount == 4) {
      return Panel<2, 2>{__builtin_shufflevector(lanes, lanes, 0, 1) + __builtin_shufflevector(lanes, lanes, 2, 3)}
          .sum_entries();
    } else {
      return lanes[0] + lanes[1];
    }
  }

  Panel operator+(const Panel& other) const { return {lanes + other.lanes}; }
  Panel operator-(const Panel& other) const { return {lanes - other.lanes}; }
  Panel operator*(const Panel& other) const { return {lanes * other.lanes}; }
  Panel operator*(double factor) const { return {lanes * factor}; }
  Panel operator/(double divisor) const { return {lanes / divisor}; }
};

// Returns the dot product of two vectors whose `length` is a multiple of the panel's size.
template <typename PanelType>
double multiply_vectors(const double* left, const double* right, std::size_t length) {
  PanelType products = PanelType::load(left) * PanelType::load(right);
  for (std::size_t first = PanelType::kEntryCount; first < length; first += PanelType::kEntryCount) {
    products = products + PanelType::load(left + first) * PanelType::load(right + first);
  }
  return products.sum_entries();
}

// The most lanes that run_vectorized uses on this thread. Tests lower it to compare the results.
inline thread_local std::size_t lane_count_limit = 8;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

#ifdef __x86_64__
template <typename Kernel>
[[gnu::target("avx512f,avx512vl,avx512dq"), gnu::flatten]] void run_with_avx512(const Kernel& kernel) {
  kernel.template operator()<8>();
}

template <typename Kernel>
[[gnu::target("avx2"), gnu::flatten]] void run_with_avx2(const Kernel& kernel) {
  kernel.template operator()<4>();
}
#endif

template <typename Kernel>
[[gnu::flatten]] void run_with_baseline(const Kernel& kernel) {
  kernel.template operator()<2>();
}

// Calls kernel<kLaneCount>(), compiled for the widest registers of this CPU that have at most kLaneCountLimit lanes.
// With 8 lanes the kernel must not multiply complex numbers, which g++ then fuses even under -ffp-contract=off.
template <std::size_t kLaneCountLimit = 8, typename Kernel>
void run_vectorized(const Kernel& kernel) {
#ifdef __x86_64__
  if constexpr (kLaneCountLimit >= 8) {
    if (lane_count_limit >= 8 && __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq")) {
      return run_with_avx512(kernel);
    }
  }
  if (lane_count_limit >= 4 && __builtin_cpu_supports("avx2")) return run_with_avx2(kernel);
#endif
  run_with_baseline(kernel);
}

constexpr std::size_t round_up(std::size_t count, std::size_t multiple) {
  return (count + multiple - 1) / multiple * multiple;
}

}  // namespace gridse::estimation
