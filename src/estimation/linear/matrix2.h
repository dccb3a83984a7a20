#pragma once

// 2 by 2 matrices in one SIMD register. As with panels, every CPU computes the same bits.

#include <cmath>

#include "estimation/linear/panel.h"
#include "grid/types.h"

namespace gridse::estimation {

using Vector2 = double __attribute__((vector_size(2 * sizeof(double))));

inline Vector2 to_vector(Complex value) { return Vector2{value.real(), value.imag()}; }
inline Complex to_complex(Vector2 vector) { return {vector[0], vector[1]}; }
inline double sum_entries(Vector2 vector) { return vector[0] + vector[1]; }
inline Vector2 swap_entries(Vector2 vector) { return __builtin_shufflevector(vector, vector, 1, 0); }
// These take a vector as a complex number.
inline Vector2 conjugate_vector(Vector2 vector) { return vector * Vector2{1, -1}; }
inline Vector2 multiply_by_imaginary_unit(Vector2 vector) { return swap_entries(conjugate_vector(vector)); }
inline Vector2 multiply_complex(Vector2 left, Vector2 right) {
  return (left * right[0]) + (multiply_by_imaginary_unit(left) * right[1]);
}
// Returns 1 / conj(vector).
inline Vector2 invert_conjugate(Vector2 vector) {
  const Vector2 squares = vector * vector;
  return vector * (1 / (squares + swap_entries(squares)));
}

struct alignas(4 * sizeof(double)) Matrix2 {
  using Entries = double __attribute__((vector_size(4 * sizeof(double))));

  using Scalar = double;
  using Vector = Vector2;

  Entries entries;  // column-major

  static Matrix2 create_from_columns(Vector2 first, Vector2 second) {
    return {__builtin_shufflevector(first, second, 0, 1, 2, 3)};
  }
  static Matrix2 create_symmetric(double first, double mixed, double second) {
    return create_from_columns(Vector2{first, mixed}, Vector2{mixed, second});
  }
  static Matrix2 create_diagonal(Vector2 diagonal) {
    return {__builtin_shufflevector(diagonal, Vector2{}, 0, 2, 2, 1)};
  }
  static Matrix2 create_identity() { return create_symmetric(1, 0, 1); }
  static Matrix2 create_outer_product(Vector2 column, Vector2 row) {
    return {__builtin_shufflevector(column, column, 0, 1, 0, 1) * __builtin_shufflevector(row, row, 0, 0, 1, 1)};
  }
  // The maps from a complex x to `factor` * x and to `factor` * conj(x).
  static Matrix2 create_product(Vector2 factor) {
    return {__builtin_shufflevector(factor, factor, 0, 1, 1, 0) * Entries{1, 1, -1, 1}};
  }
  static Matrix2 create_conjugate_product(Vector2 factor) {
    return {__builtin_shufflevector(factor, factor, 0, 1, 1, 0) * Entries{1, 1, 1, -1}};
  }

  double operator()(int row, int column) const { return entries[row + (2 * column)]; }
  Matrix2 operator-() const { return {-entries}; }
  Matrix2 operator+(const Matrix2& other) const { return {entries + other.entries}; }
  Matrix2 operator-(const Matrix2& other) const { return {entries - other.entries}; }
  void operator+=(const Matrix2& other) { entries += other.entries; }
  Matrix2 operator*(double factor) const { return {entries * factor}; }
  Matrix2 operator*(const Matrix2& other) const {
    return {(select_entries<0, 1, 0, 1>().entries * other.select_entries<0, 0, 2, 2>().entries) +
            (select_entries<2, 3, 2, 3>().entries * other.select_entries<1, 1, 3, 3>().entries)};
  }
  Vector2 operator*(Vector2 vector) const {
    return (__builtin_shufflevector(entries, entries, 0, 1) * vector[0]) +
           (__builtin_shufflevector(entries, entries, 2, 3) * vector[1]);
  }

  [[nodiscard]] Matrix2 transpose() const { return select_entries<0, 2, 1, 3>(); }
  // The products of the diagonal matrix of `factors` and this one, and of this one and that.
  [[nodiscard]] Matrix2 scale_rows(Vector2 factors) const {
    return {entries * __builtin_shufflevector(factors, factors, 0, 1, 0, 1)};
  }
  [[nodiscard]] Matrix2 scale_columns(Vector2 factors) const {
    return {entries * __builtin_shufflevector(factors, factors, 0, 0, 1, 1)};
  }
  [[nodiscard]] Vector2 get_row(int row) const {
    return row == 0 ? __builtin_shufflevector(entries, entries, 0, 2) : __builtin_shufflevector(entries, entries, 1, 3);
  }
  [[nodiscard]] Matrix2 add_diagonal(Vector2 diagonal) const { return *this + create_diagonal(diagonal); }
  [[nodiscard]] Vector2 get_diagonal() const { return __builtin_shufflevector(entries, entries, 0, 3); }
  [[nodiscard]] double compute_determinant() const { return (entries[0] * entries[3]) - (entries[1] * entries[2]); }
  // Returns x' M x.
  [[nodiscard]] double compute_quadratic_form(Vector2 vector) const { return sum_entries(vector * (*this * vector)); }
  // Returns the covariance of M x, given that of x.
  [[nodiscard]] Matrix2 transform_covariance(const Matrix2& covariance) const {
    return *this * covariance * transpose();
  }
  [[nodiscard]] Matrix2 invert() const {
    const Matrix2 products{entries * select_entries<3, 2, 1, 0>().entries};
    const Matrix2 signed_determinants = products - products.select_entries<1, 0, 3, 2>();
    return {select_entries<3, 1, 2, 0>().entries / signed_determinants.entries};
  }

 private:
  template <int kFirst, int kSecond, int kThird, int kFourth>
  [[nodiscard]] Matrix2 select_entries() const {
    return {__builtin_shufflevector(entries, entries, kFirst, kSecond, kThird, kFourth)};
  }
};

}  // namespace gridse::estimation
