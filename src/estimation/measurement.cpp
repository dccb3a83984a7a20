#include "estimation/measurement.h"

#include <numbers>

namespace gridse::estimation {
namespace {

constexpr std::size_t kInitialCapacity = 4;

Complex compute_current(std::span<const Term> terms, std::span<const Complex> voltages) {
  // Summing over voltage differences avoids the cancellation of large products at short cables.
  const Complex voltage = voltages[terms[0].bus];
  Complex shunt = terms[0].admittance;
  Complex current;
  for (const Term& term : terms.subspan(1)) {
    shunt += term.admittance;
    current += term.admittance * (voltages[term.bus] - voltage);
  }
  return current + shunt * voltage;
}

Complex compute_value(MeasurementKind kind, std::span<const Term> terms, std::span<const Complex> voltages) {
  const Complex voltage = voltages[terms[0].bus];
  switch (kind) {
    case MeasurementKind::kMagnitude:
      return compute_magnitude(voltage);
    case MeasurementKind::kAngle:
    case MeasurementKind::kReferenceAngle:
      return compute_angle(voltage);
    case MeasurementKind::kPower:
      return voltage * std::conj(compute_current(terms, voltages));
    case MeasurementKind::kLocalCurrent:
      return voltage * std::conj(compute_current(terms, voltages)) / compute_magnitude(voltage);
    default:
      return compute_current(terms, voltages);
  }
}

}  // namespace

double compute_angle(Complex value) {
  // atan(k / 8), for k from 0 to 8.
  static constexpr std::array kAnchors{0.0,
                                       0.12435499454676144,
                                       0.24497866312686414,
                                       0.35877067027057225,
                                       0.4636476090008061,
                                       0.5585993153435624,
                                       0.6435011087932844,
                                       0.7188299996216245,
                                       0.7853981633974483};
  const double real = std::abs(value.real());
  const double imaginary = std::abs(value.imag());
  const auto [smaller, larger] = std::minmax(real, imaginary);
  const double ratio = smaller / larger;
  if (std::isnan(ratio)) return larger == 0 ? 0 : ratio;
  const auto anchor = static_cast<int>((16 * ratio) + 1) / 2;
  // The tangent of the remaining angle is at most 1/16.
  const double tangent = ((8 * smaller) - (anchor * larger)) / ((8 * larger) + (anchor * smaller));
  double series = 0;
  for (const double coefficient : {1.0 / 11, 1.0 / 9, 1.0 / 7, 1.0 / 5, 1.0 / 3, 1.0})
    series = coefficient - (series * (tangent * tangent));
  double angle = kAnchors[anchor] + (series * tangent);
  if (imaginary > real) angle = (std::numbers::pi / 2) - angle;
  return std::copysign(value.real() < 0 ? std::numbers::pi - angle : angle, value.imag());
}

Measurement& MeasurementSet::append_measurement(Measurement item, std::span<const Term> item_terms,
                                                std::span<const Contribution> item_contributions) {
  if (terms.use_count() != 1) terms = std::make_shared<std::vector<Term>>(terms ? *terms : std::vector<Term>());
  if (items.empty()) {
    items.reserve(kInitialCapacity);
    terms->reserve(2 * kInitialCapacity);
    contributions.reserve(kInitialCapacity);
  }
  item.bus = item_terms[0].bus;
  item.first_term = static_cast<Index>(terms->size());
  item.term_count = static_cast<Index>(item_terms.size());
  item.first_contribution = static_cast<Index>(contributions.size());
  item.contribution_count = static_cast<Index>(item_contributions.size());
  terms->insert(terms->end(), item_terms.begin(), item_terms.end());
  contributions.insert(contributions.end(), item_contributions.begin(), item_contributions.end());
  return items.emplace_back(item);
}

Measurement& MeasurementSet::append_copy(const MeasurementSet& source, const Measurement& item,
                                         std::span<const Index> bus_map) {
  Measurement& copy = append_measurement(item, source.get_terms(item), source.get_contributions(item));
  for (Term& term : std::span(*terms).subspan(copy.first_term)) term.bus = bus_map[term.bus];
  copy.bus = bus_map[item.bus];
  return copy;
}

[[gnu::flatten]] Complex compute_residual(const Measurement& item, std::span<const Term> terms,
                                          std::span<const Complex> voltages) {
  const Complex residual = item.value - compute_value(item.kind, terms, voltages);
  const bool is_angle = item.kind == MeasurementKind::kAngle || item.kind == MeasurementKind::kReferenceAngle;
  return is_angle ? std::remainder(residual.real(), 2 * std::numbers::pi) : residual;
}

[[gnu::flatten]] void linearize_measurement(const Measurement& item, std::span<const Term> terms,
                                            std::span<const Complex> voltages, Linearization linearization,
                                            MatrixView<double> rows) {
  const Complex voltage = voltages[terms[0].bus];
  if (item.get_row_count() == 1) {
    const VoltageRow row = linearize_voltage(item, voltage);
    rows[0][0] = rows[0][1] = 0;
    rows[0][item.kind == MeasurementKind::kMagnitude ? 0 : 1] = row.coefficient;
    rows[0][kUnknownsPerBus] = row.right_side;
    return;
  }

  const Complex residual = compute_residual(item, terms, voltages);

  const auto write_column = [&](std::size_t column, Complex value) {
    rows[0][column] = item.weights[0] * value.real();
    rows[1][column] = item.weights[1] * value.imag();
  };
  const auto rotate_quarter = [](Complex value) { return Complex(-value.imag(), value.real()); };
  write_column(rows.column_count - 1, residual);
  if (item.kind >= MeasurementKind::kGlobalCurrent) {
    for (std::size_t index = 0; index < terms.size(); ++index) {
      const Complex derivative = terms[index].admittance * voltages[terms[index].bus];
      write_column(kUnknownsPerBus * index, derivative);
      write_column((kUnknownsPerBus * index) + 1, rotate_quarter(derivative));
    }
    return;
  }

  const bool is_power = item.kind == MeasurementKind::kPower;
  const Complex multiplier = is_power ? voltage : voltage / compute_magnitude(voltage);
  // The derivative through the multiplier, which only the first term's bus has.
  Complex computed = linearization == Linearization::kWithoutCurrents ? Complex() : item.value - residual;
  for (std::size_t index = 0; index < terms.size(); ++index) {
    const Complex derivative = multiplier * std::conj(terms[index].admittance * voltages[terms[index].bus]);
    write_column(kUnknownsPerBus * index, is_power ? derivative + computed : derivative);
    write_column((kUnknownsPerBus * index) + 1, rotate_quarter(computed - derivative));
    computed = {};
  }
}

void write_generic_rows(const Measurement& item, std::span<const Term> terms, MatrixView<Residue> rows) {
  if (item.get_row_count() == 1) {
    rows[0][0] = {item.kind == MeasurementKind::kMagnitude ? 1U : 0U};
    rows[0][1] = Residue{1} - rows[0][0];
    return;
  }
  for (std::size_t index = 0; index < terms.size(); ++index) {
    const std::size_t column = kUnknownsPerBus * index;
    rows[0][column] = rows[1][column + 1] = terms[index].generic_conductance;
    rows[1][column] = terms[index].generic_susceptance;
    rows[0][column + 1] = -terms[index].generic_susceptance;
  }
  if (terms.size() == 1 && terms[0].admittance != Complex())
    rows[0][0] = rows[1][0] = {1};  // a shunt's power gives |V|
  if (item.kind == MeasurementKind::kGlobalCurrent) {
    // The current turns with the voltages. Cubes are generic, and change sign between the two ends like the current.
    const auto compute_cube = [](Residue value) { return value * value * value; };
    for (std::size_t column = 1; column < rows.column_count; column += kUnknownsPerBus) {
      rows[0][column] = rows[0][column] + compute_cube(terms[0].generic_conductance);
      rows[1][column] = rows[1][column] + compute_cube(terms[0].generic_susceptance);
    }
  }
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    if (item.weights[row] == 0) std::fill_n(rows[row], rows.column_count, Residue{});
  }
}

}  // namespace gridse::estimation
