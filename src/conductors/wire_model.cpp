#include "conductors/wire_model.h"

#include <Eigen/LU>
#include <Eigen/QR>
#include <functional>

#include "common/input_error.h"

namespace gridse::conductors {
namespace {

using grid::ConductorModel;
using Indices = std::vector<Eigen::Index>;
using Matrix = Eigen::MatrixXcd;

// Relative to the largest entry of a matrix, a smaller one is rounding error.
constexpr double kNegligibleEntry = 1e-14;

Indices select_indices(Eigen::Index count, const auto& is_selected) {
  Indices indices;
  for (Eigen::Index index = 0; index < count; ++index) {
    if (is_selected(index)) indices.push_back(index);
  }
  return indices;
}

Matrix invert_singular(const Matrix& matrix) { return matrix.completeOrthogonalDecomposition().pseudoInverse(); }

// Returns the part of a three-winding transformer between `side` and the star point, whose own admittances belong to
// the first side.
ConductorModel extract_leg(const ConductorModel& model, std::uint8_t side) {
  const auto select_pins = [&](std::uint8_t terminal) {
    return select_indices(std::ssize(model.pins),
                          [&](Eigen::Index pin) { return model.pins[pin].terminal == terminal; });
  };
  Indices pins = select_pins(side);
  const Indices rows =
      select_indices(model.incidence.rows(), [&](Eigen::Index row) { return !model.incidence(row, pins).isZero(0); });
  const Indices star_pins = select_pins(grid::kStarTerminal);
  pins.insert(pins.end(), star_pins.begin(), star_pins.end());
  ConductorModel leg{{}, model.incidence(rows, pins), model.impedance(rows, rows), model.shunt(pins, pins)};
  for (const Eigen::Index pin : pins) leg.pins.push_back(model.pins[pin]);
  if (side > 0) leg.shunt.bottomRightCorner(std::ssize(star_pins), std::ssize(star_pins)).setZero();
  return leg;
}

// Gives a branch that has only an admittance matrix one drop for each pin at its to end: V_to = T V_from - Z J.
void derive_drops(ConductorModel& model) {
  const auto to_count = std::ranges::count(model.pins, 1, &grid::Pin::terminal);
  const Matrix admittance = model.shunt.bottomRightCorner(to_count, to_count);
  if (!admittance.fullPivLu().isInvertible()) return;
  model.impedance = admittance.inverse();
  model.incidence = -model.impedance * model.shunt.bottomRows(to_count);
  model.incidence = model.incidence.unaryExpr([](Complex entry) {
    const Complex nearest = std::round(entry.real());
    return std::abs(entry - nearest) < std::sqrt(kNegligibleEntry) ? nearest : entry;
  });
  model.shunt -= model.incidence.adjoint() * admittance * model.incidence;
}

class WireBuilder {
 public:
  WireBuilder(const ConductorNetwork& network, const grid::PlanBranch& branch)
      : model_(grid::compute_conductor_model(network.get_network(), network.get_index(),
                                             network.get_index().get_element(branch.id))),
        is_loop_(branch.ends[0].node_id == branch.ends[1].node_id) {
    const int side = static_cast<int>(branch.kind) - static_cast<int>(grid::BranchKind::kLeg1);
    if (side >= 0) model_ = extract_leg(model_, side);
    if (model_.incidence.rows() == 0) derive_drops(model_);
    if (model_.incidence.rows() == 0)
      throw InputError("generic_branch {}: gridse.wiring: the admittance at its to terminal is singular", branch.id);
    const grid::Wiring& wiring = grid::get_wiring(network.get_network(), branch.id, side >= 0 ? 3 : 2);
    for (const grid::Pin pin : model_.pins) {
      const std::uint8_t end = pin.terminal == std::max(side, 0) ? 0 : 1;
      result_.pins.push_back({end, network.find_conductor(branch.ends[end].node_id, pin.conductor), pin.terminal,
                              pin.terminal == grid::kStarTerminal ||
                                  (branch.ends[end].is_closed && !wiring.is_open(pin.terminal, pin.conductor))});
    }
  }

  WireModel build_model() && {
    Indices rows = select_indices(model_.incidence.rows(), [&](Eigen::Index row) {
      return !list_coil(row, 0).empty() && !list_coil(row, 1).empty();
    });
    const auto current_count = std::ssize(rows) - std::ssize(std::ranges::stable_partition(rows, [&](Eigen::Index row) {
                                 return !is_loop_ && count_pins(row, &WireModel::Pin::is_live) == count_pins(row);
                               }));
    std::vector<Complex> gains;
    for (const Eigen::Index row : rows) gains.push_back(compute_gain(list_coil(row, 1)));
    for (Index index = 0; index < rows.size(); ++index) {
      WireModel::Wire& wire = result_.wires.emplace_back(describe_wire(rows[index], gains[index]));
      wire.has_current = index < current_count;
      const auto add_impedance = [&](Index other) {
        wire.impedances.push_back(
            {other, model_.impedance(rows[index], rows[other]) / gains[index] / std::conj(gains[other])});
      };
      add_impedance(index);
      for (Index other = 0; wire.has_current && other < current_count; ++other) {
        if (other != index && model_.impedance(rows[index], rows[other]) != 0.0) add_impedance(other);
      }
    }
    rows.resize(current_count);
    result_.shunt =
        current_count == model_.incidence.rows() && std::ranges::all_of(result_.pins, &WireModel::Pin::is_live)
            ? model_.shunt
            : compute_remainder(rows);
    if (!is_loop_) attach_pins_without_wire(rows);
    return std::move(result_);
  }

