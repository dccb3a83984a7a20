#include "study/priors.h"

#include "estimation/rows/circuit.h"
#include "estimation/rows/load_prior.h"
#include "grid/couplings.h"
#include "results/zone_state.h"

namespace gridse::study {
namespace {

using grid::ApplianceKind;
using grid::SensorKind;
using grid::Tolerance;

// A ratio error may hide a wrong tap position if it exceeds this share of a step, and this multiple of its tolerance.
constexpr double kHiddenTapShare = 0.25;
constexpr double kHiddenTapSigmaCount = 2;

class PriorCollector {
 public:
  PriorCollector(const grid::ElementIndex& index, const power_flow::Circuit& circuit,
                 const grid::Tolerances& tolerances)
      : index_(index),
        circuit_(circuit),
        priors_{tolerances, std::vector<PowerPrior>(circuit.loads.size()),
                std::vector<double>(circuit.ports.size(), INFINITY),
                std::vector<double>(circuit.get_conductor_count(), INFINITY), std::vector<bool>(circuit.ports.size())} {
  }

  void add_readings(const EstimatedZone& zone) {
    std::vector<bool> is_rejected(zone.readings.size());
    for (const estimation::RejectedValue& value : zone.result.rejected_values) {
      if (value.sensor < is_rejected.size()) is_rejected[value.sensor] = true;
    }
    for (Index number = 0; number < zone.readings.size(); ++number) {
      const grid::PlanSensor& sensor = zone.plan.sensors[number];
      const grid::Reading& reading = zone.readings[number];
      if (is_rejected[number] || sensor.kind == SensorKind::kVoltage) continue;
      if (sensor.kind == SensorKind::kAppliancePower) {
        add_appliance_reading(zone.plan, sensor.object, reading);
      } else if (sensor.kind == SensorKind::kNodePower) {
        add_node_reading(zone.plan, zone.plan.nodes[sensor.object], reading);
      } else if (reading.is_usable(0)) {
        add_flow_reading(zone, number);
      }
    }
  }

  // Requires the readings of all zones.
  void add_model(const grid::ZonePlan& plan) {
    for (const grid::PlanBranch& branch : plan.branches) {
      if (branch.correction) priors_.is_calibrated[get_range(branch.id).first_port] = true;
    }
    for (Index number = 0; number < plan.appliances.size(); ++number) {
      const grid::PlanAppliance& appliance = plan.appliances[number];
      if (appliance.kind < ApplianceKind::kLoad) continue;
      const FeederKey key{plan.feeder_id, appliance.kind};
      const auto [entry, is_new] = profiles_.try_emplace(key);
      if (is_new) entry->second = estimation::fit_load_profile(ratios_[key]);
      const estimation::LoadProfile& profile = entry->second;
      PowerPrior& prior = priors_.powers[get_range(appliance.id).first_value + get_leg_index(plan, number)];
      prior.feeder_id = plan.feeder_id;
      if (profile.is_usable || appliance.profile) {
        prior.base_power = appliance.specified_power.value_or(0) * circuit_.get_base_power();
      }
      prior.level = appliance.profile ? appliance.profile->level : profile.level;
      prior.spread = appliance.profile ? appliance.profile->spread : profile.spread;
      if (!prior.is_measured(0)) prior.level_sigma = profile.level_sigma;
    }
  }

  void add_tap_doubts(const EstimatedZone& zone) {
    for (Index number = 0; number < zone.plan.branches.size(); ++number) {
      const grid::PlanBranch& branch = zone.plan.branches[number];
      if (branch.tap_step == 0 ||
          std::ranges::count(zone.result.rejected_states, branch.id, &estimation::RejectedState::element_id) > 0) {
        continue;
      }
      double sigma = compute_hidden_tap_error(zone, number);
      for (const estimation::Cause& cause : zone.result.causes) {
        if (cause.kind != estimation::CauseKind::kTapPosition || cause.element_id != branch.id) continue;
        sigma = std::max(sigma, std::sqrt(cause.probability) * std::abs(cause.estimated_offset * branch.tap_step));
      }
      if (sigma > 0) priors_.tap_sigmas[branch.id] = std::max(priors_.tap_sigmas[branch.id], sigma);
    }
  }

  Priors take_priors() { return std::move(priors_); }

 private:
  using FeederKey = std::pair<Id, ApplianceKind>;

  [[nodiscard]] const power_flow::ElementRange& get_range(Id id) const {
    return circuit_.get_range(index_.get_element(id));
  }

  // Returns the size of a branch's estimated ratio error if that may be a part of a wrong tap position, and else 0.
  // The estimator can absorb such an error without listing a cause.
  [[nodiscard]] double compute_hidden_tap_error(const EstimatedZone& zone, Index number) const {
    const grid::PlanBranch& branch = zone.plan.branches[number];
    if (zone.result.branch_errors.empty() || !branch.is_closed()) return 0;
    if (branch.correction && branch.correction->tap_offset != 0) return 0;
    const estimation::BusEstimate& bus = zone.result.buses[*branch.ends[1].bus];
    if (bus.u_pu == 0) return 0;
    const Complex voltage_error =
        Complex(zone.result.branch_errors[number].current_correction) * estimation::compute_series_impedance(branch);
    const double error = std::abs((voltage_error / std::polar(bus.u_pu, bus.u_angle)).real());
    const double threshold = std::max(kHiddenTapShare * std::abs(branch.tap_step),
                                      kHiddenTapSigmaCount * priors_.tolerances[Tolerance::kRatio]);
    return error > threshold ? error : 0;
  }

