// Expands the appliances of a zone.

#include <Eigen/LU>

#include "conductors/zone_draft.h"
#include "power_flow/specified_powers.h"

namespace gridse::conductors {
namespace {

// Relative to a shunt's admittance, a smaller one is rounding error.
constexpr double kNegligibleAdmittance = 1e-12;

class ApplianceExpander {
 public:
  ApplianceExpander(const grid::PlanAppliance& appliance, ZoneDraft& draft)
      : appliance_(appliance),
        draft_(draft),
        network_(draft.network->get_network()),
        location_(draft.network->get_index().get_element(appliance.id)),
        wiring_(grid::get_wiring(network_, appliance.id, 1)),
        u_rated_(draft.source->nodes[appliance.node].u_rated) {
    for (const grid::Leg leg : wiring_.terminals[0])
      voltages_.push_back(draft.list_leg_terms(draft.source->nodes[appliance.node].id, leg));
  }

  void add_legs() {
    if (appliance_.kind == grid::ApplianceKind::kShunt) {
      add_shunt();
    } else if (appliance_.kind == grid::ApplianceKind::kSource) {
      add_source();
    } else {
      grid::visit_element(network_, location_, [this](const auto& element) {
        if constexpr (requires { element.p_specified; }) {
          const power_flow::LegPowers powers = power_flow::list_leg_powers(network_, element);
          for (Index leg = 0; leg < voltages_.size(); ++leg) add_load(leg, powers[leg] / grid::kPhaseBasePower);
        }
      });
    }
  }

 private:
  // Returns the voltage behind a source's leg, per unit of u_ref.
  [[nodiscard]] Complex get_reference_voltage(Index index) const {
    const grid::Leg leg = wiring_.terminals[0][index];
    return grid::get_rated_leg_voltage(wiring_, leg, u_rated_) * grid::get_phase_rotation(grid::get_phase_index(leg));
  }

  [[nodiscard]] bool has_voltage(const grid::PlanTerms& voltage) const {
    return draft_.is_energized(voltage) && std::abs(draft_.compute_no_load_voltage(voltage)) >= kNeutralVoltageLimit;
  }

  // Returns the factor from `voltage` to that of the appliance's leg. One to ground has its conductor's voltage.
  double append_leg(Index leg, grid::PlanTerms voltage) {
    const double scale = voltage.size() > 1 ? draft_.scale_to_unit_voltage(voltage)
                                            : 1 / std::exchange(voltage[0].coefficient, 1).real();
    grid::PlanAppliance& appliance = draft_.plan.appliances.emplace_back(appliance_);
    appliance.node = draft_.get_node(voltage[0].index);
    draft_.couplings.legs.push_back({static_cast<std::uint8_t>(leg + 1),
                                     static_cast<std::uint8_t>(grid::get_phase_index(wiring_.terminals[0][leg])),
                                     std::move(voltage)});
    return scale;
  }

  // A load between a live and a de-energized conductor may still take a current, through the other loads of that one.
  void add_load(Index leg, Complex power) {
    grid::PlanTerms voltage = voltages_[leg];
    const bool is_supplied = has_voltage(voltage);
    if (!is_supplied) voltage = {{(has_voltage({voltage.front()}) ? voltage.front() : voltage.back()).index, 1}};
    append_leg(leg, voltage);
    grid::PlanAppliance& appliance = draft_.plan.appliances.back();
    appliance.specified_power = is_supplied && std::isfinite(std::norm(power)) ? std::optional(power) : std::nullopt;
    appliance.is_connected &= !draft_.is_energized(voltage) || has_voltage(voltage);
  }

  // Adds `factor` times the voltage of `leg` to `terms`, without its de-energized conductors.
  void add_leg_voltage(Index leg, Complex factor, grid::PlanTerms& terms) const {
    for (const auto& [bus, sign] : voltages_[leg]) {
      if (draft_.plan.buses[bus].is_energized) terms.push_back({bus, factor * sign});
    }
  }

  // For a leg that takes no power, such as a grounding reactor. Its status is taken as reported.
  void add_fixed_admittance(Index leg, const Eigen::MatrixXcd& admittance) {
    for (const auto& [bus, sign] : voltages_[leg]) {
      if (!appliance_.is_connected || !draft_.is_energized(voltages_[leg])) continue;
      grid::PlanPin pin{.bus = bus, .element_id = appliance_.id};
      if (sign == 1.0) pin.terminal = leg;
      for (Index other = 0; other < voltages_.size(); ++other)
        add_leg_voltage(other, sign * admittance(leg, other), pin.admittances);
      draft_.couplings.pins.push_back(std::move(pin));
    }
  }

