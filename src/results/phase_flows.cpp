#include "results/phase_flows.h"

#include "grid/conductor_model.h"
#include "grid/planning/branch_model.h"
#include "results/zone_phasors.h"
#include "results/zone_state.h"

namespace gridse::results {
namespace {

using grid::BranchKind;
using Wires = std::span<const grid::PlanBranch>;

// Adds up the conductors of a terminal. Its members are NaN if one of them is unknown.
struct TerminalSum {
  Complex power;
  double apparent_power = 0;  // the sum over the phases
  double largest_current = 0;

  void add_conductor(Complex conductor_power, double current, bool is_phase) {
    power += conductor_power;
    apparent_power += is_phase ? std::abs(conductor_power) : 0;
    largest_current = std::max(largest_current, current);
  }

  // power-grid-model adds the apparent powers of the phases. That would overstate the load of a coil between two.
  [[nodiscard]] std::optional<TerminalFlow> convert_to_si(double u_rated, bool adds_phases) const {
    if (std::isnan(std::norm(power))) return std::nullopt;
    return TerminalFlow{.p = (power.real() * grid::kPhaseBasePower) + 0.0,
                        .q = (power.imag() * grid::kPhaseBasePower) + 0.0,
                        .i = largest_current * grid::compute_base_current(u_rated),
                        .s = (adds_phases ? apparent_power : std::abs(power)) * grid::kPhaseBasePower};
  }
};

std::optional<TerminalFlow> convert_conductor(Complex power, double current, double u_rated) {
  return TerminalSum{power, 0, current}.convert_to_si(u_rated, /*adds_phases=*/false);
}

// Returns the wires of the branch or leg that `wire` belongs to.
Wires get_wires(const grid::ZonePlan& plan, const grid::PlanBranch& wire) {
  const auto index = &wire - plan.branches.data();
  const auto first = plan.branches.begin() + index - (plan.couplings->wires[index].number - 1);
  return {first, std::find_if(first, plan.branches.end(), [&](const grid::PlanBranch& other) {
            return other.id != wire.id || other.kind != wire.kind;
          })};
}

class PhaseFlowBuilder {
 public:
  PhaseFlowBuilder(const grid::ZonePlan& plan, const estimation::ZoneResult& result)
      : plan_(plan), result_(result), couplings_(*plan.couplings), phasors_(plan, result) {}

  // The pins of the branches are in the order of their wires.
  void add_branches(bool includes_phases) {
    std::span pins(couplings_.pins);
    for (Index index = 0; index < plan_.branches.size();) {
      const Wires wires = get_wires(plan_, plan_.branches[index]);
      const bool is_reported = reports_wired_branch(plan_, wires[0]);
      std::array<TerminalSum, 2> sums;
      bool is_energized = false;
      for (; !pins.empty() && is_pin_of(pins[0], wires[0]); pins = pins.subspan(1)) {
        const grid::PlanPin& pin = pins[0];
        const std::uint8_t end = pin.end;
        const bool is_listed =
            includes_phases && pin.bus < plan_.owned_bus_count && pin.terminal != grid::kStarTerminal;
        is_energized |= plan_.buses[pin.bus].is_energized && pin.terminal != grid::kStarTerminal;
        if (is_reported || is_listed) add_pin(pin, wires[0].ends[end].u_rated, is_listed, sums[end]);
      }
      if (is_reported) add_branch(wires, index, sums, is_energized);
      index += wires.size();
    }
    shunt_pins_ = pins;
  }

  // Requires add_branches.
  void add_appliances() {
    std::vector<Complex> injections(plan_.nodes.size(), is_stale() ? kUnknownPhasor : 0);
    for (Index index = 0; index < plan_.appliances.size();) {
      const grid::PlanAppliance& appliance = plan_.appliances[index];
      const double u_rated = plan_.nodes[appliance.node].u_rated;
      AppliancePower& entry = flows_.appliances.emplace_back(AppliancePower{appliance.id, appliance.kind});
      TerminalSum sum;
      for (; index < plan_.appliances.size() && plan_.appliances[index].id == appliance.id; ++index) {
        const bool is_energized = is_appliance_energized(plan_, result_, index);
        const Complex consumed = is_energized || is_stale() ? phasors_.compute_consumed_power(index) : 0;
        if (appliance.kind != grid::ApplianceKind::kShunt) injections[plan_.appliances[index].node] -= consumed;
        add_leg(index, -get_injection_sign(appliance.kind) * consumed, u_rated, sum);
        entry.is_energized |= is_energized;
      }
      entry.flow = sum.convert_to_si(u_rated, /*adds_phases=*/false);
    }
    add_shunt_pins();
    for (Index node = 0; const grid::PlanNode& entry : plan_.get_owned_nodes()) {
      if (flows_.nodes.empty() || flows_.nodes.back().id != entry.id) flows_.nodes.push_back({entry.id, Complex()});
      const Complex power = injections[node++] * grid::kPhaseBasePower;
      add_term(flows_.nodes.back().power, std::isnan(std::norm(power)) ? std::nullopt : OptionalComplex(power));
    }
  }

  ZoneFlows take_flows() { return std::move(flows_); }

 private:
  [[nodiscard]] bool is_stale() const { return result_.status == estimation::ZoneStatus::kStale; }

  // A leg may take the star point's pins of the next one, whose flows are not reported.
  [[nodiscard]] static bool is_pin_of(const grid::PlanPin& pin, const grid::PlanBranch& wire) {
    if (pin.element_id != wire.id || !is_leg(wire)) return pin.element_id == wire.id;
    const int side = static_cast<int>(wire.kind) - static_cast<int>(BranchKind::kLeg1);
    return pin.terminal == side || pin.terminal == grid::kStarTerminal;
  }

