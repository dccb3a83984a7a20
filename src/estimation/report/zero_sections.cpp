#include "estimation/report/zero_sections.h"

#include "grid/sensor_location.h"

namespace gridse::estimation {
namespace {

// Noise exceeds it in one of 270,000 powers.
constexpr double kNonzeroSigmaCount = 5;
constexpr double kNonzeroVoltage = 0.5;

// Returns the vertex that is without supply if the sensor reads 0, or kNoIndex.
Index find_sensor_vertex(const FeederTree& tree, Index zone, const grid::ZonePlan& plan,
                         const grid::PlanSensor& sensor) {
  const std::optional<Index> bus = find_sensor_bus(plan, sensor);
  if (!bus || sensor.correction.is_faulty) return kNoIndex;
  return is_flow(sensor) ? tree.branch_vertices[zone][sensor.object] : tree.bus_vertices[zone][*bus];
}

SectionReadings describe_zero(const grid::PlanSensor& sensor, bool was_running) {
  return {.has_stopped_flow = was_running && is_flow(sensor),
          .stopped_count = was_running ? 1 : 0,
          .appliance_count = sensor.kind == grid::SensorKind::kAppliancePower && !was_running ? -1 : 0,
          .zero_count = 1,
          .sensor_id = sensor.id};
}

void count_appliances(const grid::ZonePlan& plan, std::span<const Index> bus_vertices,
                      std::vector<SectionReadings>& sections) {
  for (const grid::PlanAppliance& appliance : plan.appliances) {
    if (const Index vertex = bus_vertices[plan.nodes[appliance.node].bus];
        appliance.is_connected && vertex != kNoIndex) {
      sections[vertex].has_supply |= appliance.kind == grid::ApplianceKind::kSource;
      ++sections[vertex].appliance_count;
    }
  }
}

}  // namespace

double compute_square_distance_from_zero(const grid::PlanSensor& sensor, const grid::Reading& reading) {
  if (sensor.kind == grid::SensorKind::kVoltage) return reading.value[0] > kNonzeroVoltage ? kInfinity : 0;
  const auto compute_square = [&](int part) {
    return reading.is_usable(part) ? reading.value[part] * reading.value[part] / reading.variance[part] : 0;
  };
  return compute_square(0) + compute_square(1);
}

void SectionReadings::add_section(const SectionReadings& other) {
  has_supply |= other.has_supply;
  has_stopped_flow |= other.has_stopped_flow;
  stopped_count += other.stopped_count;
  appliance_count += other.appliance_count;
  zero_count += other.zero_count;
  sensor_id = other.zero_count > 0 ? other.sensor_id : sensor_id;
}

std::vector<SectionReadings> sum_section_readings(const FeederTree& tree, const grid::FeederPlan& plan,
                                                  std::span<const grid::Reading> readings,
                                                  const std::function<bool(Index, Index, Index)>& was_running) {
  std::vector<SectionReadings> sections(tree.vertices.size());
  auto reading = readings.begin();
  for (Index zone = 0; zone < plan.zones.size(); ++zone) {
    count_appliances(plan.zones[zone], tree.bus_vertices[zone], sections);
    for (Index index = 0; index < plan.zones[zone].sensors.size(); ++index, ++reading) {
      const grid::PlanSensor& sensor = plan.zones[zone].sensors[index];
      const Index vertex = reading->is_measured() ? find_sensor_vertex(tree, zone, plan.zones[zone], sensor) : kNoIndex;
      if (vertex == kNoIndex || sections[vertex].has_supply) continue;
      if (compute_square_distance_from_zero(sensor, *reading) > kNonzeroSigmaCount * kNonzeroSigmaCount) {
        sections[vertex].has_supply = true;
      } else {
        sections[vertex].add_section(describe_zero(sensor, was_running(zone, index, vertex)));
      }
    }
  }
  for (std::size_t index = sections.size(); index-- > 0;) {
    // Another feeder can supply its own bus.
    sections[index].has_supply |= !tree.vertices[index].is_owned;
    if (tree.vertices[index].parent != kNoIndex) sections[tree.vertices[index].parent].add_section(sections[index]);
  }
  return sections;
}

std::vector<Index> find_stopped_sections(const FeederTree& tree, std::span<const SectionReadings> sections) {
  std::vector<Index> first_vertices(sections.size(), kNoIndex);
  for (Index index = 0; index < sections.size(); ++index) {
    if (const FeederTree::Vertex& vertex = tree.vertices[index]; vertex.parent != kNoIndex) {
      const bool is_first = !vertex.is_in_loop && sections[index].has_stopped();
      first_vertices[index] = std::min(first_vertices[vertex.parent], is_first ? index : kNoIndex);
    }
  }
  return first_vertices;
}

void list_zero_sensors(const FeederTree& tree, const grid::FeederPlan& plan, std::span<const grid::Reading> readings,
                       std::span<ZoneResult> zones) {
  std::vector<std::array<Index, 3>> zeros;
  const auto sections = sum_section_readings(tree, plan, readings, [&](Index zone, Index sensor, Index vertex) {
    zeros.push_back({zone, sensor, vertex});
    return true;
  });
  if (zeros.empty()) return;
  const std::vector<Index> first_vertices = find_stopped_sections(tree, sections);
  for (const auto& [zone, sensor, vertex] : zeros) {
    if (first_vertices[vertex] != kNoIndex) zones[zone].zero_sensors.push_back(sensor);
  }
}

}  // namespace gridse::estimation
