#pragma once

// Arithmetic on several rows or nodes at once, with one in each SIMD lane. `Real` is a double or a register of them.
// No operation mixes lanes, so every CPU computes the same bits.

#include <array>
#include <span>
#include <utility>

#include "estimation/linear/matrix2.h"

namespace gridse::estimation {

template <std::size_t kLaneCount>
using Lanes = typename Register<kLaneCount>::Lanes;

template <typename Real>
inline constexpr std::size_t kLanesIn = sizeof(Real) / sizeof(double);

// A complex number, or the two components of a row.
template <typename Real>
struct LanePair {
  Real first;
  Real second;

  const Real& operator[](int index) const { return index == 0 ? first : second; }
  LanePair operator-() const { return {-first, -second}; }
  LanePair operator+(const LanePair& other) const { return {first + other.first, second + other.second}; }
  LanePair operator-(const LanePair& other) const { return {first - other.first, second - other.second}; }
  LanePair operator*(const Real& factor) const { return {first * factor, second * factor}; }
  // The complex product.
  LanePair operator*(const LanePair& other) const {
    return {(first * other.first) - (second * other.second), (first * other.second) + (second * other.first)};
  }

  [[nodiscard]] LanePair conjugate() const { return {first, -second}; }
  [[nodiscard]] Real compute_squared_magnitude() const { return (first * first) + (second * second); }
};

// Like Matrix2.
template <typename Real>
struct LaneMatrix {
  using Scalar = Real;
  using Vector = LanePair<Real>;

  Vector left;
  Vector right;

  static LaneMatrix create_from_columns(const Vector& first, const Vector& second) { return {first, second}; }
  static LaneMatrix create_symmetric(const Real& first, const Real& mixed, const Real& second) {
    return {{first, mixed}, {mixed, second}};
  }
  static LaneMatrix create_product(const Vector& factor) { return {factor, {-factor.second, factor.first}}; }
  static LaneMatrix create_conjugate_product(const Vector& factor) { return {factor, {factor.second, -factor.first}}; }

  const Real& operator()(int row, int column) const { return (column == 0 ? left : right)[row]; }
  LaneMatrix operator-() const { return {-left, -right}; }
  LaneMatrix operator+(const LaneMatrix& other) const { return {left + other.left, right + other.right}; }
  LaneMatrix operator-(const LaneMatrix& other) const { return {left - other.left, right - other.right}; }
  Vector operator*(const Vector& vector) const { return (left * vector.first) + (right * vector.second); }
  LaneMatrix operator*(const LaneMatrix& other) const { return {*this * other.left, *this * other.right}; }

  [[nodiscard]] LaneMatrix transpose() const { return {{left.first, right.first}, {left.second, right.second}}; }
  [[nodiscard]] LaneMatrix add_diagonal(const Vector& diagonal) const {
    return {{left.first + diagonal.first, left.second}, {right.first, right.second + diagonal.second}};
  }
  [[nodiscard]] LaneMatrix scale_columns(const Vector& factors) const {
    return {left * factors.first, right * factors.second};
  }
  // For a symmetric result. The compiler then computes only its upper triangle.
  [[nodiscard]] LaneMatrix mirror_triangle() const { return create_symmetric(left.first, right.first, right.second); }
  [[nodiscard]] LaneMatrix transform_covariance(const LaneMatrix& covariance) const {
    return (*this * covariance * transpose()).mirror_triangle();
  }
  [[nodiscard]] LaneMatrix invert() const {
    const Real scale = 1 / ((left.first * right.second) - (left.second * right.first));
    return {Vector{right.second, -left.second} * scale, Vector{-right.first, left.first} * scale};
  }
};

inline Matrix2 to_matrix(const LaneMatrix<double>& matrix) {
  return {Matrix2::Entries{matrix(0, 0), matrix(1, 0), matrix(0, 1), matrix(1, 1)}};
}

inline void load_lanes(const double* source, double& target) { target = *source; }
inline void store_lanes(double source, double* target) { *target = source; }
template <typename Real>
void load_lanes(const double* source, Real& target) {
  target = Panel<kLanesIn<Real>, kLanesIn<Real>>::load(source).lanes;
}
template <typename Real>
void store_lanes(const Real& source, double* target) {
  Panel<kLanesIn<Real>, kLanesIn<Real>>{source}.store(target);
}

template <typename Real>
Real compute_square_roots(Real values) {
  for (std::size_t lane = 0; lane < kLanesIn<Real>; ++lane) values[lane] = std::sqrt(values[lane]);
  return values;
}

// Calls visit(index) for each index below kCount in descending order, without a loop.
template <std::size_t kCount, typename Visitor>
void visit_unrolled(const Visitor& visit) {
  [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
    (visit(std::integral_constant<std::size_t, kCount - 1 - kIndex>()), ...);
  }(std::make_index_sequence<kCount>());
}

// Exchanges the odd blocks of kSize lanes in `even` with the even blocks in `odd`.
template <std::size_t kSize, typename Real>
void exchange_blocks(Real& even, Real& odd) {
  constexpr std::size_t kOffset = kLanesIn<Real> - kSize;
  [&]<std::size_t... kLane>(std::index_sequence<kLane...>) {
    const Real low = __builtin_shufflevector(even, odd, (kLane + (kLane / kSize % 2 * kOffset))...);
    odd = __builtin_shufflevector(even, odd, (kLane + kSize + (kLane / kSize % 2 * kOffset))...);
    even = low;
  }(std::make_index_sequence<kLanesIn<Real>>());
}

// Transposes each square matrix of consecutive registers.
template <std::size_t kSize = 1, typename Real, std::size_t kCount>
void transpose_registers(std::array<Real, kCount>& registers) {
  visit_unrolled<kCount>([&](auto index) {
    if constexpr (index / kSize % 2 == 0) exchange_blocks<kSize>(registers[index], registers[index + kSize]);
  });
  if constexpr (2 * kSize < kLanesIn<Real>) transpose_registers<2 * kSize>(registers);
}

// The items in the lanes of a register. The last item fills the lanes that remain, and its own lane is stored last.
// Each method takes a function from an item to its value, or to the storage of its value.
template <typename RealType, typename Item>
class Batch {
 public:
  using Real = RealType;
  static constexpr std::size_t kLaneCount = kLanesIn<Real>;

