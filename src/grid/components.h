#pragma once

// The power-grid-model (PGM) components as plain structs, in SI units and under PGM's attribute names. Elements refer
// to each other by ID. An optional attribute whose default is a constant holds that constant; the others are empty.

#include <array>
#include <optional>
#include <string_view>

// GCC 12 reports an impossible overread when a small_vector of one element is moved.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wstringop-overread"
#endif
#include <boost/container/small_vector.hpp>
#pragma GCC diagnostic pop

#include "grid/types.h"

namespace gridse::grid {

// The numeric values are stored.
enum class Component : std::uint8_t {
  kNode,
  kLine,
  kLink,
  kGenericBranch,
  kTransformer,
  kThreeWindingTransformer,
  kShunt,
  kSource,
  kSymLoad,
  kAsymLoad,
  kSymGenerator,
  kAsymGenerator,
  kSymVoltageSensor,
  kAsymVoltageSensor,
  kSymPowerSensor,
  kAsymPowerSensor,
  kSymCurrentSensor,
  kAsymCurrentSensor,
  kAsymLine,
};
inline constexpr std::size_t kComponentCount = static_cast<std::size_t>(Component::kAsymLine) + 1;

// Returns the component's name in PGM JSON, such as "sym_gen".
std::string_view get_component_name(Component component);
std::optional<Component> find_component(std::string_view name);

// The numeric values of the next four enumerations are PGM's.
enum class Winding : std::uint8_t { kWye, kGroundedWye, kDelta, kZigzag, kGroundedZigzag };
enum class LoadType : std::uint8_t { kConstantPower, kConstantImpedance, kConstantCurrent };
enum class AngleType : std::uint8_t { kLocal, kGlobal };
enum class TerminalType : std::uint8_t {
  kBranchFrom,
  kBranchTo,
  kSource,
  kShunt,
  kLoad,
  kGenerator,
  kSide1,
  kSide2,
  kSide3,
  kNode,
};

inline constexpr std::size_t kPhaseCount = 3;

struct Node {
  Id id = 0;
  double u_rated = 0;  // line to line

  bool operator==(const Node&) const = default;
};

struct Line {
  Id id = 0;
  Id from_node = 0, to_node = 0;
  bool from_status = true, to_status = true;
  double r1 = 0, x1 = 0, c1 = 0, tan1 = 0;
  std::optional<double> i_n;
  std::optional<double> r0, x0, c0, tan0;

  bool operator==(const Line&) const = default;
};

// The lower triangle of a symmetric matrix over the conductors a, b, c and n, by rows: aa, ba, bb, ca, ... nn.
using ConductorMatrix = std::array<std::optional<double>, 10>;
inline constexpr std::size_t kFirstNeutralEntry = 6;

struct AsymLine {
  Id id = 0;
  Id from_node = 0, to_node = 0;
  bool from_status = true, to_status = true;
  ConductorMatrix r, x, c;       // only a line with a wiring may lack phases
  std::optional<double> c0, c1;  // together they replace c
  std::optional<double> i_n;

  bool operator==(const AsymLine&) const = default;
};

struct Link {
  Id id = 0;
  Id from_node = 0, to_node = 0;
  bool from_status = true, to_status = true;

  bool operator==(const Link&) const = default;
};

struct GenericBranch {
  Id id = 0;
  Id from_node = 0, to_node = 0;
  bool from_status = true, to_status = true;
  double r1 = 0, x1 = 0, g1 = 0, b1 = 0;
  double k = 1, theta = 0;
  std::optional<double> sn;

  bool operator==(const GenericBranch&) const = default;
};

struct Transformer {
  Id id = 0;
  Id from_node = 0, to_node = 0;
  bool from_status = true, to_status = true;
  double u1 = 0, u2 = 0, sn = 0, uk = 0, pk = 0, i0 = 0, p0 = 0;
  Winding winding_from = Winding::kWye, winding_to = Winding::kWye;
  int clock = 0;
  int tap_side = 0;            // 0 from, 1 to
  std::optional<int> tap_pos;  // defaults to tap_nom; not yet clamped into the tap range
  int tap_min = 0, tap_max = 0, tap_nom = 0;
  double tap_size = 0;
  std::optional<double> uk_min, uk_max, pk_min, pk_max;  // default to uk and pk
  std::optional<double> r_grounding_from, x_grounding_from, r_grounding_to, x_grounding_to;
  std::optional<double> i0_zero_sequence, p0_zero_sequence;