 private:
  template <typename Predicate = bool (*)(const WireModel::Pin&)>
  [[nodiscard]] std::size_t count_pins(
      Eigen::Index row, Predicate is_counted = [](const WireModel::Pin&) { return true; }) const {
    return select_indices(model_.incidence.cols(),
                          [&](Eigen::Index pin) {
                            return model_.incidence(row, pin) != 0.0 && std::invoke(is_counted, result_.pins[pin]);
                          })
        .size();
  }

  // The first term is that of a phase, with the largest coefficient, and of two equal ones the positive one. So each
  // conductor of a symmetric winding is the first of one coil.
  [[nodiscard]] grid::PlanTerms list_coil(Eigen::Index row, std::uint8_t end) const {
    grid::PlanTerms terms;
    for (Index pin = 0; pin < result_.pins.size(); ++pin) {
      const Complex entry = model_.incidence(row, pin);
      if (entry != 0.0 && result_.pins[pin].end == end) terms.push_back({pin, end == 0 ? entry : -entry});
    }
    std::ranges::stable_sort(terms, std::greater(), [&](const grid::PlanTerm& term) {
      return std::pair(!result_.pins[term.index].conductor->description.is_neutral,
                       std::abs(term.coefficient) + (std::sqrt(kNegligibleEntry) * term.coefficient.real()));
    });
    return terms;
  }

  // Returns the voltage of a coil without load, over that of its first conductor.
  [[nodiscard]] Complex compute_gain(const grid::PlanTerms& coil) const {
    const auto get_voltage = [&](Index pin) {
      const grid::PlanConductor& conductor = result_.pins[pin].conductor->description;
      return conductor.is_neutral || !result_.pins[pin].is_live() ? 0 : conductor.no_load_voltage;
    };
    Complex gain = coil[0].coefficient;
    if (get_voltage(coil[0].index) == 0.0) return gain;
    for (const auto& [pin, coefficient] : std::span(coil).subspan(1))
      gain += coefficient * get_voltage(pin) / get_voltage(coil[0].index);
    return std::abs(gain) > kNeutralVoltageLimit * std::abs(coil[0].coefficient) ? gain : coil[0].coefficient;
  }

  // An end that has lost the supply of a conductor counts as open, unless the whole wire has.
  [[nodiscard]] WireModel::Wire describe_wire(Eigen::Index row, Complex gain) const {
    WireModel::Wire wire{{list_coil(row, 0), list_coil(row, 1)}};
    wire.ratio = gain / compute_gain(wire.coils[0]);
    const bool has_supply = count_pins(row, [](const WireModel::Pin& pin) { return pin.conductor->is_energized; }) > 0;
    for (const std::size_t end : {0, 1}) {
      wire.is_closed[end] = std::ranges::all_of(wire.coils[end], [&](const grid::PlanTerm& term) {
        return has_supply ? result_.pins[term.index].is_live() : result_.pins[term.index].is_closed;
      });
      for (grid::PlanTerm& term : wire.coils[end]) term.coefficient /= gain;
    }
    return wire;
  }

  // Returns the admittance at the live pins while the others carry no current, less that of the drops `rows`.
  [[nodiscard]] Matrix compute_remainder(const Indices& rows) const {
    Matrix admittance = model_.compute_admittance();
    const double limit = kNegligibleEntry * admittance.cwiseAbs().maxCoeff();
    const Indices open =
        select_indices(admittance.rows(), [&](Eigen::Index pin) { return !result_.pins[pin].is_live(); });
    if (!open.empty()) {
      admittance -=
          Matrix(admittance(Eigen::all, open) * invert_singular(admittance(open, open)) * admittance(open, Eigen::all));
      admittance(open, Eigen::all).setZero();
      admittance(Eigen::all, open).setZero();
    }
    if (!rows.empty()) {
      const Matrix incidence = model_.incidence(rows, Eigen::all);
      admittance -= incidence.adjoint() * invert_singular(model_.impedance(rows, rows)) * incidence;
    }
    return admittance.unaryExpr([limit](Complex entry) { return std::abs(entry) > limit ? entry : 0; });
  }

  // A zone holds the conductors of the other end that a coil has. So one without a wire, such as a neutral that is
  // grounded at the other end, joins the first coil with the coefficient 0.
  void attach_pins_without_wire(const Indices& rows) {
    for (Index pin = 0; pin < result_.pins.size(); ++pin) {
      const std::uint8_t end = result_.pins[pin].end;
      const Indices others =
          select_indices(result_.shunt.cols(), [&](Eigen::Index other) { return result_.pins[other].end != end; });
      if (rows.empty()) {
        result_.shunt(pin, others).setZero();
      } else if (result_.pins[pin].is_live() && model_.incidence(rows, pin).isZero(0)) {
        result_.wires[0].coils[end].push_back({pin, 0});
      }
    }
  }

  ConductorModel model_;
  bool is_loop_;  // both ends are at one node
  WireModel result_;
};

}  // namespace

WireModel compute_wire_model(const ConductorNetwork& network, const grid::PlanBranch& branch) {
  return WireBuilder(network, branch).build_model();
}

}  // namespace gridse::conductors
