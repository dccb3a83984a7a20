#pragma once

// 4 by 4 matrices in 2 by 2 blocks. A block is a Matrix2 or a LaneMatrix.

namespace gridse::estimation {

template <typename Block>
struct Vector4 {
  Block::Vector top;
  Block::Vector bottom;

  Vector4 operator+(const Vector4& other) const { return {top + other.top, bottom + other.bottom}; }
  Vector4 operator-(const Vector4& other) const { return {top - other.top, bottom - other.bottom}; }
};

template <typename Block>
struct Matrix4 {
  Block top_left;
  Block top_right;
  Block bottom_left;
  Block bottom_right;

  static Matrix4 create_identity() { return {Block::create_identity(), Block{}, Block{}, Block::create_identity()}; }

  Matrix4 operator+(const Matrix4& other) const {
    return {top_left + other.top_left, top_right + other.top_right, bottom_left + other.bottom_left,
            bottom_right + other.bottom_right};
  }
  Matrix4 operator-(const Matrix4& other) const {
    return {top_left - other.top_left, top_right - other.top_right, bottom_left - other.bottom_left,
            bottom_right - other.bottom_right};
  }
  Matrix4 operator*(const Matrix4& other) const {
    return {top_left * other.top_left + top_right * other.bottom_left,
            top_left * other.top_right + top_right * other.bottom_right,
            bottom_left * other.top_left + bottom_right * other.bottom_left,
            bottom_left * other.top_right + bottom_right * other.bottom_right};
  }
  Vector4<Block> operator*(const Vector4<Block>& vector) const {
    return {(top_left * vector.top) + (top_right * vector.bottom),
            (bottom_left * vector.top) + (bottom_right * vector.bottom)};
  }

  [[nodiscard]] Matrix4 transpose() const {
    return {top_left.transpose(), bottom_left.transpose(), top_right.transpose(), bottom_right.transpose()};
  }
  [[nodiscard]] Matrix4 mirror_triangle() const {
    return {top_left.mirror_triangle(), top_right, top_right.transpose(), bottom_right.mirror_triangle()};
  }
  [[nodiscard]] Matrix4 subtract_from_identity() const {
    const auto one = typename Block::Scalar{} + 1;
    const typename Block::Vector ones{one, one};
    return {(-top_left).add_diagonal(ones), -top_right, -bottom_left, (-bottom_right).add_diagonal(ones)};
  }
  // top_left must be invertible.
  [[nodiscard]] Matrix4 invert() const {
    const Block pivot = top_left.invert();
    const Block right = pivot * top_right;
    const Block corner = (bottom_right - bottom_left * right).invert();
    const Block left = corner * (bottom_left * pivot);
    return {pivot + right * left, -(right * corner), -left, corner};
  }
};

}  // namespace gridse::estimation
