#pragma once

// The equations. A variable is a complex number: the voltage of a bus, or the current through the series impedance of a
// branch. A row is a complex equation with an uncertain error: a reading, the balance of a bus, or Ohm's law.
// In a per-phase plan a bus is one conductor (grid/couplings.h), and a row may have couplings: further terms, in the
// variables of other conductors.

#include <array>
#include <limits>
#include <span>

#include "estimation/linear/complex_math.h"
#include "estimation/linear/lanes.h"
#include "estimation/rows/border_evidence.h"
#include "grid/tolerances.h"

namespace gridse::estimation {

inline constexpr Index kNoIndex = std::numeric_limits<Index>::max();
inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

// A terminal is a bus without an impedance to a real one. It gives an appliance, or all of a bus's, a balance of its
// own. A load factor is the relative error that the priors of a feeder's loads or generators share (rows/load_prior.h).
// A neutral's voltage is near 0. It has no angle or relative step, so it does not count as a voltage.
enum class VariableKind : std::uint8_t {
  kBusVoltage,
  kTerminalVoltage,
  kTerminalCurrent,
  kBranchCurrent,
  kLoadFactor,
  kNeutralVoltage,
};

struct Variable {
  Id id = 0;  // of its bus, appliance, branch or feeder
  VariableKind kind = VariableKind::kBusVoltage;
  std::uint8_t branch_kind = 0;  // or the appliance kind of a load factor
  bool is_angle_reference = false;
  // The zone that owns the bus has delivered a reading, or has no sensors.
  bool has_live_owner = false;
  // The first column of its zone's factor and of its feeder's (rows/anchors.h). Each higher level selects its own.
  bool is_anchor = false;
  // Of a current between two feeders: how many of them it neither supplies nor is determined by. At 2 it is a free tie.
  std::uint8_t tie_side_count = 0;
  Index fragment = 0;
  float systematic_sigma = 0;  // of the bus, from the zone that owns it
  BorderEvidence evidence;
  // The number of its conductor, wire, leg or channel among those with its ID. It is 0 in a balanced plan.
  std::uint8_t conductor = 0;
  // The number of the conductor at its feeder's root with which it mostly turns (level/frame_alignment.h), or 0.
  std::uint8_t phase = 0;

  [[nodiscard]] bool is_voltage() const { return kind <= VariableKind::kTerminalVoltage; }
  [[nodiscard]] std::uint32_t get_kind_code() const {
    return (64U * conductor) + (8U * branch_kind) + static_cast<std::uint32_t>(kind);
  }
  // Equal in every zone that has the variable.
  [[nodiscard]] std::uint64_t get_key() const {
    return (std::uint64_t{get_kind_code()} << 32U) + static_cast<std::uint32_t>(id);
  }
};

// V is the voltage of the first term, and I the sum of coefficient * variable over the terms.
enum class RowKind : std::uint8_t {
  kVoltage,           // |V| and arg V
  kPower,             // V conj(I)
  kLocalCurrent,      // V conj(I) / |V|
  kGlobalCurrent,     // I
  kCurrentMagnitude,  // |I|
  kInjection,         // V conj(I), for all currents that leave a bus
  kBoundary,          // the same for one branch, at the end whose zone is not part of the problem
  kDrop,              // conj(V) I = 0, whose terms are the to voltage, the from voltage and the current
  kLoadFactor,        // I = 0, whose only term is the factor
  kUnbalance,         // conj(V) I = 0, whose terms are the voltages of a source's first leg and of another
};

// For rows that are ordered by kind: the index of the first of each kind, and then their number.
using RowOffsets = std::array<Index, static_cast<std::size_t>(RowKind::kUnbalance) + 2>;

// A coefficient in the observability model (level/observability.h): (real + imaginary sqrt(-3)) / kWhole. The parts
// that conductors at multiples of 30 degrees have in the voltage of a coil are such numbers.
struct Share {
  static constexpr std::int8_t kWhole = 12;
  std::int8_t real = 0;
  std::int8_t imaginary = 0;
};

inline constexpr Share kPositiveShare{Share::kWhole};
inline constexpr Share kNegativeShare{-Share::kWhole};

struct Term {
  Index variable = 0;
  Share share;
  Complex coefficient;
};

// Each Vector2 has an entry for both components of the equation.
struct Row {
  Vector2 value{};
  // If the row is good, with the tolerances of a reading. Infinite for a component that was not delivered.
  Vector2 variance{kInfinity, kInfinity};
  // The mean and the variance that replace those if the row is faulty, or if it is an injection without a reading.
  // The boundary at a feeder's head has the feeder's losses here (level/frame_alignment.h), and a voltage the
  // magnitude that the solution should give (widen_voltage).
  Vector2 fallback{};
  Vector2 fault_variance{};
  double prior_odds = 0;  // of a fault

