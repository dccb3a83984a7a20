#include "alarms/observation.h"

#include "alarms/phase_voltages.h"
#include "alarms/settings.h"
#include "estimation/error_model/significance.h"
#include "estimation/report/loading_bound.h"
#include "estimation/report/rounding.h"
#include "grid/couplings.h"
#include "grid/sensor_location.h"
#include "results/bus_values.h"
#include "results/flows.h"

namespace gridse::alarms {
namespace {

results::ZoneFlows compute_all_flows(const grid::ZonePlan& plan, estimation::ZoneResult result) {
  result.undetermined_branches.clear();
  // With the priors, the ends of each closed branch are in one angle frame.
  for (estimation::BusEstimate& bus : result.buses) {
    if (results::has_magnitude(bus)) {
      bus.status = estimation::BusStatus::kEstimated;
      bus.reason = estimation::StatusReason::kNone;
    }
  }
  return results::compute_branch_flows(plan, result);
}

void observe_buses(const grid::ZonePlan& plan, const estimation::ZoneResult& result, const Settings& settings,
                   Kinds kinds, const auto& add_value) {
  const auto add_voltage = [&](const grid::PlanNode& node, std::optional<int> phase, const NodeValue& voltage) {
    const VoltageLevel& level = get_voltage_level(settings, node.u_rated);
    add_value(add_phase(UNDERVOLTAGE, phase), node.id, voltage.value, voltage.sigma, level.low_pu(),
              voltage.is_energized);
    add_value(add_phase(OVERVOLTAGE, phase), node.id, voltage.value, voltage.sigma, level.high_pu(),
              voltage.is_energized);
  };
  const auto add_phases = [&](std::span<const grid::PlanNode> conductors) {
    const auto [magnitudes, unbalance] = compute_phase_voltages(plan, conductors, result.buses);
    for (int phase = 0; const std::optional<NodeValue>& magnitude : magnitudes) {
      if (magnitude) {
        add_voltage(conductors.front(), phase, *magnitude);
      }
      ++phase;
    }
    if (unbalance) {
      add_value(UNBALANCE, conductors.front().id, unbalance->value, unbalance->sigma, settings.unbalance_limit(),
                unbalance->is_energized);
    }
  };
  if (plan.couplings) {
    results::visit_node_conductors(plan.get_owned_nodes(), add_phases);
  } else if (kinds[UNDERVOLTAGE] || kinds[OVERVOLTAGE]) {
    for (const grid::PlanNode& node : plan.get_owned_nodes()) {
      if (const estimation::BusEstimate& bus = result.buses.at(node.bus); results::has_magnitude(bus)) {
        add_voltage(node, std::nullopt, {bus.u_pu, bus.u_sigma_pu, bus.status != estimation::BusStatus::kDeenergized});
      }
    }
  }
}

// Whether the estimate admits that a rejected voltage reading is right, which `smallest_sigma` would cover. The sigma
// of an inferred bus stops at kSigmaLimit, and an outage makes its zone suspect instead of widening the error bars.
bool admits_voltage(const estimation::ZoneResult& result, Index bus, double reading, double smallest_sigma) {
  const estimation::BusEstimate& estimate = result.buses[bus];
  const bool is_sigma_limited = estimate.status == estimation::BusStatus::kInferred &&
                                estimate.u_sigma_pu >= estimation::round_sigma(estimation::kSigmaLimit) &&
                                estimation::is_possible_voltage(reading);
  const bool may_be_dead = reading < estimation::kDeadVoltage && result.suspicion &&
                           result.suspicion->reason == estimation::SuspectReason::kSwitchState;
  return estimate.u_sigma_pu > smallest_sigma || is_sigma_limited || may_be_dead;
}

}  // namespace

Kinds screen_zone(const estimation::ZoneResult& result, const Settings& settings) {
  double lowest = estimation::kInfinity;
  double highest = 0;
  for (const estimation::BusEstimate& bus : result.buses) {
    lowest = bus.u_pu > 0 ? std::min(lowest, bus.u_pu) : lowest;
    highest = std::max(highest, bus.u_pu);
  }
  Kinds kinds;
  for (const VoltageLevel& level : settings.voltage_levels()) {
    kinds[UNDERVOLTAGE] = kinds[UNDERVOLTAGE] || lowest < level.low_pu();
    kinds[OVERVOLTAGE] = kinds[OVERVOLTAGE] || highest > level.high_pu();
  }
  return kinds.set(OVERLOAD, !result.loading_bound || !(*result.loading_bound < settings.loading_limit()));
}

void observe_zone(const grid::ZonePlan& plan, const estimation::ZoneResult& result, const Settings& settings,
                  Kinds kinds, const ObservationSink& add_observation) {
  if (result.status == estimation::ZoneStatus::kStale || plan.nodes.empty() || kinds.none()) {
    return;
  }
  const auto add_value = [&](Kind kind, Id id, double value, double sigma, double limit, bool is_energized) {
    const bool is_suspect = kind == OVERLOAD ? result.is_contradicted() : result.suspicion.has_value();
    if (kinds[kind]) {
      add_observation({kind, id, value, sigma, limit, is_energized, is_suspect, plan.feeder_id, plan.nodes.front().id,
                       result.held_share > 0});
    }
  };
  observe_buses(plan, result, settings, kinds, add_value);
  if (!kinds[OVERLOAD]) {
    return;
  }
  const auto add_loadings = [&](const auto& flows) {
    for (const auto& flow : flows) {
      if (flow.loading) {
        add_value(OVERLOAD, flow.id, *flow.loading, flow.loading_sigma.value_or(0), settings.loading_limit(),
                  flow.is_energized);
      }
    }
  };
  const results::ZoneFlows flows = result.undetermined_branches.empty() ? results::compute_branch_flows(plan, result)
                                                                        : compute_all_flows(plan, result);
  add_loadings(flows.branches);
  add_loadings(flows.three_winding_transformers);
}

void observe_reading(const grid::ZonePlan& plan, const grid::PlanSensor& sensor, double magnitude, double sigma,
                     const Settings& settings, const ObservationSink& add_observation) {
  const auto add_reading = [&](Kind kind, Id id, double unit, double limit) {
    add_observation({kind, id, magnitude / unit, sigma / unit, limit, true, false, plan.feeder_id,
                     plan.nodes.front().id, false, true, sensor.id});
  };
  if (sensor.kind == grid::SensorKind::kVoltage) {
    const grid::PlanNode& node = plan.nodes[sensor.object];
    const VoltageLevel& level = get_voltage_level(settings, node.u_rated);
    const auto add_voltage = [&](std::optional<int> phase, double unit) {
      add_reading(add_phase(UNDERVOLTAGE, phase), node.id, unit, level.low_pu());
      add_reading(add_phase(OVERVOLTAGE, phase), node.id, unit, level.high_pu());
    };
    if (!plan.couplings) {
      add_voltage(std::nullopt, 1);
      return;
    }
    const auto [phases, rated_reading] = find_measured_phases(plan, sensor);
    for (int phase = 0; phase < static_cast<int>(phases.size()); ++phase) {
      if (phases.test(phase)) {
        add_voltage(phase, rated_reading);
      }
    }
  } else if (const grid::PlanBranch& branch = plan.branches[sensor.object]; branch.rating) {
    add_reading(OVERLOAD, branch.id, estimation::convert_rating(branch), settings.loading_limit());
  }
}

void observe_unproven_readings(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                               const Settings& settings, const ObservationSink& add_observation) {
  // By sensor index: the squares of its reading, of the expected value, and of the sigma of their difference.
  std::map<Index, std::array<double, 3>> squares;
  for (const estimation::RejectedValue& value : result.rejected_values) {
    if (value.expected && (value.component == 0 || plan.sensors[value.sensor].kind != grid::SensorKind::kVoltage)) {
      squares[value.sensor][0] += value.measured * value.measured;
      squares[value.sensor][1] += *value.expected * *value.expected;
      squares[value.sensor][2] += estimation::square((value.measured - *value.expected) / value.normalized_residual);
    }
  }
  for (const auto& [index, square] : squares) {
    const grid::PlanSensor& sensor = plan.sensors[index];
    const double reading = std::sqrt(square[0]);
    const double smallest_sigma = std::abs(reading - std::sqrt(square[1])) / (estimation::kAlternativeSigmaCount + 1);
    const double sigma =
        std::sqrt(sensor.default_variance > 0 ? std::fmin(sensor.default_variance, square[2]) : square[2]);
    if (sensor.kind == grid::SensorKind::kVoltage
            ? admits_voltage(result, plan.nodes[sensor.object].bus, reading, smallest_sigma)
            : is_flow(sensor) && !result.branch_errors.empty() &&
                  result.branch_errors[sensor.object].current_sigma > smallest_sigma) {
      observe_reading(plan, sensor, reading, sigma, settings, [&](Observation observation) {
        observation.is_suspect = result.suspicion.has_value();
        add_observation(observation);
      });
    }
  }
}

}  // namespace gridse::alarms
