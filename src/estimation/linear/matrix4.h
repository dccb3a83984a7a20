#pragma once

// 4 by 4 matrices in 2 by 2 blocks.

#include "estimation/linear/matrix2.h"

namespace gridse::estimation {

struct Vector4 {
  Vector2 top;
  Vector2 bottom;

  Vector4 operator+(const Vector4& other) const { return {top + other.top, bottom + other.bottom}; }
  Vector4 operator-(const Vector4& other) const { return {top - other.top, bottom - other.bottom}; }
};

struct Matrix4 {
  Matrix2 top_left;
  Matrix2 top_right;
  Matrix2 bottom_left;
  Matrix2 bottom_right;

  static Matrix4 create_identity() {
    return {Matrix2::create_identity(), Matrix2{}, Matrix2{}, Matrix2::create_identity()};
  }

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
  Vector4 operator*(const Vector4& vector) const {
    return {(top_left * vector.top) + (top_right * vector.bottom),
            (bottom_left * vector.top) + (bottom_right * vector.bottom)};
  }

  [[nodiscard]] Matrix4 transpose() const {
    return {top_left.transpose(), bottom_left.transpose(), top_right.transpose(), bottom_right.transpose()};
  }
  // top_left must be invertible.
  [[nodiscard]] Matrix4 invert() const {
    const Matrix2 pivot = top_left.invert();
    const Matrix2 right = pivot * top_right;
    const Matrix2 corner = (bottom_right - bottom_left * right).invert();
    const Matrix2 left = corner * (bottom_left * pivot);
    return {pivot + right * left, -(right * corner), -left, corner};
  }
};

}  // namespace gridse::estimation
