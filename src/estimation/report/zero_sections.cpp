#include "estimation/report/zero_sections.h"

#include <map>

#include "estimation/rows/feeder_model.h"
#include "grid/sensor_location.h"

namespace gridse::estimation {
namespace {

// Noise exceeds it in one of 270,000 powers.
constexpr double kNonzeroSigmaCount = 5;
constexpr double kNonzeroVoltage = 0.5;

// `own_load_count` is that of the sensor's vertex. Whether a flow includes a load follows from its whole subtree.
SectionReadings describe_zero(const grid::ZonePlan& plan, const grid::PlanSensor& sensor, bool was_running,
                              int own_load_count) {
  const bool is_meter = sensor.kind == grid::SensorKind::kAppliancePower;
  const bool is_load_meter = is_meter && plan.appliances[sensor.object].kind == grid::ApplianceKind::kLoad;
  const bool shows_load = is_meter ? plan.appliances[sensor.object].kind != grid::ApplianceKind::kGenerator
                                   : sensor.kind == grid::SensorKind::kVoltage ||
                                         (sensor.kind == grid::SensorKind::kNodePower && own_load_count > 0);
  return {.has_stopped_flow = was_running && is_flow(sensor),
          .stopped_count = was_running ? 1 : 0,
          .appliance_count = is_meter && !was_running ? -1 : 0,
          .load_count = is_load_meter && !was_running ? -1 : 0,
          .zero_count = 1,
          .load_zero_count = shows_load ? 1 : 0,
          .has_stopped_load = shows_load && was_running,
          .sensor_id = sensor.id};
}

void count_appliances(const grid::ZonePlan& plan, std::span<const Index> bus_vertices,
                      std::vector<SectionReadings>& sections) {
  for (const grid::PlanAppliance& appliance : plan.appliances) {
    if (const Index vertex = bus_vertices[plan.nodes[appliance.node].bus];
        appliance.is_connected && vertex != kNoIndex) {
      sections[vertex].has_supply |= appliance.kind == grid::ApplianceKind::kSource;
      ++sections[vertex].appliance_count;
      sections[vertex].load_count += appliance.kind == grid::ApplianceKind::kLoad ? 1 : 0;
    }
  }
}

// False for nearly all readings that are not zero. Unlike is_zero_reading, it has no branch on the kind of the sensor.
bool may_be_zero(const grid::PlanSensor& sensor, const grid::Reading& reading) {
  const double value = reading.value[0];
  const double margin = square(value) - (square(kNonzeroSigmaCount + 1) * reading.variance[0]);
  const std::array margins{margin, value - kNonzeroVoltage};
  return !(margins[static_cast<std::size_t>(sensor.kind == grid::SensorKind::kVoltage)] > 0);
}

// Returns the vertex of each zero, twice for a flow.
std::vector<Index> list_zero_vertices(const FeederModel& model, std::span<const grid::Reading> readings) {
  std::vector<Index> vertices;
  const grid::Reading* reading = readings.data();
  for (Index zone = 0; const grid::ZonePlan& plan : model.plan->zones) {
    for (const grid::PlanSensor& sensor : plan.sensors) {
      if (may_be_zero(sensor, *reading) && reading->is_measured() && is_zero_reading(sensor, *reading))
        vertices.insert(vertices.end(), is_flow(sensor) ? 2 : 1, find_sensor_vertex(model.tree, zone, plan, sensor));
      ++reading;
    }
    ++zone;
  }
  std::erase(vertices, kNoIndex);
  return vertices;
}

// Sets `has_supply` at and above each voltmeter, or each meter of a load or generator, whose reading is clearly not
// zero.
void mark_supply(const FeederModel& model, std::span<const grid::Reading> readings, RowKind kind,
                 std::span<std::uint8_t> has_supply) {
  for (Index zone = 0; const Circuit& circuit : model.circuits) {
    const auto zone_readings = model.select_readings(readings, zone);
    for (const Index index : circuit.get_row_indices(kind)) {
      const RowSource& row = circuit.rows[index];
      if (row.sensor == kNoIndex || row.is_faulty || (kind != RowKind::kVoltage && !row.is_load_or_generator()))
        continue;
      const grid::Reading& reading = zone_readings[row.sensor];
      if (reading.is_measured() && !may_be_zero(model.plan->zones[zone].sensors[row.sensor], reading))
        has_supply[model.tree.bus_vertices[zone][row.bus]] = 1;
    }
    ++zone;
  }
  for (std::size_t vertex = has_supply.size(); vertex-- > 0;) {
    if (const Index parent = model.table_layout->nodes[vertex].parent; parent != kNoIndex)
      has_supply[parent] |= has_supply[vertex];
  }
}

// A stopped section has a zero flow or two other zeros, and no voltage or meter that is not zero.
bool may_have_stopped_section(const FeederModel& model, std::span<const grid::Reading> readings) {
  std::vector<Index> vertices = list_zero_vertices(model, readings);
  std::vector<std::uint8_t> has_supply;
  for (const RowKind kind : {RowKind::kVoltage, RowKind::kInjection}) {
    if (vertices.size() < 2) break;
    has_supply.resize(model.tree.vertices.size());
    mark_supply(model, readings, kind, has_supply);
    std::erase_if(vertices, [&](Index vertex) { return has_supply[vertex] != 0; });
  }
  return vertices.size() > 1;
}

}  // namespace

Index find_sensor_vertex(const FeederTree& tree, Index zone, const grid::ZonePlan& plan,
                         const grid::PlanSensor& sensor) {
  const std::optional<Index> bus = find_sensor_bus(plan, sensor);
  if (!bus || sensor.correction.is_faulty) return kNoIndex;
  return is_flow(sensor) ? tree.branch_vertices[zone][sensor.object] : tree.bus_vertices[zone][*bus];
}

bool is_zero_reading(const grid::PlanSensor& sensor, const grid::Reading& reading) {
  return compute_square_distance_from_zero(sensor, reading) <= kNonzeroSigmaCount * kNonzeroSigmaCount;
}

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
  load_count += other.load_count;
  zero_count += other.zero_count;
  load_zero_count += other.load_zero_count;
  has_stopped_load |= other.has_stopped_load;
  sensor_id = other.zero_count > 0 ? other.sensor_id : sensor_id;
}

