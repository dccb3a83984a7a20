// Expands the appliances of a zone.

#include <Eigen/LU>

#include "conductors/zone_draft.h"

namespace gridse::conductors {
namespace {

// Relative to a shunt's admittance, a smaller one is rounding error.
constexpr double kNegligibleAdmittance = 1e-12;

class ApplianceExpander {
 public:
  ApplianceExpander(const grid::PlanAppliance& appliance, ZoneDraft& draft)
      : appliance_(appliance),
        draft_(draft),
        circuit_(draft.network->get_circuit()),
        location_(draft.network->get_index().get_element(appliance.id)),
        range_(circuit_.get_range(location_)) {
    for (const grid::Leg leg : grid::get_wiring(draft.network->get_network(), appliance.id, 1).terminals[0])
      voltages_.push_back(draft.list_leg_terms(draft.source->nodes[appliance.node].id, leg));
  }

  void add_legs() {
    if (appliance_.kind == grid::ApplianceKind::kShunt) {
      add_shunt();
    } else if (appliance_.kind == grid::ApplianceKind::kSource) {
      add_source();
    } else {
      for (Index leg = 0; leg < voltages_.size(); ++leg) add_load(leg);
    }
  }

 private:
  [[nodiscard]] Eigen::MatrixXcd get_admittance() const {
    return Eigen::MatrixXcd::NullaryExpr(
        range_.port_count, range_.port_count,
        [&](Eigen::Index row, Eigen::Index column) { return circuit_.get_admittance(range_, row, column); });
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
    draft_.couplings.legs.push_back({static_cast<std::uint8_t>(leg + 1), range_.first_port + leg, std::move(voltage)});
    return scale;
  }

  // A load between a live and a de-energized conductor may still take a current, through the other loads of that one.
  void add_load(Index leg) {
    grid::PlanTerms voltage = voltages_[leg];
    const bool is_supplied = has_voltage(voltage);
    if (!is_supplied) voltage = {{(has_voltage({voltage.front()}) ? voltage.front() : voltage.back()).index, 1}};
    append_leg(leg, voltage);
    grid::PlanAppliance& appliance = draft_.plan.appliances.back();
    const Complex power = circuit_.loads[range_.first_value + leg].specified_power / grid::kPhaseBasePower;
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
      const bool is_first = sign == 1.0;
      grid::PlanPin pin{.bus = bus, .port = is_first ? range_.first_port + leg : power_flow::kGroundIndex};
      for (Index other = 0; other < voltages_.size(); ++other)
        add_leg_voltage(other, sign * admittance(leg, other), pin.admittances);
      draft_.couplings.pins.push_back(std::move(pin));
    }
  }

  // A shunt without a zero sequence has its legs to its own star point, so that a wrong status adds no current to
  // ground.
  void add_shunt() {
    const Eigen::MatrixXcd admittance = get_admittance();
    const double limit = kNegligibleAdmittance * admittance.norm();
    const bool is_ungrounded =
        draft_.network->get_network().wirings.find_wiring(appliance_.id) == nullptr && limit > 0 &&
        std::abs(admittance.sum()) < limit &&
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
    const Eigen::MatrixXcd impedance = get_admittance().inverse();
    const auto& references = circuit_.source_voltages[location_.index];
    for (Index leg = 1; leg < voltages_.size(); ++leg) {
      grid::PlanLeg& entry = draft_.couplings.legs[first + leg];
      const Complex rotation = references[0] / references[leg];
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
  const power_flow::Circuit& circuit_;
  grid::ElementLocation location_;
  const power_flow::ElementRange& range_;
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
