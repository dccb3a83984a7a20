#pragma once

// Measurement models. The unknowns of a bus are the real and imaginary part of x in V = V0 (1 + x): rectangular
// coordinates, turned so that the first is the relative magnitude and the second the angle at the linearization point.

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "estimation/linear/matrix_list.h"
#include "estimation/linear/residue.h"

namespace gridse::estimation {

// The norm of a row that stands for an exact constraint: it holds to 1e-12 pu of voltage.
inline constexpr double kConstraintWeight = 1e12;

// V is the voltage of the first term's bus, and I the sum of admittance * voltage over the terms.
enum class MeasurementKind : std::uint8_t {
  kMagnitude,       // |V|
  kAngle,           // arg V
  kReferenceAngle,  // arg V, exactly 0
  kPower,           // V conj(I)
  kLocalCurrent,    // V conj(I) / |V|
  kGlobalCurrent,   // I
  kZeroInjection,   // I, exactly 0
};

enum class MeasurementState : std::uint8_t {
  kActive,
  kDeferred,     // sent to the next level beside the factor, since this level cannot check it
  kRejected,     // contradicts the other measurements
  kImplausible,  // outside the physically possible range
  kUnused,       // absent, or not evidently wrong but not usable
};

// What most likely made a rejected measurement fail.
enum class FaultCause : std::uint8_t {
  kSensor,
  kUnclear,       // another measurement explains the residuals almost as well, or no sensor fault is this large
  kClosedSwitch,  // a branch at its bus is closed, though reported open
};

struct Term {
  Index bus = 0;
  Complex admittance;
  // The coefficients of this bus's two unknowns in the two rows of the observability model: the network without load
  // or shunts, with a random admittance for each branch. The first row is (g, -b), the second (b, g).
  Residue generic_conductance;
  Residue generic_susceptance;

  void add_coefficients(const Term& other) {
    admittance += other.admittance;
    generic_conductance = generic_conductance + other.generic_conductance;
    generic_susceptance = generic_susceptance + other.generic_susceptance;
  }
  bool operator==(const Term&) const = default;
};

// One sensor's additive share of a measured value.
struct Contribution {
  Index sensor = 0;  // index into ZonePlan::sensors
  Complex value;
};

struct Measurement {
  MeasurementKind kind = MeasurementKind::kMagnitude;
  MeasurementState state = MeasurementState::kActive;
  // Only the substation coordinator sees the readings that check it.
  bool needs_substation : 1 = false;
  // So unlike its neighbors that it is left out until the substation coordinator has found it consistent.
  bool is_outsized : 1 = false;
  // An injection at a bus where a branch with an open end is attached.
  bool is_at_open_branch : 1 = false;
  FaultCause cause = FaultCause::kSensor;
  Index bus = 0;  // of the first term
  Complex value;
  std::array<double, 2> weights{};  // 1 / sigma of the real and imaginary part; 0 where absent
  // For an injection: the impedance, in pu, between its bus and the feeder's root. It scales the step control that
  // replaces the injection's absent or rejected rows.
  double path_impedance = 0;
  Index first_term = 0;
  Index term_count = 0;
  Index first_contribution = 0;
  Index contribution_count = 0;

