#include "study/shared_injections.h"

#include <Eigen/Cholesky>

#include "estimation/error_model/constants.h"
#include "power_flow/complex_math.h"

namespace gridse::study {
namespace {

using grid::ApplianceKind;

// Relative to the largest base power at a bus. It gives appliances without one equal shares.
constexpr double kSmallestSizeShare = 1e-3;

struct BusAppliance {
  [[nodiscard]] bool is_measured(std::size_t component) const {
    return prior != nullptr && prior->is_measured(component);
  }
  [[nodiscard]] int get_level_index() const { return kind == ApplianceKind::kGenerator ? 1 : 0; }
  [[nodiscard]] Complex get_consumed_base_power() const {
    return kind == ApplianceKind::kGenerator ? -prior->base_power : prior->base_power;
  }

  ApplianceKind kind = ApplianceKind::kLoad;
  Index port = 0;
  PowerPrior* prior = nullptr;  // null for a source
  Complex power;                // consumed, in VA
};

// The supplied appliances of one bus that lack a reading of P or Q.
using BusAppliances = std::vector<BusAppliance>;

double get_component(Complex power, std::size_t component) { return component == 0 ? power.real() : power.imag(); }

bool has_source(const BusAppliances& bus) {
  return std::ranges::find(bus, ApplianceKind::kSource, &BusAppliance::kind) != bus.end();
}

Complex get_port_voltage(const BaseCase& base, Index port) {
  return power_flow::compute_voltage(base.circuit.ports[port].conductors, base.state.voltages);
}

void append_buses(const grid::ZonePlan& plan, const grid::ElementIndex& index, BaseCase& base,
                  std::vector<BusAppliances>& buses) {
  std::map<Index, BusAppliances> zone_buses;
  for (Index number = 0; number < plan.appliances.size(); ++number) {
    const grid::PlanAppliance& appliance = plan.appliances[number];
    if (appliance.kind == ApplianceKind::kShunt) continue;
    const power_flow::ElementRange& range = base.circuit.get_range(index.get_element(appliance.id));
    const Index leg = get_leg_index(plan, number);
    BusAppliance entry{appliance.kind, range.first_port + leg};
    if (appliance.kind != ApplianceKind::kSource) entry.prior = &base.priors.powers[range.first_value + leg];
    const Complex voltage = get_port_voltage(base, entry.port);
    entry.power = voltage * std::conj(base.state.currents[entry.port]) * base.circuit.get_base_power();
    const bool has_both_readings =
        std::isfinite(base.priors.flow_variances[entry.port]) || (entry.is_measured(0) && entry.is_measured(1));
    if (voltage != 0.0 && std::isfinite(std::norm(entry.power)) && !has_both_readings) {
      zone_buses[plan.nodes[appliance.node].bus].push_back(entry);
    }
  }
  for (auto& [number, bus] : zone_buses) buses.push_back(std::move(bus));
}

void mark_sharing(const BusAppliances& bus) {
  const bool has_two_kinds = std::ranges::adjacent_find(bus, std::not_equal_to(), &BusAppliance::kind) != bus.end();
  for (const BusAppliance& appliance : bus) {
    if (bus.size() == 1 || appliance.prior == nullptr || appliance.is_measured(0)) continue;
    appliance.prior->sharing = has_two_kinds ? BusSharing::kOtherKind : BusSharing::kSameKind;
  }
}

// Returns the common errors of the levels of a feeder's loads and generators that fit its active injections. Those have
// been estimated with the same priors, so they get the weight of the smallest spread.
Eigen::Vector2d fit_level_errors(std::span<const BusAppliances> buses) {
  Eigen::Matrix2d information = Eigen::Matrix2d::Zero();
  Eigen::Vector2d right_side = Eigen::Vector2d::Zero();
  Eigen::Vector2d level_sigmas = Eigen::Vector2d::Ones();
  for (const BusAppliances& bus : buses) {
    if (has_source(bus)) continue;
    Eigen::Vector2d base_powers = Eigen::Vector2d::Zero();
    double residual = 0;
    double variance = 0;
    for (const BusAppliance& appliance : bus) {
      if (appliance.is_measured(0)) continue;
      const Complex base_power = appliance.get_consumed_base_power();
      base_powers[appliance.get_level_index()] += base_power.real();
      level_sigmas[appliance.get_level_index()] = appliance.prior->level_sigma;
      residual += appliance.power.real() - (appliance.prior->level * base_power.real());
      variance += std::norm(estimation::kSmallestLoadSpread * base_power);
    }
    if (variance == 0) continue;
    information += base_powers * base_powers.transpose() / variance;
    right_side += base_powers * residual / variance;
  }
  information.diagonal() += level_sigmas.cwiseAbs2().cwiseInverse();
  return information.ldlt().solve(right_side);
}

// Each appliance gets its prior's mean, and a share of the remainder in proportion to its variance. Only sources take a
// share if there are any.
void divide_component(std::size_t component, const Eigen::Vector2d& level_errors, BusAppliances& bus) {
  double size = 1;
  for (const BusAppliance& appliance : bus) {
    if (appliance.prior != nullptr) size = std::max(size, std::abs(appliance.prior->base_power));
  }
  const bool is_source_bus = has_source(bus);
  const auto compute_mean = [&](const BusAppliance& appliance) {
    if (appliance.prior == nullptr) return 0.0;
    return (appliance.prior->level + level_errors[appliance.get_level_index()]) *
           get_component(appliance.get_consumed_base_power(), component);
  };
  const auto compute_variance = [&](const BusAppliance& appliance) {
    if (is_source_bus) return appliance.prior == nullptr ? 1.0 : 0.0;
    return std::norm(appliance.prior->spread * appliance.prior->base_power) + std::norm(kSmallestSizeShare * size);
  };
  double remainder = 0;
  double variance = 0;
  for (const BusAppliance& appliance : bus) {
    if (appliance.is_measured(component)) continue;
    remainder += get_component(appliance.power, component) - compute_mean(appliance);
    variance += compute_variance(appliance);
  }
  for (BusAppliance& appliance : bus) {
    if (appliance.is_measured(component)) continue;
    const double value = compute_mean(appliance) + (remainder * compute_variance(appliance) / variance);
    component == 0 ? appliance.power.real(value) : appliance.power.imag(value);
  }
}

}  // namespace

void divide_shared_injections(std::span<const EstimatedZone> zones, const grid::ElementIndex& index, BaseCase& base) {
  std::map<Id, std::vector<BusAppliances>> feeders;
  for (const EstimatedZone& zone : zones) append_buses(zone.plan, index, base, feeders[zone.plan.feeder_id]);
  for (auto& [id, buses] : feeders) {
    std::ranges::for_each(buses, mark_sharing);
    // A per-phase estimate has the power of each leg.
    if (base.network.is_three_phase) continue;
    const Eigen::Vector2d level_errors = fit_level_errors(buses);
    for (BusAppliances& bus : buses) {
      if (bus.size() == 1) continue;
      for (const std::size_t component : {0, 1}) divide_component(component, level_errors, bus);
      for (const BusAppliance& appliance : bus) {
        base.state.currents[appliance.port] = power_flow::convert_to_current(
            appliance.power / base.circuit.get_base_power(), get_port_voltage(base, appliance.port));
      }
    }
  }
}

}  // namespace gridse::study
