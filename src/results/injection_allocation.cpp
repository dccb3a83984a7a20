#include "results/injection_allocation.h"

#include <algorithm>

#include "grid/planning/index_groups.h"

namespace gridse::results {
namespace {

// The inverse-variance mean of the readings of P or of Q at one appliance, as an injection.
struct WeightedMean {
  double weighted_sum = 0;
  double weight = 0;

  [[nodiscard]] bool is_measured() const { return weight > 0; }
  [[nodiscard]] double get_value() const { return weighted_sum / weight; }
};

// Returns one mean per appliance of the readings' value `component`.
std::vector<WeightedMean> average_readings(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                                           std::span<const grid::Reading> readings, std::size_t component) {
  std::vector<bool> is_rejected(plan.sensors.size());
  for (const estimation::RejectedValue& value : result.rejected_values) {
    is_rejected[value.sensor] = is_rejected[value.sensor] || value.component == component;
  }
  std::vector<WeightedMean> means(plan.appliances.size());
  for (Index index = 0; index < readings.size(); ++index) {
    const grid::PlanSensor& sensor = plan.sensors[index];
    const grid::Reading& reading = readings[index];
    if (sensor.kind == grid::SensorKind::kAppliancePower && reading.is_usable(component) && !is_rejected[index]) {
      const double injection = get_injection_sign(plan.appliances[sensor.object].kind) * reading.value[component];
      means[sensor.object].weighted_sum += injection / reading.variance[component];
      means[sensor.object].weight += 1 / reading.variance[component];
    }
  }
  return means;
}

// The division of P or of Q among the appliances of one bus.
class BusAllocation {
 public:
  BusAllocation(std::span<const WeightedMean> means, std::span<const Index> appliances) : means_(means) {
    for (const Index appliance : appliances) {
      if (const WeightedMean& mean = means[appliance]; mean.is_measured()) {
        measured_sum_ += mean.get_value();
        variance_sum_ += 1 / mean.weight;
      } else {
        ++unmeasured_count_;
      }
    }
  }

  // If so, its share does not depend on the bus injection.
  [[nodiscard]] bool keeps_reading(Index appliance) const {
    return unmeasured_count_ > 0 && means_[appliance].is_measured();
  }

  [[nodiscard]] bool is_unmeasured(Index appliance) const { return !means_[appliance].is_measured(); }

  [[nodiscard]] double compute_share(Index appliance, double bus_injection) const {
    const WeightedMean& mean = means_[appliance];
    if (keeps_reading(appliance)) {
      return mean.get_value();
    }
    const double mismatch = bus_injection - measured_sum_;
    return mean.is_measured() ? mean.get_value() + (mismatch / (mean.weight * variance_sum_))
                              : mismatch / unmeasured_count_;
  }

 private:
  std::span<const WeightedMean> means_;
  double measured_sum_ = 0;
  double variance_sum_ = 0;
  Index unmeasured_count_ = 0;
};

grid::IndexGroups group_injecting_appliances(const grid::ZonePlan& plan, const estimation::ZoneResult& result) {
  std::vector<grid::IndexGroups::Entry> entries;
  for (Index index = 0; index < plan.appliances.size(); ++index) {
    const grid::PlanAppliance& appliance = plan.appliances[index];
    if (appliance.kind != grid::ApplianceKind::kShunt && is_appliance_energized(plan, result, index)) {
      entries.push_back({plan.nodes[appliance.node].bus, index});
    }
  }
  return {plan.buses.size(), entries};
}

// Equal shares are a convention, which does not determine the injections of different nodes.
void withhold_shared_injections(const grid::ZonePlan& plan, std::span<const Index> appliances, const BusAllocation& p,
                                const BusAllocation& q, ZoneState& state) {
  std::vector<Index> unmeasured_nodes;
  for (const Index appliance : appliances) {
    if (p.is_unmeasured(appliance) || q.is_unmeasured(appliance)) {
      unmeasured_nodes.push_back(plan.appliances[appliance].node);
    }
  }
  if (std::ranges::adjacent_find(unmeasured_nodes, std::not_equal_to()) != unmeasured_nodes.end()) {
    for (const Index node : unmeasured_nodes) {
      state.node_injections[node].reset();
    }
  }
}

}  // namespace

void allocate_injections(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                         std::span<const grid::Reading> readings, ZoneState& state) {
  std::vector<OptionalComplex> bus_injections(plan.buses.size(), Complex{});
  for (Index node = 0; node < state.node_outflows.size(); ++node) {
    add_term(bus_injections[plan.nodes[node].bus], state.node_outflows[node]);
  }
  const bool has_readings = readings.size() == plan.sensors.size();
  const std::vector<WeightedMean> p_means = average_readings(plan, result, readings, 0);
  const std::vector<WeightedMean> q_means = average_readings(plan, result, readings, 1);
  const grid::IndexGroups appliances_by_bus = group_injecting_appliances(plan, result);
  const auto get_node = [&](Index appliance) { return plan.appliances[appliance].node; };

  std::ranges::fill(state.node_injections, Complex{});
  for (Index bus = 0; bus < plan.owned_bus_count; ++bus) {
    const std::span<const Index> appliances = appliances_by_bus[bus];
    const BusAllocation p(p_means, appliances);
    const BusAllocation q(q_means, appliances);
    const bool is_determined = bus_injections[bus] && (has_readings || appliances.size() == 1);
    const Complex injection = bus_injections[bus].value_or(Complex{});
    for (const Index appliance : appliances) {
      const double sign = get_injection_sign(plan.appliances[appliance].kind);
      OptionalComplex& power = state.appliance_powers[appliance];
      power.reset();
      if (is_determined || (p.keeps_reading(appliance) && q.keeps_reading(appliance))) {
        power =
            sign * Complex(p.compute_share(appliance, injection.real()), q.compute_share(appliance, injection.imag()));
      }
      add_term(state.node_injections.at(get_node(appliance)), power, sign);
    }
    if (appliances.size() > 1 && !result.has_link_flows_from_shares) {
      withhold_shared_injections(plan, appliances, p, q, state);
    }
    // If one node holds all the appliances, its injection does not depend on their shares.
    if (!appliances.empty() &&
        std::ranges::adjacent_find(appliances, std::not_equal_to(), get_node) == appliances.end()) {
      state.node_injections[get_node(appliances.front())] = bus_injections[bus];
    }
  }
}

}  // namespace gridse::results