  [[nodiscard]] std::size_t get_row_count() const { return kind < MeasurementKind::kPower ? 1 : 2; }
  [[nodiscard]] bool is_active() const { return state == MeasurementState::kActive; }
  // Whether no level uses one of its rows.
  [[nodiscard]] bool has_missing_row() const {
    return is_active() ? weights[0] == 0 || weights[get_row_count() - 1] == 0 : state != MeasurementState::kDeferred;
  }
  // Except that of a source.
  [[nodiscard]] bool is_injection() const { return path_impedance > 0 || kind == MeasurementKind::kZeroInjection; }
  [[nodiscard]] bool is_unmeasured_injection() const { return has_missing_row() && path_impedance > 0; }
  [[nodiscard]] bool is_constraint() const {
    return kind == MeasurementKind::kReferenceAngle || kind == MeasurementKind::kZeroInjection;
  }
};

// Returns `item` with each absent or inactive row reading zero. If it is an unmeasured injection, such a row has the
// weight `voltage_weight` on the voltage that it drops, else none.
inline Measurement replace_unmeasured_rows(Measurement item, double voltage_weight) {
  const double weight = item.is_unmeasured_injection() ? voltage_weight * item.path_impedance : 0;
  const std::array is_measured{item.is_active() && item.weights[0] > 0, item.is_active() && item.weights[1] > 0};
  item.value = {is_measured[0] ? item.value.real() : 0, is_measured[1] ? item.value.imag() : 0};
  item.weights = {is_measured[0] ? item.weights[0] : weight, is_measured[1] ? item.weights[1] : weight};
  return item;
}

struct MeasurementSet {
  std::vector<Measurement> items;
  // Shared between sets until one of them appends a measurement. Null if there is none.
  std::shared_ptr<std::vector<Term>> terms;
  std::vector<Contribution> contributions;

  [[nodiscard]] std::span<const Term> get_terms(const Measurement& item) const {
    return {terms->data() + item.first_term, item.term_count};
  }
  [[nodiscard]] std::span<const Contribution> get_contributions(const Measurement& item) const {
    return std::span(contributions).subspan(item.first_contribution, item.contribution_count);
  }

  Measurement& append_measurement(Measurement item, std::span<const Term> item_terms,
                                  std::span<const Contribution> item_contributions);
  // Appends an item of `source`, with each bus b replaced by bus_map[b].
  Measurement& append_copy(const MeasurementSet& source, const Measurement& item, std::span<const Index> bus_map);
};

// Without the overflow protection of std::abs and std::norm, which costs ten times as much.
inline double compute_squared_magnitude(Complex value) {
  return (value.real() * value.real()) + (value.imag() * value.imag());
}
inline double compute_magnitude(Complex value) { return std::sqrt(compute_squared_magnitude(value)); }

// std::arg to within 5e-16 rad, in a third of its time and with the same bits on every CPU.
double compute_angle(Complex value);

inline Complex get_bus_step(std::span<const double> steps, std::size_t bus) {
  return {steps[kUnknownsPerBus * bus], steps[(kUnknownsPerBus * bus) + 1]};
}

// Returns measured minus computed. Angles are wrapped.
Complex compute_residual(const Measurement& item, std::span<const Term> terms, std::span<const Complex> voltages);

enum class Linearization : std::uint8_t {
  kExact,
  // At a start point the computed currents mean nothing, so the derivative takes them as zero.
  kWithoutCurrents,
  // Exact for measurements. A factor keeps its own derivative by magnitudes and angles (level/frame_alignment.h).
  kPolarFactors,
};

// The weighted row of a measurement with one row, which depends on only the magnitude or only the angle of its bus.
struct VoltageRow {
  double coefficient = 0;
  double right_side = 0;
};

inline VoltageRow linearize_voltage(const Measurement& item, Complex voltage) {
  const double weight = item.weights[0];
  if (item.kind != MeasurementKind::kMagnitude) [[unlikely]] {
    return {weight, weight * compute_residual(item, std::array<Term, 1>{}, {&voltage, 1}).real()};
  }
  const double magnitude = compute_magnitude(voltage);
  return {weight * magnitude, weight * (item.value.real() - magnitude)};
}

// Writes the weighted Jacobian rows and residuals.
void linearize_measurement(const Measurement& item, std::span<const Term> terms, std::span<const Complex> voltages,
                           Linearization linearization, MatrixView<double> rows);

// Writes the rows of the observability model.
void write_generic_rows(const Measurement& item, std::span<const Term> terms, MatrixView<Residue> rows);

}  // namespace gridse::estimation