  explicit Batch(std::span<Item> items) : items_(items) {}

  [[nodiscard]] std::span<Item> get_items() const { return items_; }

  template <typename Getter>
  [[nodiscard]] Real load_numbers(const Getter& get) const {
    return [&]<std::size_t... kLane>(std::index_sequence<kLane...>) {
      return Real{static_cast<double>(get(get_item(kLane)))...};
    }(std::make_index_sequence<kLaneCount>());
  }

  template <typename Getter>
  [[nodiscard]] LanePair<Real> load_pairs(const Getter& get) const {
    LanePair<Real> pair{join_pairs<kLaneCount>(get, 0), join_pairs<kLaneCount>(get, 1)};
    exchange_blocks<1>(pair.first, pair.second);
    return pair;
  }

  template <typename Getter>
  void store_pairs(const LanePair<Real>& pair, const Getter& get) const {
    const auto vectors = split_pairs(pair);
    visit_unrolled<kLaneCount>([&](std::size_t lane) { get(get_item(lane)) = vectors[lane]; });
  }

  template <typename Getter>
  void store_matrices(const LaneMatrix<Real>& matrix, const Getter& get) const {
    const auto lefts = split_pairs(matrix.left);
    const auto rights = split_pairs(matrix.right);
    visit_unrolled<kLaneCount>([&](std::size_t lane) { get(get_item(lane)).set_columns(lefts[lane], rights[lane]); });
  }

  // The storage begins with kCount doubles.
  template <std::size_t kCount, typename Getter>
  [[nodiscard]] std::array<Real, kCount> load_records(const Getter& get) const {
    std::array<Real, kCount> registers;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    visit_unrolled<kCount>([&](std::size_t index) {
      registers[index] = Part::load(get(get_item(index % kLaneCount)) + index - (index % kLaneCount)).lanes;
    });
    transpose_registers(registers);
    return registers;
  }

  template <std::size_t kCount, typename Getter>
  void store_records(std::array<Real, kCount> registers, const Getter& get) const {
    transpose_registers(registers);
    visit_unrolled<kCount>([&](std::size_t index) {
      Part{registers[index]}.store(get(get_item(index % kLaneCount)) + index - (index % kLaneCount));
    });
  }

  // In these two, several items may have the same storage.
  template <typename Getter>
  void add_pairs(const LanePair<Real>& pair, const Getter& get) const {
    const auto vectors = split_pairs(pair);
    for (std::size_t lane = 0; Item & item : items_) *get(item) += vectors[lane++];
  }

  template <std::size_t kCount, typename Getter>
  void add_records(std::array<Real, kCount> registers, const Getter& get) const {
    transpose_registers(registers);
    std::array<double, kCount> unused{};
    visit_unrolled<kLaneCount>([&](std::size_t index) {
      const std::size_t lane = kLaneCount - 1 - index;  // the order of the items
      double* const target = std::array{unused.data(), get(get_item(lane))}[lane < items_.size() ? 1 : 0];
      visit_unrolled<kCount / kLaneCount>([&](std::size_t part) {
        double* const entries = target + (part * kLaneCount);
        (Part::load(entries) + Part{registers[(part * kLaneCount) + lane]}).store(entries);
      });
    });
  }

 private:
  using Part = Panel<kLaneCount, kLaneCount>;

  [[nodiscard]] Item& get_item(std::size_t lane) const { return items_[std::min(lane, items_.size() - 1)]; }

  // Joins the pairs of every second lane from `lane`.
  template <std::size_t kSize, typename Getter>
  [[nodiscard]] Lanes<kSize> join_pairs(const Getter& get, std::size_t lane) const {
    if constexpr (kSize == 2) {
      return get(get_item(lane));
    } else {
      return [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
        return __builtin_shufflevector(join_pairs<kSize / 2>(get, lane), join_pairs<kSize / 2>(get, lane + (kSize / 2)),
                                       kIndex...);
      }(std::make_index_sequence<kSize>());
    }
  }

  static std::array<Vector2, kLaneCount> split_pairs(LanePair<Real> pair) {
    exchange_blocks<1>(pair.first, pair.second);
    return [&]<std::size_t... kLane>(std::index_sequence<kLane...>) {
      return std::array<Vector2, kLaneCount>{
          __builtin_shufflevector(pair[kLane % 2], pair[kLane % 2], kLane / 2 * 2, (kLane / 2 * 2) + 1)...};
    }(std::make_index_sequence<kLaneCount>());
  }

  std::span<Item> items_;
};

// Calls visit(batch) for consecutive parts of `items`.
template <std::size_t kLaneCount, typename Item, typename Visitor>
void visit_batches(std::span<Item> items, const Visitor& visit) {
  for (std::size_t first = 0; first < items.size(); first += kLaneCount)
    visit(Batch<Lanes<kLaneCount>, Item>(items.subspan(first, std::min(kLaneCount, items.size() - first))));
}

}  // namespace gridse::estimation