  [[nodiscard]] double convert_variance(const grid::Reading& reading, std::size_t component) const {
    if (!reading.is_usable(component)) return INFINITY;
    const double drift = reading.origin == grid::Origin::kHeld
                             ? priors_.tolerances[Tolerance::kHeldPower] * reading.value[component]
                             : 0;
    return (reading.variance[component] + (drift * drift)) * circuit_.get_base_power() * circuit_.get_base_power();
  }

  void lower_variance(const grid::Reading& reading, double& variance) const {
    variance = std::min(variance, std::max(convert_variance(reading, 0), convert_variance(reading, 1)));
  }

  void add_appliance_reading(const grid::ZonePlan& plan, Index number, const grid::Reading& reading) {
    const grid::PlanAppliance& appliance = plan.appliances[number];
    const power_flow::ElementRange& range = get_range(appliance.id);
    const Index leg = get_leg_index(plan, number);
    if (appliance.kind == ApplianceKind::kSource)
      lower_variance(reading, priors_.flow_variances[range.first_port + leg]);
    if (appliance.kind < ApplianceKind::kLoad || !circuit_.loads[range.first_value + leg].is_supplied) return;
    PowerPrior& prior = priors_.powers[range.first_value + leg];
    for (const std::size_t component : {0, 1}) {
      double& variance = prior.reading_variances.at(component);
      variance = std::min(variance, convert_variance(reading, component));
    }
    if (!reading.is_usable(0)) return;
    if (reading.origin != grid::Origin::kMeasured) {
      prior.level_sigma = priors_.tolerances[appliance.kind == ApplianceKind::kLoad ? Tolerance::kCommonLoad
                                                                                    : Tolerance::kCommonGeneration];
    }
    const Complex specified = appliance.specified_power.value_or(0);
    const Complex ratio = reading.is_usable(1) ? Complex(reading.value[0], reading.value[1]) / specified
                                               : reading.value[0] / specified.real();
    if (reading.origin != grid::Origin::kPseudo && std::isfinite(std::norm(ratio))) {
      ratios_[{plan.feeder_id, appliance.kind}].push_back(ratio);
    }
  }

  void add_node_reading(const grid::ZonePlan& plan, const grid::PlanNode& node, const grid::Reading& reading) {
    const Index conductor = circuit_.find_conductor(index_.get_element(node.id).index,
                                                    plan.couplings ? plan.couplings->conductors[node.bus].number : 1);
    if (conductor != power_flow::kGroundIndex) lower_variance(reading, priors_.injection_variances[conductor]);
  }

  // The estimated sigma of a measured current includes all tolerances of its sensor.
  void add_flow_reading(const EstimatedZone& zone, Index number) {
    const grid::PlanSensor& sensor = zone.plan.sensors[number];
    const grid::PlanBranch& branch = zone.plan.branches[sensor.object];
    if (zone.result.branch_errors.empty()) return;
    const double sigma = zone.result.branch_errors[sensor.object].current_sigma * circuit_.get_base_power();
    const int terminal = results::is_leg(branch)
                             ? static_cast<int>(branch.kind) - static_cast<int>(grid::BranchKind::kLeg1)
                             : sensor.end;
    const int phase = zone.plan.couplings ? zone.plan.couplings->channels[number].phase : 0;
    const power_flow::ElementRange& range = get_range(branch.id);
    for (Index port = range.first_port; sigma > 0 && port < range.first_port + range.port_count; ++port) {
      if (circuit_.ports[port].terminal == terminal && circuit_.ports[port].phase == phase) {
        priors_.flow_variances[port] = sigma * sigma;
      }
    }
  }

  const grid::ElementIndex& index_;
  const power_flow::Circuit& circuit_;
  Priors priors_;
  std::map<FeederKey, std::vector<Complex>> ratios_;  // of readings to specified powers
  std::map<FeederKey, estimation::LoadProfile> profiles_;
};

}  // namespace

Index get_leg_index(const grid::ZonePlan& plan, Index appliance) {
  return plan.couplings ? plan.couplings->legs[appliance].number - 1 : 0;
}

Priors collect_priors(std::span<const EstimatedZone> zones, const grid::ElementIndex& index,
                      const power_flow::Circuit& circuit, const grid::Tolerances& tolerances) {
  PriorCollector collector(index, circuit, tolerances);
  for (const EstimatedZone& zone : zones) collector.add_readings(zone);
  for (const EstimatedZone& zone : zones) {
    collector.add_model(zone.plan);
    collector.add_tap_doubts(zone);
  }
  return collector.take_priors();
}

}  // namespace gridse::study