  // The state of the sweeps (error_model/faults.h).
  double fault_probability = 0;
  Vector2 total_variance{kInfinity, kInfinity};
  Vector2 suspected_error_squares{};

  // Each tolerance adds its square times an error size to the variance. Drop rows have other shapes (get_error_shape).
  std::array<float, 2> error_sizes{};
  std::array<grid::Tolerance, 2> error_classes{};
  grid::Tolerance fault_class = grid::Tolerance::kSensorFault;
  RowKind kind = RowKind::kVoltage;
  float predicted_variance = 0;  // of its first component, by the other rows
  float prediction_error = 0;    // of a voltage: its magnitude minus that prediction
  float capacity = 0;            // the power that its branch or bus can carry
  float tap_range = 0;           // the largest relative error that the ratio of a tap changer can have
  Index first_term = 0;
  Index term_count = 0;
  // The couplings follow the other terms. Those of a drop start with the currents of its mutual impedances.
  std::uint16_t coupling_count = 0;
  std::uint8_t mutual_count = 0;
  // A balance or a drop of a neutral. It has 1 in place of V.
  bool is_neutral = false;
  // Of an injection whose mean is a prior: its target is higher by `base_power` times the variable `load_factor`, if it
  // has one. For every soft prior, the magnitude of `base_power` is its usual size.
  Index load_factor = kNoIndex;
  std::complex<float> base_power;
  // An assumption, which may widen if the other rows contradict it: a pseudo value, the prior of an injection that
  // rests on a specified power, or that of a load factor.
  bool has_soft_prior = false;
  // Of a pseudo observation or an ammeter: its level has tested it and given it its weight.
  bool is_admitted = false;
  // Of a tap: the consecutive sweeps in which the other rows have shown an error of more than one step.
  std::uint8_t large_error_count = 0;
  // The other rows of its level would reveal a fault.
  bool is_checked = false;
  // It goes to the next level beside the factor.
  bool is_deferred = false;
  // A flow at a boundary that this level has rejected. The factor then says nothing about that current, so that the
  // other side judges the sensor independently, and a wrong switch state here cannot spread.
  bool is_disputed = false;
  // Its zone would have eliminated it, but the feeder coordinator has taken all rows of its zones.
  bool is_stacked = false;

  [[nodiscard]] bool is_balance() const { return kind == RowKind::kInjection || kind == RowKind::kBoundary; }
  // Unlike a balance or a drop, it may be left out without leaving a variable undetermined.
  [[nodiscard]] bool is_observation() const { return kind < RowKind::kInjection; }
  [[nodiscard]] bool is_flow() const { return is_observation() && kind != RowKind::kVoltage; }
  [[nodiscard]] bool is_pseudo_observation() const { return has_soft_prior && is_observation(); }
  // For a drop.
  [[nodiscard]] bool is_transformer() const { return error_sizes[1] > 0; }
  [[nodiscard]] bool is_rejected() const { return fault_probability > 0.5; }
  [[nodiscard]] bool is_delivered(int component) const { return variance[component] < kInfinity; }
  [[nodiscard]] bool is_weightless() const { return total_variance[0] == kInfinity && total_variance[1] == kInfinity; }
  [[nodiscard]] bool is_phasor() const { return kind == RowKind::kVoltage && total_variance[1] < kInfinity; }
  // The value that the solution should give.
  [[nodiscard]] Vector2 get_target() const {
    return is_rejected() || kind == RowKind::kVoltage ? fallback : Vector2{variance < kInfinity ? value : fallback};
  }
};

// `terms` are the row's without its couplings, here and below.
inline std::span<const Term> add_couplings(const Row& row, std::span<const Term> terms) {
  return {terms.data(), terms.size() + row.coupling_count};
}

// For a drop row.
inline std::span<const Term> get_mutual_terms(const Row& row, std::span<const Term> terms) {
  return {terms.data() + terms.size(), row.mutual_count};
}

inline Complex get_row_voltage(const Row& row, std::span<const Term> terms, std::span<const Complex> values) {
  return row.is_neutral ? 1 : values[terms[0].variable];
}

struct Linearization {
  Vector2 residual;  // target minus computed
  Matrix2 by_sum;
  Matrix2 by_voltage;  // other than through the sum
  // Of a drop: the relative error of the resistances, which are in the terms from 2 to before `impedance_end`.
  double resistance_error = 0;
  std::size_t impedance_end = 0;

