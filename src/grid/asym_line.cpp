#include "grid/asym_line.h"

#include <algorithm>
#include <limits>

#include "grid/wiring.h"

namespace gridse::grid {
namespace {

constexpr std::size_t kNeutral = kPhaseCount;
constexpr double kAbsent = std::numeric_limits<double>::quiet_NaN();

double get_entry(const ConductorMatrix& matrix, std::size_t first, std::size_t second) {
  return matrix[get_matrix_index(first, second)].value_or(kAbsent);
}

bool has_neutral(const ConductorMatrix& matrix) {
  return std::any_of(matrix.begin() + kFirstNeutralEntry, matrix.end(), [](auto entry) { return entry.has_value(); });
}

// Returns the mean diagonal entry of a symmetric 3 x 3 matrix less its mean off-diagonal entry.
auto compute_positive_sequence(auto get_value) {
  return (get_value(0, 0) + get_value(1, 1) + get_value(2, 2) - get_value(1, 0) - get_value(2, 0) - get_value(2, 1)) /
         3.0;
}

Complex compute_series_impedance(const AsymLine& line) {
  const auto get_impedance = [&](std::size_t row, std::size_t column) {
    return Complex(get_entry(line.r, row, column), get_entry(line.x, row, column));
  };
  const auto get_reduced = [&](std::size_t row, std::size_t column) {
    row %= kPhaseCount;
    column %= kPhaseCount;
    const Complex correction =
        get_impedance(row, kNeutral) * get_impedance(kNeutral, column) / get_impedance(kNeutral, kNeutral);
    return get_impedance(row, column) - (has_neutral(line.r) || has_neutral(line.x) ? correction : 0);
  };
  const auto get_cofactor = [&](std::size_t row, std::size_t column) {
    return get_reduced(row + 1, column + 1) * get_reduced(row + 2, column + 2) -
           get_reduced(row + 1, column + 2) * get_reduced(row + 2, column + 1);
  };
  Complex determinant;
  for (std::size_t column = 0; column < kPhaseCount; ++column) {
    determinant += get_reduced(0, column) * get_cofactor(0, column);
  }
  return determinant == 0.0 ? kAbsent : determinant / compute_positive_sequence(get_cofactor);
}

}  // namespace

Line compute_balanced_line(const AsymLine& line) {
  const Complex impedance = compute_series_impedance(line);
  const auto get_capacitance = [&](std::size_t row, std::size_t column) { return get_entry(line.c, row, column); };
  return {.id = line.id,
          .from_node = line.from_node,
          .to_node = line.to_node,
          .from_status = line.from_status,
          .to_status = line.to_status,
          .r1 = impedance.real(),
          .x1 = impedance.imag(),
          .c1 = line.c0 && line.c1 ? *line.c1 : compute_positive_sequence(get_capacitance),
          .i_n = line.i_n};
}

}  // namespace gridse::grid