  // A shunt without a zero sequence has its legs to its own star point, so that a wrong status adds no current to
  // ground.
  void add_shunt() {
    const bool has_wiring = network_.wirings.find_wiring(appliance_.id) != nullptr;
    const Eigen::MatrixXcd admittance =
        grid::compute_leg_admittance(network_.shunts[location_.index], wiring_, has_wiring, u_rated_);
    const double limit = kNegligibleAdmittance * admittance.norm();
    const bool is_ungrounded =
        !has_wiring && limit > 0 && std::abs(admittance.sum()) < limit &&
        std::ranges::all_of(voltages_, [&](const auto& voltage) { return has_voltage(voltage); });
    for (Index leg = 0; leg < voltages_.size(); ++leg) {
      if (!has_voltage(voltages_[leg])) {
        add_fixed_admittance(leg, admittance);
      } else if (is_ungrounded) {
        const Complex positive = admittance(0, 0) - admittance(0, 1);
        grid::PlanTerms voltage;
        for (Index offset = 0; offset < grid::kPhaseCount; ++offset)
          add_leg_voltage((leg + offset) % grid::kPhaseCount, offset == 0 ? 2.0 / 3 : -1.0 / 3, voltage);
        const double scale = append_leg(leg, std::move(voltage));
        draft_.plan.appliances.back().admittance = positive / (scale * scale);
      } else {
        add_coupled_shunt(leg, admittance, limit);
      }
    }
  }

  void add_coupled_shunt(Index leg, const Eigen::MatrixXcd& admittance, double limit) {
    const double scale = append_leg(leg, voltages_[leg]);
    draft_.plan.appliances.back().admittance = admittance(leg, leg) / (scale * scale);
    for (Index other = 0; other < voltages_.size() && appliance_.is_connected; ++other) {
      if (other != leg && std::abs(admittance(leg, other)) > limit)
        add_leg_voltage(other, admittance(leg, other) / scale, draft_.couplings.legs.back().admittances);
    }
  }

  // With the current I into it, a leg has the voltage V - Z I behind the source's impedance.
  void add_source() {
    const Index first = draft_.plan.appliances.size();
    std::vector<double> scales;
    for (Index leg = 0; leg < voltages_.size(); ++leg) {
      const bool is_supplied = has_voltage(voltages_[leg]);
      scales.push_back(append_leg(leg, is_supplied ? voltages_[leg] : grid::PlanTerms{voltages_[leg].front()}));
      draft_.plan.appliances.back().is_connected &= is_supplied;
    }
    if (!std::ranges::all_of(std::span(draft_.plan.appliances).subspan(first), &grid::PlanAppliance::is_connected))
      return;
    const Eigen::MatrixXcd impedance =
        grid::compute_leg_admittance(network_.sources[location_.index], wiring_, u_rated_).inverse();
    for (Index leg = 1; leg < voltages_.size(); ++leg) {
      grid::PlanLeg& entry = draft_.couplings.legs[first + leg];
      const Complex rotation = get_reference_voltage(0) / get_reference_voltage(leg);
      entry.balanced_voltages = {{first, -1}, {first + leg, rotation * scales[0] / scales[leg]}};
      for (Index other = 0; other < voltages_.size(); ++other) {
        if (other != 0 && other != leg) entry.balanced_voltages.push_back({first + other, 0});
        entry.balanced_currents.push_back(
            {first + other, (impedance(0, other) - (rotation * impedance(leg, other))) * scales[0] * scales[other]});
      }
    }
  }

  const grid::PlanAppliance& appliance_;
  ZoneDraft& draft_;
  const grid::Network& network_;
  grid::ElementLocation location_;
  const grid::Wiring& wiring_;
  double u_rated_;
  std::vector<grid::PlanTerms> voltages_;  // by leg
};

}  // namespace

void add_legs(ZoneDraft& draft) {
  for (const grid::PlanAppliance& appliance : draft.source->appliances) {
    draft.legs.push_back({static_cast<Index>(draft.plan.appliances.size())});
    ApplianceExpander(appliance, draft).add_legs();
    draft.legs.back().end = draft.plan.appliances.size();
  }
}

}  // namespace gridse::conductors