  [[nodiscard]] Matrix2 differentiate(std::span<const Term> terms, std::size_t index) const {
    Complex coefficient = terms[index].coefficient;
    if (index >= 2 && index < impedance_end) coefficient += coefficient.real() * resistance_error;
    const Matrix2 derivative = by_sum * Matrix2::create_product(to_vector(coefficient));
    return index == 0 ? derivative + by_voltage : derivative;
  }
};

inline Vector2 sum_products(std::span<const Term> terms, const Complex* values) {
  // The products with the real and with the imaginary parts of the coefficients.
  Vector2 real{};
  Vector2 imaginary{};
  for (const Term& term : terms) {
    const auto value = std::bit_cast<Vector2>(values[term.variable]);
    real += value * term.coefficient.real();
    imaginary += value * term.coefficient.imag();
  }
  return real + multiply_by_imaginary_unit(imaginary);
}

inline Complex sum_terms(std::span<const Term> terms, std::span<const Complex> values) {
  return to_complex(sum_products(terms, values.data()));
}

inline double compute_angle_residual(const Row& row, Complex voltage) {
  return row.is_delivered(1) ? wrap_angle(row.value[1] - compute_angle(voltage)) : 0;
}

inline Linearization linearize_voltage(const Row& row, Complex voltage) {
  const double magnitude = compute_magnitude(voltage);
  const double scale = 1 / magnitude;
  const Vector2 unit = to_vector(voltage) * scale;
  return {Vector2{row.fallback[0] - magnitude, compute_angle_residual(row, voltage)}, Matrix2{},
          Matrix2::create_from_columns(unit, multiply_by_imaginary_unit(unit) * scale).transpose()};
}

inline Linearization linearize_row(const Row& row, std::span<const Term> terms, std::span<const Complex> values) {
  const Complex voltage = get_row_voltage(row, terms, values);
  const Vector2 target = row.get_target();
  if (row.kind == RowKind::kVoltage) return linearize_voltage(row, voltage);
  const Complex sum = sum_terms(add_couplings(row, terms), values);
  switch (row.kind) {
    case RowKind::kLocalCurrent: {
      const Complex unit = normalize(voltage);
      const Complex current = unit * std::conj(sum);
      return {target - to_vector(current), Matrix2::create_conjugate_product(to_vector(unit)),
              Matrix2::create_outer_product(to_vector(Complex(0, 1) * current),
                                            to_vector(Complex(0, 1) / std::conj(voltage)))};
    }
    case RowKind::kGlobalCurrent:
    case RowKind::kLoadFactor:
      return {target - to_vector(sum), Matrix2::create_identity(), Matrix2{}};
    case RowKind::kCurrentMagnitude:
      return {Vector2{target[0] - compute_magnitude(sum), 0},
              Matrix2::create_outer_product(Vector2{1, 0}, to_vector(normalize(sum))), Matrix2{}};
    case RowKind::kDrop:
    case RowKind::kUnbalance:
      return {target - to_vector(std::conj(voltage) * sum), Matrix2::create_product(to_vector(std::conj(voltage))),
              Matrix2{}};
    default:
      return {target - to_vector(voltage * std::conj(sum)), Matrix2::create_conjugate_product(to_vector(voltage)),
              row.is_neutral ? Matrix2{} : Matrix2::create_product(to_vector(std::conj(sum)))};
  }
}

// For a drop row: its derivative by the relative error of a line's resistance.
inline Vector2 get_resistive_drop(const Row& row, std::span<const Term> terms, std::span<const Complex> values) {
  if (row.is_transformer()) return Vector2{};
  const Complex factor = std::conj(get_row_voltage(row, terms, values));
  const auto compute_drop = [&](const Term& term) {
    return to_vector(factor * values[term.variable]) * term.coefficient.real();
  };
  Vector2 drop = compute_drop(terms[2]);
  for (const Term& term : get_mutual_terms(row, terms)) drop += compute_drop(term);
  return drop;
}

// Returns the covariance that the tolerance of its impedance adds to a drop row, per squared unit. `drop` is
// conj(V) Z I. An impedance is a third as uncertain in its angle as in its magnitude.
inline Matrix2 compute_impedance_shape(Vector2 drop, double size) {
  const Matrix2 along = Matrix2::create_outer_product(drop, drop);
  return (along * (size * (8.0 / 9)))
      .add_diagonal(Vector2{} + (sum_entries(along.get_diagonal()) * (size * (1.0 / 9))));
}

// Returns the covariance that row.error_classes[index] adds per squared unit.
inline Matrix2 get_error_shape(const Row& row, std::size_t index, std::span<const Term> terms,
                               std::span<const Complex> values) {
  const double size = row.error_sizes[index];
  if (row.kind != RowKind::kDrop) return Matrix2::create_identity() * size;
  const Complex voltage = get_row_voltage(row, terms, values);
  if (index == 1) return Matrix2::create_symmetric(size * square(compute_squared_magnitude(voltage)), 0, 0);
  Vector2 drop = multiply_complex(to_vector(values[terms[2].variable]), to_vector(terms[2].coefficient));
  if (row.mutual_count > 0) drop += sum_products(get_mutual_terms(row, terms), values.data());
  return compute_impedance_shape(multiply_complex(drop, conjugate_vector(to_vector(voltage))), size);
}

}  // namespace gridse::estimation
