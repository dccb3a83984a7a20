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
inline constexpr std::size_t kLanesIn = sizeof(Real) / sizeof(double);  // NOLINT(bugprone-sizeof-expression)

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

inline LanePair<double> to_pair(Vector2 vector) { return {vector[0], vector[1]}; }
inline Vector2 to_vector(const LanePair<double>& pair) { return Vector2{pair.first, pair.second}; }
inline LaneMatrix<double> to_lane_matrix(const Matrix2& matrix) {
  return {{matrix(0, 0), matrix(1, 0)}, {matrix(0, 1), matrix(1, 1)}};
}
inline Matrix2 to_matrix(const LaneMatrix<double>& matrix) {
  return Matrix2::create_from_columns(to_vector(matrix.left), to_vector(matrix.right));
}

template <typename Real>
Real load_lanes(const void* source) {
  if constexpr (kLanesIn<Real> == 1) {
    return *static_cast<const double*>(source);
  } else {
    return Panel<kLanesIn<Real>, kLanesIn<Real>>::load(source).lanes;
  }
}

template <typename Real>
void store_lanes(const Real& source, void* target) {
  if constexpr (kLanesIn<Real> == 1) {
    *static_cast<double*>(target) = source;
  } else {
    Panel<kLanesIn<Real>, kLanesIn<Real>>{source}.store(target);
  }
}

template <typename Real>
Real compute_square_roots(Real values) {
  if constexpr (kLanesIn<Real> == 1) {
    return std::sqrt(values);
  } else {
    for (std::size_t lane = 0; lane < kLanesIn<Real>; ++lane) values[lane] = std::sqrt(values[lane]);
    return values;
  }
}

// These return `left` if either is NaN.
template <typename Real>
Real get_minimum(const Real& left, const Real& right) {
  return right < left ? right : left;
}
template <typename Real>
Real get_maximum(const Real& left, const Real& right) {
  return right > left ? right : left;
}

// Calls visit(index) for each index below kCount, without a loop.
template <std::size_t kCount, typename Visitor>
void visit_unrolled(const Visitor& visit) {
  [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
    (visit(std::integral_constant<std::size_t, kIndex>()), ...);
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

// A record is a struct of numbers only. These return the address of one of them.
template <typename Real, typename Record>
const void* get_field(const Record& record, std::size_t index) {
  return &std::as_bytes(std::span(&record, 1))[index * sizeof(Real)];
}
template <typename Real, typename Record>
void* get_writable_field(Record& record, std::size_t index) {
  return &std::as_writable_bytes(std::span(&record, 1))[index * sizeof(Real)];
}

// Returns the record whose lanes are the records get_record(lane), which have the same fields as doubles.
template <typename Real, typename LaneRecord, typename Getter>
LaneRecord gather_records(const Getter& get_record) {
  constexpr std::size_t kCount = sizeof(LaneRecord) / sizeof(Real);
  std::array<Real, round_up(kCount, kLanesIn<Real>)> registers;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  static_assert(sizeof(get_record(0)) >= registers.size() * sizeof(double));
  visit_unrolled<registers.size()>([&](std::size_t index) {
    const std::size_t lane = index % kLanesIn<Real>;
    registers[index] = load_lanes<Real>(get_field<double>(get_record(lane), index - lane));
  });
  transpose_registers(registers);
  LaneRecord record;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  visit_unrolled<kCount>(
      [&](std::size_t index) { *static_cast<Real*>(get_writable_field<Real>(record, index)) = registers[index]; });
  return record;
}

// Returns the pairs at get_entries(first_lane), get_entries(first_lane + 2) and so on, in one register.
template <std::size_t kLaneCount, typename Getter>
Lanes<kLaneCount> join_pairs(const Getter& get_entries, std::size_t first_lane) {
  if constexpr (kLaneCount == 2) {
    return Panel<2, 2>::load(get_entries(first_lane)).lanes;
  } else {
    const auto low = join_pairs<kLaneCount / 2>(get_entries, first_lane);
    const auto high = join_pairs<kLaneCount / 2>(get_entries, first_lane + (kLaneCount / 2));
    return [&]<std::size_t... kLane>(std::index_sequence<kLane...>) {
      return __builtin_shufflevector(low, high, kLane...);
    }(std::make_index_sequence<kLaneCount>());
  }
}

// Returns the pair whose lanes are the two doubles at the address get_entries(lane).
template <typename Real, typename Getter>
LanePair<Real> gather_pairs(const Getter& get_entries) {
  if constexpr (kLanesIn<Real> == 1) {
    const Vector2 entries = Panel<2, 2>::load(get_entries(0)).lanes;
    return {entries[0], entries[1]};
  } else {
    LanePair<Real> pair{join_pairs<kLanesIn<Real>>(get_entries, 0), join_pairs<kLanesIn<Real>>(get_entries, 1)};
    exchange_blocks<1>(pair.first, pair.second);
    return pair;
  }
}

// Writes the lanes of `record` to as many consecutive `targets`.
template <typename Real, typename LaneRecord, typename Record>
void scatter_records(const LaneRecord& record, Record* targets) {
  constexpr std::size_t kCount = sizeof(LaneRecord) / sizeof(Real);
  std::array<Real, round_up(kCount, kLanesIn<Real>)> registers{};
  static_assert(sizeof(Record) >= registers.size() * sizeof(double));
  visit_unrolled<kCount>(
      [&](std::size_t index) { registers[index] = *static_cast<const Real*>(get_field<Real>(record, index)); });
  transpose_registers(registers);
  visit_unrolled<registers.size()>([&](std::size_t index) {
    const std::size_t lane = index % kLanesIn<Real>;
    store_lanes(registers[index], get_writable_field<double>(targets[lane], index - lane));
  });
}

}  // namespace gridse::estimation
