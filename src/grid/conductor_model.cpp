#include "grid/conductor_model.h"

#include <Eigen/LU>
#include <numbers>

#include "common/input_error.h"
#include "grid/planning/branch_model.h"
#include "grid/tap_changer.h"

namespace gridse::grid {
namespace {

using Matrix = Eigen::MatrixXcd;
using std::numbers::sqrt3;

// Wiring::stray of a transformer that does not set it. It defines the voltages to ground behind an ungrounded winding.
constexpr double kDefaultStray = 1e-6;
// The same for the zero sequence of PGM's transformers, relative to the series admittance.
constexpr double kZeroSequenceStray = 1e-8;
// The zero-sequence impedance of a zigzag winding, relative to the short-circuit impedance.
constexpr double kZigzagImpedanceRatio = 0.1;

// The smallest impedance between a side and the star point, relative to that between two sides.
constexpr double kSmallestLegShare = 1e-6;
// A smaller entry of a winding's matrix is 0.
constexpr double kGainRoundingError = 1e-12;

[[noreturn]] void throw_missing_parameter(Component component, Id id, std::string_view names) {
  throw InputError("{} {}: {}: missing; a per-phase calculation needs the zero sequence", get_component_name(component),
                   id, names);
}

// Returns the matrix of `size` transposed phases.
Matrix expand_sequences(Complex zero, Complex positive, std::size_t size) {
  return Matrix::Constant(size, size, (zero - positive) / 3.0) + (positive * Matrix::Identity(size, size));
}

Matrix read_admittance(const Wiring& wiring) {
  const auto size = std::lround(std::sqrt(wiring.admittance.size()));
  return Eigen::Map<const Matrix>(wiring.admittance.data(), size, size).transpose();
}

class ModelBuilder {
 public:
  // `rated_voltages` is by terminal.
  ModelBuilder(std::vector<std::vector<Leg>> terminals, std::vector<double> rated_voltages)
      : terminals_(std::move(terminals)), rated_voltages_(std::move(rated_voltages)) {
    for (std::size_t terminal = 0; terminal < terminals_.size(); ++terminal) {
      for (const Leg leg : terminals_[terminal]) {
        add_pin({static_cast<std::uint8_t>(terminal), leg.first});
        add_pin({static_cast<std::uint8_t>(terminal), leg.second});
      }
    }
    model_.incidence.resize(0, model_.pins.size());
    model_.shunt.setZero(model_.pins.size(), model_.pins.size());
  }

  [[nodiscard]] const std::vector<Leg>& get_legs(std::size_t terminal) const { return terminals_[terminal]; }
  [[nodiscard]] double get_rated_voltage(std::size_t terminal) const { return rated_voltages_[terminal]; }

  // Returns the map from the pins' voltages to those of `legs` at `terminal`, in multiples of `unit_voltage` V.
  [[nodiscard]] Matrix map_legs(std::size_t terminal, const std::vector<Leg>& legs, double unit_voltage) const {
    Matrix map = Matrix::Zero(legs.size(), model_.pins.size());
    const double scale = rated_voltages_[terminal] / sqrt3 / unit_voltage;
    for (std::size_t row = 0; row < legs.size(); ++row) {
      for (std::size_t column = 0; const Pin pin : model_.pins) {
        const int sign = static_cast<int>(pin.conductor == legs[row].first) - (pin.conductor == legs[row].second);
        map(row, column++) = pin.terminal == terminal ? sign * scale : 0;
      }
    }
    return map;
  }
  [[nodiscard]] Matrix map_terminal(std::size_t terminal, double unit_voltage) const {
    return map_legs(terminal, terminals_[terminal], unit_voltage);
  }
  [[nodiscard]] Matrix map_terminal(std::size_t terminal) const {
    return map_terminal(terminal, rated_voltages_[terminal] / sqrt3);
  }

