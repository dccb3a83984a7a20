#include "offline/no_load_readings.h"

#include "grid/sensor_reading.h"

namespace gridse::offline {
namespace {

constexpr double kTypicalSigmaPu = 1e-3;

template <typename Visitor>
void visit_zones(const grid::NetworkPlan& plan, Visitor visit) {
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      visit(zone);
    }
  }
}

// Propagates 1 pu from each island's source through the ratios of the closed branches. The key is the bus ID.
boost::unordered_flat_map<Id, Complex> compute_no_load_voltages(const grid::NetworkPlan& plan) {
  boost::unordered_flat_map<Id, std::vector<std::pair<Id, Complex>>> neighbor_ratios;
  std::vector<std::pair<Id, Complex>> queue;
  visit_zones(plan, [&](const grid::ZonePlan& zone) {
    for (const grid::PlanBus& bus : zone.buses) {
      if (bus.is_angle_reference) {
        queue.emplace_back(bus.id, 1);
      }
    }
    for (const grid::PlanBranch& branch : zone.branches) {
      if (branch.is_closed()) {
        const Id from = zone.buses[*branch.ends[0].bus].id;
        const Id to = zone.buses[*branch.ends[1].bus].id;
        neighbor_ratios[from].emplace_back(to, 1.0 / branch.ratio);
        neighbor_ratios[to].emplace_back(from, branch.ratio);
      }
    }
  });
  boost::unordered_flat_map<Id, Complex> voltages;
  for (std::size_t head = 0; head < queue.size(); ++head) {
    const auto [bus_id, voltage] = queue[head];
    if (voltages.emplace(bus_id, voltage).second) {
      for (const auto& [neighbor_id, ratio] : neighbor_ratios[bus_id]) {
        queue.emplace_back(neighbor_id, voltage * ratio);
      }
    }
  }
  return voltages;
}

// Returns whether the sensor delivers each of its two measured attributes.
std::array<bool, 2> get_delivered_parts(const grid::Sensor& sensor) {
  const grid::SensorValues& values = sensor.phases.front();
  if (grid::get_quantity(sensor.component) == grid::Quantity::kVoltage) {
    return {true, values.measured[1].has_value()};
  }
  if (has_measured_value(sensor)) {
    return {values.measured[0].has_value(), values.measured[1].has_value()};
  }
  // A part without a sigma of its own is invalid beside one that has it.
  const auto& [first_sigma, second_sigma] = values.component_sigma;
  return {first_sigma || !second_sigma, second_sigma || !first_sigma};
}

grid::Reading compute_zero_reading(const grid::SensorCatalog::Entry& entry) {
  grid::Sensor sensor = entry.sensor;
  const std::array<bool, 2> is_delivered = get_delivered_parts(sensor);
  for (grid::SensorValues& phase : sensor.phases) {
    for (std::size_t part = 0; part < is_delivered.size(); ++part) {
      phase.measured[part] = is_delivered[part] ? std::optional(0.0) : std::nullopt;
    }
  }
  grid::Reading reading = grid::compute_reading(sensor, entry.u_rated);
  for (std::size_t part = 0; part < reading.value.size(); ++part) {
    if (!has_sigma(sensor) && std::isfinite(reading.value[part])) {
      reading.variance[part] = kTypicalSigmaPu * kTypicalSigmaPu;
    }
  }
  return reading;
}

}  // namespace

bool has_measured_value(const grid::Sensor& sensor) {
  const grid::SensorValues& values = sensor.phases.front();
  return values.measured[0] || values.measured[1];
}

bool has_sigma(const grid::Sensor& sensor) {
  const grid::SensorValues& values = sensor.phases.front();
  return values.sigma || values.component_sigma[0] || values.component_sigma[1];
}

std::vector<grid::Reading> compute_no_load_readings(const grid::SensorCatalog& catalog, const grid::NetworkPlan& plan) {
  std::vector<grid::Reading> readings(catalog.get_entries().size());
  std::ranges::transform(catalog.get_entries(), readings.begin(), compute_zero_reading);

  auto voltages = compute_no_load_voltages(plan);
  visit_zones(plan, [&](const grid::ZonePlan& zone) {
    for (const grid::PlanSensor& sensor : zone.sensors) {
      if (sensor.kind == grid::SensorKind::kVoltage) {
        const Complex voltage = voltages[zone.buses[zone.nodes[sensor.object].bus].id];
        auto& [magnitude, angle] = readings[*catalog.find_sensor(sensor.id)].value;
        magnitude = std::abs(voltage);
        angle = std::isnan(angle) ? angle : std::arg(voltage);
      }
    }
  });
  return readings;
}

}  // namespace gridse::offline