std::vector<SectionReadings> sum_section_readings(const FeederTree& tree, const grid::FeederPlan& plan,
                                                  std::span<const grid::Reading> readings,
                                                  const std::function<bool(Index, Index, Index)>& was_running) {
  std::vector<SectionReadings> sections(tree.vertices.size());
  // The vertex of each flow that reads zero, and whether it was running.
  std::multimap<Index, bool> zero_flows;
  auto reading = readings.begin();
  for (Index zone = 0; zone < plan.zones.size(); ++zone) {
    count_appliances(plan.zones[zone], tree.bus_vertices[zone], sections);
    for (Index index = 0; index < plan.zones[zone].sensors.size(); ++index, ++reading) {
      const grid::PlanSensor& sensor = plan.zones[zone].sensors[index];
      const Index vertex = reading->is_measured() ? find_sensor_vertex(tree, zone, plan.zones[zone], sensor) : kNoIndex;
      if (vertex == kNoIndex || sections[vertex].has_supply) continue;
      if (!is_zero_reading(sensor, *reading)) {
        sections[vertex].has_supply = true;
      } else {
        const bool has_stopped = was_running(zone, index, vertex);
        sections[vertex].add_section(describe_zero(plan.zones[zone], sensor, has_stopped, sections[vertex].load_count));
        if (is_flow(sensor)) zero_flows.emplace(vertex, has_stopped);
      }
    }
  }
  for (std::size_t index = sections.size(); index-- > 0;) {
    for (auto [flow, end] = zero_flows.equal_range(index); flow != end && sections[index].load_count > 0; ++flow)
      sections[index].add_section({.load_zero_count = 1, .has_stopped_load = flow->second});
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

void list_zero_sensors(const FeederModel& model, std::span<const grid::Reading> readings, std::span<ZoneResult> zones) {
  if (!may_have_stopped_section(model, readings)) return;
  const FeederTree& tree = model.tree;
  std::vector<std::array<Index, 3>> zeros;
  const auto sections = sum_section_readings(tree, *model.plan, readings, [&](Index zone, Index sensor, Index vertex) {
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