  // Adds drop equations that are not coupled to the earlier ones.
  void add_drops(const Matrix& incidence, const Matrix& impedance) {
    const Eigen::Index size = model_.incidence.rows() + incidence.rows();
    model_.incidence.conservativeResize(size, Eigen::NoChange);
    model_.incidence.bottomRows(incidence.rows()) = incidence;
    model_.impedance.conservativeResizeLike(Matrix::Zero(size, size));
    model_.impedance.bottomRightCorner(incidence.rows(), incidence.rows()) = impedance;
  }

  void add_shunt(const Matrix& map, const Matrix& admittance) { model_.shunt += map.adjoint() * admittance * map; }
  void add_shunt(const Matrix& map, Complex admittance) {
    add_shunt(map, Matrix(admittance * Matrix::Identity(map.rows(), map.rows())));
  }

  ConductorModel take_model() { return std::move(model_); }

 private:
  void add_pin(Pin pin) {
    if (pin.conductor != kGround && std::ranges::count(model_.pins, pin) == 0) {
      model_.pins.push_back(pin);
    }
  }

  std::vector<std::vector<Leg>> terminals_;
  std::vector<double> rated_voltages_;
  ConductorModel model_;
};

// `impedance` is in ohm, and `admittance` is that of the whole line in S.
void add_wires(const Matrix& impedance, const Matrix& admittance, ModelBuilder& builder) {
  const double u_rated = builder.get_rated_voltage(1);
  const Matrix from = builder.map_terminal(0, u_rated / sqrt3);
  const Matrix to = builder.map_terminal(1);
  builder.add_drops(from - to, impedance / compute_base_impedance(u_rated));
  const Matrix half_shunt = 0.5 * compute_base_impedance(u_rated) * admittance;
  builder.add_shunt(from, half_shunt);
  builder.add_shunt(to, half_shunt);
}

void add_line(const Line& line, double angular_frequency, ModelBuilder& builder) {
  if (!std::isfinite(line.r0.value_or(NAN) + line.x0.value_or(NAN) + line.c0.value_or(NAN))) {
    throw_missing_parameter(Component::kLine, line.id, "r0, x0 or c0");
  }
  const std::size_t size = builder.get_legs(0).size();
  const Complex zero_admittance = angular_frequency * *line.c0 * Complex(line.tan0.value_or(0), 1);
  add_wires(expand_sequences({*line.r0, *line.x0}, {line.r1, line.x1}, size),
            expand_sequences(zero_admittance, angular_frequency * line.c1 * Complex(line.tan1, 1), size), builder);
}

// A wire that has parameters but no leg is grounded at both ends, and is eliminated.
void add_line(const AsymLine& line, double angular_frequency, ModelBuilder& builder) {
  std::vector<std::size_t> wires;
  std::ranges::transform(builder.get_legs(0), std::back_inserter(wires), get_phase_index);
  const auto size = std::ssize(wires);
  for (std::size_t wire = 0; wire < kNeutralConductor; ++wire) {
    if (line.r[get_matrix_index(wire, wire)] && std::ranges::count(wires, wire) == 0) {
      wires.push_back(wire);
    }
  }
  const auto read_matrix = [&wires](const ConductorMatrix& entries) {
    return Matrix(Matrix::NullaryExpr(wires.size(), wires.size(), [&](Eigen::Index row, Eigen::Index column) {
      return Complex(entries[get_matrix_index(wires[row], wires[column])].value_or(0));
    }));
  };
  Matrix impedance = read_matrix(line.r) + (Complex(0, 1) * read_matrix(line.x));
  for (Eigen::Index wire = impedance.rows(); wire-- > size;) {
    impedance -= Matrix(impedance.col(wire) * (impedance.row(wire) / impedance(wire, wire)));
  }
  const Matrix capacitance = line.c0 && line.c1 ? expand_sequences(*line.c0, *line.c1, size) : read_matrix(line.c);
  add_wires(impedance.topLeftCorner(size, size), Complex(0, angular_frequency) * capacitance.topLeftCorner(size, size),
            builder);
}

void add_admittance(const Wiring& wiring, ModelBuilder& builder) {
  const double unit_voltage = std::sqrt(kPhaseBasePower);
  const Matrix from = builder.map_terminal(0, unit_voltage);
  const Matrix to = builder.map_terminal(1, unit_voltage);
  Matrix map(from.rows() + to.rows(), from.cols());
  map << from, to;
  builder.add_shunt(map, read_admittance(wiring));
}

// Returns a complex number from its magnitude, which may be negative, and its real part.
Complex make_complex(double magnitude, double real_part) {
  return {real_part, std::copysign(compute_imaginary_part(magnitude, real_part), magnitude)};
}

// The nameplate of a transformer with a wiring. Impedances and admittances are relative to `sn`.
struct Coils {
  std::vector<double> voltages;  // by terminal, without the tap changer
  std::vector<Winding> windings;
  double sn = 0;
  std::vector<Complex> impedances;  // of the drop between the two terminals, or of those from three to the star point
  Complex magnetizing_admittance;
};

void add_coils(const Coils& coils, const TapChanger& tap, const Wiring& wiring, ModelBuilder& builder) {
  const std::size_t core_count = builder.get_legs(0).size();
  const double core_power = coils.sn / static_cast<double>(core_count) / kPhaseBasePower;
  std::vector<Matrix> maps;
  for (std::size_t terminal = 0; terminal < coils.voltages.size(); ++terminal) {
    maps.push_back(builder.map_terminal(terminal, tap.adjust_voltage(terminal, coils.voltages[terminal])));
    std::vector<Leg> coil_ends;
    for (const Leg leg : builder.get_legs(terminal)) {
      coil_ends.insert(coil_ends.end(), {{leg.first}, {leg.second}});
    }
    if (coils.windings[terminal] == Winding::kWye) {
      coil_ends.push_back({builder.get_legs(terminal).front().second});  // the neutral's own share
    }
    builder.add_shunt(builder.map_legs(terminal, coil_ends, coils.voltages[terminal]),
                      Complex(0, -0.5 * core_power * wiring.stray.value_or(kDefaultStray)));
  }
  builder.add_shunt(maps[1], core_power * coils.magnetizing_admittance);
  const Matrix last = maps.size() == 2 ? maps[1] : builder.map_terminal(kStarTerminal);
  for (std::size_t terminal = 0; const Complex impedance : coils.impedances) {
    builder.add_drops(maps[terminal++] - last, Matrix::Identity(last.rows(), last.rows()) * (impedance / core_power));
  }
}

template <typename WindingPairOrTransformer>
Complex compute_short_circuit_impedance(const WindingPairOrTransformer& pair, double sn, const TapChanger& tap) {
  return make_complex(tap.interpolate_value(pair.uk, pair.uk_min, pair.uk_max),
                      tap.interpolate_value(pair.pk, pair.pk_min, pair.pk_max) / sn);
}

Coils describe_coils(const Transformer& transformer, const TapChanger& tap) {
  return {{transformer.u1, transformer.u2},
          {transformer.winding_from, transformer.winding_to},
          transformer.sn,
          {compute_short_circuit_impedance(transformer, transformer.sn, tap)},
          make_complex(-transformer.i0, transformer.p0 / transformer.sn)};
}

Coils describe_coils(const ThreeWindingTransformer& transformer, const TapChanger& tap) {
  const auto& [first, second, third] = transformer.sides;
  const auto compute_impedance = [&](std::size_t pair, double sn) {
    return compute_short_circuit_impedance(transformer.pairs[pair], sn, tap) * (first.sn / sn);
  };
  const Complex z12 = compute_impedance(0, std::min(first.sn, second.sn));
  const Complex z13 = compute_impedance(1, std::min(first.sn, third.sn));
  const Complex common = 0.5 * (z12 + z13 - compute_impedance(2, std::min(second.sn, third.sn)));
  const auto avoid_zero = [limit = kSmallestLegShare * std::abs(z12)](Complex leg) {
    return std::abs(leg) > limit ? leg : Complex(0, limit);
  };
  return {{first.u, second.u, third.u},
          {first.winding, second.winding, third.winding},
          first.sn,
          {avoid_zero(common), avoid_zero(z12 - common), avoid_zero(z13 - common)},
          make_complex(-transformer.i0, transformer.p0 / first.sn)};
}

// A two-winding transformer or a leg, as PGM defines it by symmetrical components. Admittances are on the to-side base.
struct SequenceTransformer {
  std::array<std::size_t, 2> terminals{};
  BranchModel positive;
  int clock = 0;
  std::array<Winding, 2> windings{};
  std::array<Complex, 2> grounding_impedances;  // in ohm
  Complex zero_shunt_admittance;
};

// Returns the admittance to ground of a side through which no zero-sequence current passes to the other side.
Complex compute_grounding_admittance(const SequenceTransformer& transformer, std::size_t end, Complex grounding) {
  const Complex series = transformer.positive.series_admittance;
  const bool is_opposite_delta = transformer.windings[1 - end] == Winding::kDelta;
  Complex admittance = 0;
  if (transformer.windings[end] == Winding::kGroundedWye) {
    admittance = transformer.zero_shunt_admittance + (is_opposite_delta ? series : 0);
  } else if (transformer.windings[end] == Winding::kGroundedZigzag) {
    admittance = series / kZigzagImpedanceRatio;
  }
  return admittance == 0.0 ? Complex(0, -kZeroSequenceStray * std::abs(series))
                           : admittance / (1.0 + (admittance * grounding));
}

// Returns the matrix that multiplies the zero sequence by `zero`, the positive one by `positive`, and the negative one
// by its conjugate.
Matrix expand_gains(double zero, Complex positive) {
  return Matrix::NullaryExpr(kPhaseCount, kPhaseCount, [&](Eigen::Index row, Eigen::Index column) {
    const double entry = (zero + (2 * (positive * get_phase_rotation(kPhaseCount + row - column)).real())) / 3;
    return Complex(std::abs(entry) > kGainRoundingError ? entry : 0);
  });
}

bool has_zero_sequence_path(const SequenceTransformer& transformer, std::size_t end) {
  return transformer.windings[end] == Winding::kGroundedZigzag ||
         (transformer.windings[end] == Winding::kGroundedWye && transformer.windings[1 - end] == Winding::kDelta);
}

// Each of the three drops is one core: its coil is a phase to ground at a grounded end, and else between two phases.
void add_sequences(const SequenceTransformer& transformer, ModelBuilder& builder) {
  const Complex ratio = transformer.positive.ratio;
  const Complex impedance = 1.0 / transformer.positive.series_admittance;
  const auto refer_grounding = [&](std::size_t end) {
    const double base_impedance = compute_base_impedance(builder.get_rated_voltage(transformer.terminals[end]));
    return 3.0 * transformer.grounding_impedances[end] / base_impedance / (end == 0 ? std::norm(ratio) : 1);
  };
  std::array<double, 2> zero_gains{};
  std::array<Complex, 2> zero_shunts;
  Complex zero_impedance = impedance;
  Complex rotation = Complex(sqrt3, 1) / 2.0;  // from the to end's positive sequence to its coil
  if (std::ranges::count(transformer.windings, Winding::kGroundedWye) == 2) {
    zero_gains = {(transformer.clock + 12) % 4 == 2 ? -1.0 : 1.0, 1};
    zero_shunts.fill(0.5 * transformer.zero_shunt_admittance);
    zero_impedance += refer_grounding(0) + refer_grounding(1);
    rotation = 1;
  } else {
    for (const std::size_t end : {0, 1})
      zero_shunts[end] = compute_grounding_admittance(transformer, end, refer_grounding(end));
    if (const std::size_t end = has_zero_sequence_path(transformer, 1) ? 1 : 0;
        has_zero_sequence_path(transformer, end)) {
      zero_gains[end] = 1;
      zero_impedance = 1.0 / std::exchange(zero_shunts[end], 0);
      rotation = end == 1 ? 1 : ratio / std::abs(ratio);
    }
  }
  const std::array<Matrix, 2> ends{builder.map_terminal(transformer.terminals[0]) / std::abs(ratio),
                                   builder.map_terminal(transformer.terminals[1])};
  builder.add_drops((expand_gains(zero_gains[0], rotation * std::abs(ratio) / ratio) * ends[0]) -
                        (expand_gains(zero_gains[1], rotation) * ends[1]),
                    expand_sequences(zero_impedance, impedance, kPhaseCount));
  for (const std::size_t end : {0, 1})
    builder.add_shunt(ends[end],
                      expand_sequences(zero_shunts[end], 0.5 * transformer.positive.shunt_admittance, kPhaseCount));
}

void add_sequences(const Transformer& transformer, ModelBuilder& builder) {
  const auto compute_model = [&](const Transformer& nameplate) {
    return compute_transformer_model(nameplate, builder.get_rated_voltage(0), builder.get_rated_voltage(1));
  };
  Transformer zero = transformer;
  zero.i0 = transformer.i0_zero_sequence.value_or(transformer.i0);
  // By default, the additional magnetizing current adds its copper loss.
  zero.p0 = transformer.p0_zero_sequence.value_or(
      transformer.p0 + (transformer.pk * ((zero.i0 * zero.i0) - (transformer.i0 * transformer.i0))));
  add_sequences({{0, 1},
                 compute_model(transformer),
                 transformer.clock,
                 {transformer.winding_from, transformer.winding_to},
                 {Complex(transformer.r_grounding_from.value_or(0), transformer.x_grounding_from.value_or(0)),
                  Complex(transformer.r_grounding_to.value_or(0), transformer.x_grounding_to.value_or(0))},
                 compute_model(zero).shunt_admittance},
                builder);
}

// The first leg is grounded at both ends, and the others end in the winding type of side 1.
void add_sequences(const ThreeWindingTransformer& transformer, ModelBuilder& builder) {
  for (std::size_t index = 0; const TransformerSide& side : transformer.sides) {
    const BranchModel model =
        compute_leg_model(transformer, index, builder.get_rated_voltage(index), builder.get_rated_voltage(0));
    add_sequences({{index, kStarTerminal},
                   model,
                   std::array{0, -transformer.clock_12, -transformer.clock_13}[index],
                   index == 0 ? std::array{Winding::kGroundedWye, Winding::kGroundedWye}
                              : std::array{side.winding, transformer.sides[0].winding},
                   {Complex(side.r_grounding.value_or(0), side.x_grounding.value_or(0)), 0},
                   model.shunt_admittance},
                  builder);
    ++index;
  }
}

template <typename Branch>
ConductorModel build_model(const Network& network, const ElementIndex& index, const Branch& branch) {
  std::vector<double> rated_voltages;
  for (const Id node : list_terminal_nodes(branch)) {
    rated_voltages.push_back(network.nodes[index.get_element(node).index].u_rated);
  }
  const bool has_wiring = network.wirings.find_wiring(branch.id) != nullptr;
  const Wiring& wiring = get_wiring(network, branch.id, rated_voltages.size());
  std::vector<std::vector<Leg>> terminals = wiring.terminals;
  if (terminals.size() == kStarTerminal) {
    std::vector<Leg>& cores = terminals.emplace_back();
    while (cores.size() < wiring.terminals.front().size()) cores.push_back({static_cast<Conductor>(cores.size() + 1)});
    rated_voltages.push_back(rated_voltages.front());
  }
  ModelBuilder builder(std::move(terminals), std::move(rated_voltages));
  if constexpr (requires { branch.tap_pos; }) {
    const TapChanger tap(branch);
    has_wiring ? add_coils(describe_coils(branch, tap), tap, wiring, builder) : add_sequences(branch, builder);
  } else if constexpr (std::is_same_v<Branch, Link>) {
    const Matrix incidence = builder.map_terminal(0) - builder.map_terminal(1);
    builder.add_drops(incidence, Matrix::Identity(incidence.rows(), incidence.rows()) / kLinkModel.series_admittance);
  } else if constexpr (std::is_same_v<Branch, GenericBranch>) {
    if (!has_wiring) {
      throw_missing_parameter(Component::kGenericBranch, branch.id, "gridse.wiring");
    }
    add_admittance(wiring, builder);
  } else {
    add_line(branch, 2 * std::numbers::pi * network.frequency_hz, builder);
  }
  return builder.take_model();
}

}  // namespace

Eigen::MatrixXcd ConductorModel::compute_admittance() const {
  if (incidence.rows() == 0) {
    return shunt;
  }
  const Eigen::FullPivLU<Matrix> factors(impedance);
  return factors.isInvertible() ? Matrix(shunt + (incidence.adjoint() * factors.solve(incidence)))
                                : Matrix(shunt * Complex(NAN));
}

ConductorModel compute_conductor_model(const Network& network, const ElementIndex& index, ElementLocation location) {
  switch (location.component) {
    case Component::kLine:
      return build_model(network, index, network.lines[location.index]);
    case Component::kAsymLine:
      return build_model(network, index, network.asym_lines[location.index]);
    case Component::kLink:
      return build_model(network, index, network.links[location.index]);
    case Component::kGenericBranch:
      return build_model(network, index, network.generic_branches[location.index]);
    case Component::kTransformer:
      return build_model(network, index, network.transformers[location.index]);
    default:
      return build_model(network, index, network.three_winding_transformers.at(location.index));
  }
}

Complex compute_source_admittance(const Source& source) {
  const Complex direction(source.rx_ratio, -1);
  return direction * (source.sk / kBasePower / std::sqrt(std::norm(direction)));
}

Eigen::MatrixXcd compute_leg_admittance(const Shunt& shunt, const Wiring& wiring, bool has_wiring, double u_rated) {
  if (!wiring.admittance.empty()) {
    return compute_base_impedance(u_rated) * read_admittance(wiring);
  }
  if (!has_wiring && !std::isfinite(shunt.g0.value_or(NAN) + shunt.b0.value_or(NAN))) {
    throw_missing_parameter(Component::kShunt, shunt.id, "g0 or b0");
  }
  const Complex positive = compute_shunt_admittance(shunt, u_rated);
  const Complex zero = has_wiring ? positive : compute_shunt_admittance({.g1 = *shunt.g0, .b1 = *shunt.b0}, u_rated);
  return expand_sequences(zero, positive, wiring.terminals.front().size());
}

Eigen::MatrixXcd compute_leg_admittance(const Source& source, const Wiring& wiring, double u_rated) {
  if (!wiring.admittance.empty()) {
    return compute_base_impedance(u_rated) * read_admittance(wiring);
  }
  const Complex impedance = 1.0 / compute_source_admittance(source);
  return expand_sequences(source.z01_ratio * impedance, impedance, wiring.terminals.front().size()).inverse();
}

double get_rated_leg_voltage(const Wiring& wiring, Leg leg, double u_rated) {
  if (wiring.u_rated) {
    return *wiring.u_rated * sqrt3 / u_rated;
  }
  return leg.second == kGround || leg.second > kPhaseCount ? 1 : sqrt3;
}

Complex get_phase_rotation(std::size_t phase) {
  return std::array<Complex, kPhaseCount>{{{1, 0}, {-0.5, -sqrt3 / 2}, {-0.5, sqrt3 / 2}}}[phase % kPhaseCount];
}

}  // namespace gridse::grid