  bool operator==(const Transformer&) const = default;
};

// The attributes node_i, status_i, ui, sn_i, winding_i, r_grounding_i and x_grounding_i.
struct TransformerSide {
  Id node = 0;
  bool status = true;
  double u = 0, sn = 0;
  Winding winding = Winding::kWye;
  std::optional<double> r_grounding, x_grounding;

  bool operator==(const TransformerSide&) const = default;
};

// The attributes uk_ij, pk_ij and their values at the ends of the tap range.
struct WindingPair {
  double uk = 0, pk = 0;
  std::optional<double> uk_min, uk_max, pk_min, pk_max;

  bool operator==(const WindingPair&) const = default;
};

struct ThreeWindingTransformer {
  Id id = 0;
  std::array<TransformerSide, 3> sides;
  std::array<WindingPair, 3> pairs;  // 12, 13, 23
  double i0 = 0, p0 = 0;
  int clock_12 = 0, clock_13 = 0;
  int tap_side = 0;  // index into `sides`
  std::optional<int> tap_pos;
  int tap_min = 0, tap_max = 0, tap_nom = 0;
  double tap_size = 0;

  bool operator==(const ThreeWindingTransformer&) const = default;
};

struct Shunt {
  Id id = 0;
  Id node = 0;
  bool status = true;
  double g1 = 0, b1 = 0;
  std::optional<double> g0, b0;

  bool operator==(const Shunt&) const = default;
};

struct Source {
  Id id = 0;
  Id node = 0;
  bool status = true;
  std::optional<double> u_ref;
  double u_ref_angle = 0, sk = 1e10, rx_ratio = 0.1, z01_ratio = 1;

  bool operator==(const Source&) const = default;
};

template <typename Power>
struct LoadOrGenerator {
  Id id = 0;
  Id node = 0;
  bool status = true;
  LoadType type = LoadType::kConstantPower;
  Power p_specified, q_specified;

  bool operator==(const LoadOrGenerator&) const = default;
};
using SymLoadOrGenerator = LoadOrGenerator<std::optional<double>>;
using AsymLoadOrGenerator = LoadOrGenerator<std::array<std::optional<double>, kPhaseCount>>;

// The updatable attributes of a symmetric sensor, or of one phase of an asymmetric sensor.
//
//   sensor    measured                       sigma        component_sigma
//   voltage   u_measured, u_angle_measured   u_sigma
//   power     p_measured, q_measured         power_sigma  p_sigma, q_sigma
//   current   i_measured, i_angle_measured                i_sigma, i_angle_sigma
struct SensorValues {
  std::array<std::optional<double>, 2> measured;
  std::optional<double> sigma;
  std::array<std::optional<double>, 2> component_sigma;

  bool operator==(const SensorValues&) const = default;
};

struct Sensor {
  Id id = 0;
  Component component = Component::kSymVoltageSensor;
  Id measured_object = 0;
  TerminalType measured_terminal_type = TerminalType::kNode;  // kNode for a voltage sensor
  AngleType angle_measurement_type = AngleType::kLocal;       // current sensors only
  // One entry if symmetric, else three. An asymmetric sensor's scalar attributes are in the first.
  boost::container::small_vector<SensorValues, 1> phases{SensorValues{}};

  bool operator==(const Sensor&) const = default;
};

enum class Quantity : std::uint8_t { kVoltage, kPower, kCurrent };

constexpr bool is_sensor(Component component) {
  return component >= Component::kSymVoltageSensor && component <= Component::kAsymCurrentSensor;
}

constexpr bool is_asymmetric_sensor(Component component) {
  return component == Component::kAsymVoltageSensor || component == Component::kAsymPowerSensor ||
         component == Component::kAsymCurrentSensor;
}

constexpr Quantity get_quantity(Component sensor_component) {
  if (sensor_component >= Component::kSymCurrentSensor) {
    return Quantity::kCurrent;
  }
  return sensor_component >= Component::kSymPowerSensor ? Quantity::kPower : Quantity::kVoltage;
}

}  // namespace gridse::grid
