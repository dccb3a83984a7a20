#include "results/service_voltages.h"

#include <numbers>

#include "grid/couplings.h"
#include "results/bus_values.h"

namespace gridse::results {
namespace {

using Conductors = std::span<const grid::PlanNode>;

// Without load, the regulators of a three-phase system cause a smaller unbalance. A center tap has 1.
constexpr double kRegulatedUnbalance = 0.25;
// Of the sum of a node's phasors without load. Two of three phases have 1, and a delta with a grounded tap at
// least 1.5.
constexpr double kCenteredSum = 0.75;

// It follows from the sides of the voltage triangle, whatever the order of the phases (IEC 61000-4-30).
double compute_unbalance(const std::array<double, 3>& line_voltages) {
  double square_sum = 0;
  double fourth_power_sum = 0;
  for (const double voltage : line_voltages) {
    square_sum += voltage * voltage;
    fourth_power_sum += voltage * voltage * voltage * voltage;
  }
  const double root = std::sqrt(std::clamp(3 - (6 * fourth_power_sum / (square_sum * square_sum)), 0.0, 1.0));
  return square_sum > 0 ? std::sqrt((1 - root) / (1 + root)) : 0;
}

struct NodeWiring {
  NodeWiring(const grid::ZonePlan& plan, Conductors conductors) {
    std::array<Complex, 3> voltages{};
    int phase_count = 0;
    bool is_ungrounded = false;
    for (const grid::PlanNode& node : conductors) {
      if (const grid::PlanConductor& conductor = plan.couplings->conductors[node.bus];
          conductor.number <= voltages.size()) {
        voltages.at(conductor.number - 1) = conductor.no_load_voltage;
        ++phase_count;
        is_ungrounded |= conductor.is_ungrounded;
      }
    }
    const std::array sides{std::abs(voltages[0] - voltages[1]), std::abs(voltages[1] - voltages[2]),
                           std::abs(voltages[2] - voltages[0])};
    is_three_phase = phase_count == 3 && compute_unbalance(sides) < kRegulatedUnbalance;
    // It is about 0 at a center tap, and at a three-phase node whose star point is at ground.
    const bool is_off_center = std::abs(voltages[0] + voltages[1] + voltages[2]) > kCenteredSum;
    uses_line_voltages =
        is_three_phase ? is_ungrounded || is_off_center : is_ungrounded && is_off_center && phase_count > 1;
  }

  bool is_three_phase = false;
  bool uses_line_voltages = false;
};

bool is_energized(const estimation::BusEstimate& bus) { return bus.status != estimation::BusStatus::kDeenergized; }

// The estimate has no covariance between phases, so their errors are taken to add up.
std::optional<NodeValue> compute_line_value(const NodePhases& node, std::size_t phase) {
  const std::optional<double> voltage = node.compute_line_voltage(phase);
  const auto& first = node.phases.at(phase);
  const auto& second = node.phases.at((phase + 1) % node.phases.size());
  if (!voltage || !first || !second) {
    return std::nullopt;
  }
  return {{*voltage, (first->u_sigma_pu + second->u_sigma_pu) / std::numbers::sqrt3,
           is_energized(*first) && is_energized(*second)}};
}

}  // namespace

PhaseVoltages compute_phase_voltages(const grid::ZonePlan& plan, Conductors conductors,
                                     std::span<const estimation::BusEstimate> buses) {
  const NodePhases node = collect_phases(plan, conductors, buses);
  const NodeWiring wiring(plan, conductors);
  PhaseVoltages voltages;
  std::array<double, 3> sides{};
  NodeValue unbalance;
  bool has_unbalance = wiring.is_three_phase;
  for (std::size_t phase = 0; phase < sides.size(); ++phase) {
    const std::optional<NodeValue> line =
        wiring.is_three_phase || wiring.uses_line_voltages ? compute_line_value(node, phase) : std::nullopt;
    if (const auto& bus = node.phases.at(phase); wiring.uses_line_voltages) {
      voltages.magnitudes.at(phase) = line;
    } else if (bus && !node.is_neutral.at(phase) && has_magnitude(*bus)) {
      voltages.magnitudes.at(phase) = {bus->u_pu, bus->u_sigma_pu, is_energized(*bus)};
    }
    has_unbalance &= line.has_value();
    if (line) {
      sides.at(phase) = line->value;
      // The mean of the phases' sigmas.
      unbalance.sigma += line->sigma / (2 * std::numbers::sqrt3);
      unbalance.is_energized &= line->is_energized;
    }
  }
  if (has_unbalance) {
    unbalance.value = compute_unbalance(sides);
    voltages.unbalance = unbalance;
  }
  return voltages;
}

bool uses_line_voltages(const grid::ZonePlan& plan, Conductors conductors) {
  return NodeWiring(plan, conductors).uses_line_voltages;
}

}  // namespace gridse::results