  void add_pin(const grid::PlanPin& pin, double u_rated, bool is_listed, TerminalSum& sum) {
    const Complex current = phasors_.compute_pin_current(pin);
    const Complex power = phasors_.get_voltage(pin.bus) * std::conj(current);
    const std::uint8_t number = couplings_.conductors[pin.bus].number;
    sum.add_conductor(power, std::abs(current), number <= grid::kPhaseCount);
    if (is_listed)
      flows_.phases.push_back(
          {pin.element_id, pin.terminal, number, convert_conductor(power, std::abs(current), u_rated)});
  }

  void add_leg(Index index, Complex power, double u_rated, TerminalSum& sum) {
    const grid::PlanLeg& leg = couplings_.legs[index];
    const double current = power == 0.0 ? 0 : std::abs(power / phasors_.compute_terminal_voltage(index));
    sum.add_conductor(power, current, /*is_phase=*/true);
    flows_.phases.push_back({plan_.appliances[index].id, 0, static_cast<std::uint8_t>(leg.phase + 1),
                             convert_conductor(power, current, u_rated)});
  }

  // A shunt without a voltage, such as a grounding reactor, has only pins.
  void add_shunt_pins() {
    for (TerminalSum unused; const grid::PlanPin& pin : shunt_pins_) {
      if (pin.terminal == grid::PlanPin::kNoTerminal) continue;
      add_pin(pin, std::ranges::find(plan_.nodes, pin.bus, &grid::PlanNode::bus)->u_rated, /*is_listed=*/true, unused);
      flows_.phases.back().terminal = 0;
    }
  }

  // Returns the largest of the wires.
  [[nodiscard]] std::optional<double> compute_loading_sigma(Wires wires, Index first) const {
    if (result_.branch_errors.empty()) return std::nullopt;
    double sigma = 0;
    for (const estimation::BranchError& error : std::span(result_.branch_errors).subspan(first, wires.size()))
      sigma = std::max<double>(sigma, error.current_sigma);
    const double unit =
        wires[0].kind == BranchKind::kLine ? grid::compute_base_current(wires[0].ends[1].u_rated) : kBasePower;
    return wires[0].rating ? std::min(sigma * unit / *wires[0].rating, std::numeric_limits<double>::max()) : 0;
  }

  void add_branch(Wires wires, Index first, const std::array<TerminalSum, 2>& sums, bool is_energized) {
    const grid::PlanBranch& wire = wires[0];
    const bool is_line = wire.kind == BranchKind::kLine;
    BranchFlow flow{.id = wire.id, .kind = wire.kind, .is_energized = is_energized};
    for (std::size_t end = 0; end < 2 && !is_stale(); ++end)
      flow.ends[end] = sums[end].convert_to_si(wire.ends[end].u_rated, !couplings_.wires[first].has_wiring);
    const auto rated_ends = std::span(flow.ends).first(is_leg(wire) ? 1 : 2);
    if (std::ranges::all_of(rated_ends, &std::optional<TerminalFlow>::has_value) &&
        (wire.rating || !is_line || !is_energized)) {
      // A wire's rating is that of a three-phase branch with three such wires.
      const double rating = wire.rating.value_or(INFINITY) * (is_line ? 1 : static_cast<double>(wires.size()) / 3);
      flow.loading = 0;
      for (const std::optional<TerminalFlow>& end : rated_ends)
        flow.loading =
            std::clamp((is_line ? end->i : end->s) / rating, *flow.loading, std::numeric_limits<double>::max());
      flow.loading_sigma = compute_loading_sigma(wires, first);
    }
    is_leg(wire) ? add_side(flow) : flows_.branches.push_back(flow);
  }

  // The legs of one transformer are consecutive in the plan.
  void add_side(const BranchFlow& leg) {
    std::vector<ThreeWindingFlow>& transformers = flows_.three_winding_transformers;
    if (transformers.empty() || transformers.back().id != leg.id) transformers.push_back({.id = leg.id, .loading = 0});
    ThreeWindingFlow& flow = transformers.back();
    const auto side = static_cast<std::size_t>(leg.kind) - static_cast<std::size_t>(BranchKind::kLeg1);
    flow.is_energized |= leg.is_energized;
    flow.sides[side] = leg.ends[0];
    flow.side_loadings[side] = leg.loading;
    if (!leg.loading || (flow.loading && leg.loading >= flow.loading)) {
      flow.loading = leg.loading;
      flow.loading_sigma = leg.loading_sigma;
    }
  }

  const grid::ZonePlan& plan_;
  const estimation::ZoneResult& result_;
  const grid::ZoneCouplings& couplings_;
  ZonePhasors phasors_;
  std::span<const grid::PlanPin> shunt_pins_;
  ZoneFlows flows_;
};

}  // namespace

// The zone that owns the node at one end reports the branch. It holds the conductors of all closed wires.
bool reports_wired_branch(const grid::ZonePlan& plan, const grid::PlanBranch& wire) {
  const Wires wires = get_wires(plan, wire);
  const bool is_from_closed = std::ranges::any_of(wires, [](const auto& other) { return other.ends[0].is_closed; });
  return is_owned(plan, wires[0].ends[is_leg(wire) || !is_from_closed ? 1 : 0]);
}

ZoneFlows compute_phase_flows(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                              bool includes_terminals) {
  check_result_matches_plan(plan, result);
  PhaseFlowBuilder builder(plan, result);
  builder.add_branches(includes_terminals);
  if (includes_terminals) builder.add_appliances();
  return builder.take_flows();
}

}  // namespace gridse::results
