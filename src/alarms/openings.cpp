#include "alarms/openings.h"

#include <ranges>
#include <unordered_set>

#include "alarms/examination.h"
#include "calibration/plan_elements.h"
#include "estimation/rows/feeder_tree.h"

namespace gridse::alarms {
namespace {

using estimation::kNoIndex;

constexpr double kDroppedShare = 0.7;
// Noise exceeds it in one of 270,000 powers.
constexpr double kSupplySigmaCount = 5;
// A reading has stopped if it has fallen from at least this far.
constexpr double kRunningSigmaCount = 10;
constexpr double kSupplyVoltage = 0.5;

// A voltage counts as far from 0, or as 0.
double compute_distance_from_zero(const grid::PlanSensor& sensor, const grid::Reading& reading) {
  if (sensor.kind == grid::SensorKind::kVoltage) {
    return reading.value[0] > kSupplyVoltage ? estimation::kInfinity : 0;
  }
  const auto compute_square = [&](int part) {
    return reading.is_usable(part) ? reading.value[part] * reading.value[part] / reading.variance[part] : 0;
  };
  return std::sqrt(compute_square(0) + compute_square(1));
}

// What the measured readings at and beyond one vertex of the feeder's tree show.
struct Section {
  bool has_supply = false;
  int appliance_count = 0;  // without those that were idle already
  int zero_count = 0;
  // Of the zeros that were running in the earlier snapshot.
  int stopped_count = 0;
  bool has_stopped_flow = false;
  Id sensor_id = 0;  // one of the zeros

  void add_section(const Section& other) {
    has_supply |= other.has_supply;
    appliance_count += other.appliance_count;
    zero_count += other.zero_count;
    stopped_count += other.stopped_count;
    has_stopped_flow |= other.has_stopped_flow;
    sensor_id = other.zero_count > 0 ? other.sensor_id : sensor_id;
  }
  // One appliance can stop by itself.
  [[nodiscard]] bool has_stopped() const {
    return !has_supply && appliance_count > 1 && (stopped_count > 1 || has_stopped_flow);
  }
};

std::unordered_set<Id> list_running_sensors(const calibration::PublishedFeeders& feeders) {
  std::unordered_set<Id> sensor_ids;
  calibration::change_readings(calibration::collect_inputs(feeders),
                               [&](const grid::PlanSensor& sensor, const grid::Reading& reading) {
                                 if (reading.origin != grid::Origin::kPseudo && reading.is_usable(0) &&
                                     compute_distance_from_zero(sensor, reading) > kRunningSigmaCount) {
                                   sensor_ids.insert(sensor.id);
                                 }
                                 return false;
                               });
  return sensor_ids;
}

// Returns the vertex that is without supply if the sensor reads 0, or kNoIndex.
Index find_sensor_vertex(const estimation::FeederTree& tree, std::size_t zone, const grid::ZonePlan& plan,
                         const grid::PlanSensor& sensor) {
  const std::optional<Index> bus = find_sensor_bus(plan, sensor);
  if (!bus || sensor.correction.is_faulty) {
    return kNoIndex;
  }
  return is_flow(sensor) ? tree.branch_vertices[zone][sensor.object] : tree.bus_vertices[zone][*bus];
}

// `was_running` tells a zero that has stopped from one that is idle.
Section describe_reading(const grid::PlanSensor& sensor, const grid::Reading& reading, bool was_running) {
  if (compute_distance_from_zero(sensor, reading) > kSupplySigmaCount) {
    return {.has_supply = true};
  }
  return {.appliance_count = sensor.kind == grid::SensorKind::kAppliancePower && !was_running ? -1 : 0,
          .zero_count = 1,
          .stopped_count = was_running ? 1 : 0,
          .has_stopped_flow = was_running && is_flow(sensor),
          .sensor_id = sensor.id};
}

std::vector<Section> sum_sections(const estimation::FeederTree& tree, const calibration::PublishedFeeder& feeder,
                                  const std::unordered_set<Id>& running_ids) {
  std::vector<Section> sections(tree.vertices.size());
  auto reading = feeder.inputs.readings->begin();
  for (std::size_t zone = 0; zone < feeder.zones.size(); ++zone) {
    const grid::ZonePlan& plan = feeder.inputs.plan->zones[zone];
    for (const grid::PlanAppliance& appliance :
         plan.appliances | std::views::filter(&grid::PlanAppliance::is_connected)) {
      if (const Index vertex = tree.bus_vertices[zone][plan.nodes[appliance.node].bus]; vertex != kNoIndex) {
        sections[vertex].add_section(
            {.has_supply = appliance.kind == grid::ApplianceKind::kSource, .appliance_count = 1});
      }
    }
    for (Index index = 0; index < plan.sensors.size(); ++index, ++reading) {
      const grid::PlanSensor& sensor = plan.sensors[index];
      const Index vertex = find_sensor_vertex(tree, zone, plan, sensor);
      if (vertex == kNoIndex || !reading->is_measured()) {
        continue;
      }
      const bool is_refuted = std::ranges::any_of(feeder.zones[zone].rejected_values, [&](const auto& value) {
        return value.sensor == index && !is_unrefuted(value);
      });
      const bool was_running = running_ids.contains(sensor.id) && (!is_refuted || feeder.zones[zone].is_contradicted());
      sections[vertex].add_section(describe_reading(sensor, *reading, was_running));
    }
  }
  for (std::size_t index = sections.size(); index-- > 0;) {
    // Another feeder can supply its own bus.
    sections[index].has_supply |= !tree.vertices[index].is_owned;
    if (tree.vertices[index].parent != kNoIndex) {
      sections[tree.vertices[index].parent].add_section(sections[index]);
    }
  }
  return sections;
}

// Returns one vertex of each stopped section.
std::set<Index> find_openings(const estimation::FeederTree& tree, const std::vector<Section>& sections) {
  // By vertex: the first one of the stopped section that it is in.
  std::vector<Index> first_vertices(sections.size(), kNoIndex);
  // By that first vertex: the last branch that all stopped sensors of the section are at or beyond.
  std::map<Index, Index> openings;
  for (Index index = 0; index < sections.size(); ++index) {
    const estimation::FeederTree::Vertex& vertex = tree.vertices[index];
    Index& first = first_vertices[index] = vertex.parent == kNoIndex ? kNoIndex : first_vertices[vertex.parent];
    if (vertex.parent != kNoIndex && !vertex.is_in_loop && (first != kNoIndex || sections[index].has_stopped())) {
      first = std::min(first, index);
      if (sections[index].stopped_count == sections[first].stopped_count) {
        openings[first] = index;
      }
    }
  }
  const auto vertices = std::views::values(openings);
  return {vertices.begin(), vertices.end()};
}

}  // namespace

bool has_flow_dropped(const grid::ZonePlan& plan, const estimation::ZoneResult& earlier,
                      const estimation::ZoneResult& later) {
  if (earlier.branch_errors.size() != plan.branches.size() || later.branch_errors.size() != plan.branches.size() ||
      earlier.buses.size() != later.buses.size()) {
    return false;
  }
  const auto compute_current = [&](const estimation::ZoneResult& result, std::size_t index) {
    Complex current = result.branch_errors[index].current_correction;
    for (const std::size_t end : {0, 1}) {
      const estimation::BusEstimate& bus = result.buses[*plan.branches[index].ends[end].bus];
      current += plan.branches[index].admittance[1][end] * std::polar(bus.u_pu, bus.u_angle);
    }
    return std::sqrt(std::norm(current));
  };
  const auto has_dropped = [&](std::size_t index) {
    if (!plan.branches[index].is_closed()) {
      return false;
    }
    const double current = compute_current(earlier, index);
    const double drop = current - compute_current(later, index);
    return drop > (1 - kDroppedShare) * current && drop > later.branch_errors[index].current_sigma;
  };
  return (later.suspicion && !earlier.suspicion) ||
         std::ranges::any_of(std::views::iota(std::size_t{0}, plan.branches.size()), has_dropped);
}

std::vector<Observation> observe_openings(const calibration::PublishedFeeders& earlier,
                                          const calibration::PublishedFeeder& feeder, const std::set<Id>& tracked_ids) {
  const grid::FeederPlan& plan = *feeder.inputs.plan;
  std::vector<Observation> observations;
  const auto add_observation = [&](Id branch_id, bool has_supply) -> Observation& {
    return observations.emplace_back(Observation{.kind = UNREPORTED_OPENING,
                                                 .element_id = branch_id,
                                                 .value = has_supply ? 1.0 : 0.0,
                                                 .limit = 0.5,
                                                 .feeder_id = plan.id});
  };
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanBranch& branch : zone.branches) {
      if (tracked_ids.contains(branch.id) && (!branch.is_closed() || !zone.buses[*branch.ends[0].bus].is_energized)) {
        add_observation(branch.id, false).is_energized = false;
      }
    }
  }
  const estimation::FeederTree tree(plan);
  const std::vector<Section> sections = sum_sections(tree, feeder, list_running_sensors(earlier));
  const std::set<Index> openings = find_openings(tree, sections);
  for (Index index = 0; index < sections.size(); ++index) {
    const grid::PlanBranch* const branch = tree.vertices[index].branch;
    const Section& section = sections[index];
    const bool is_new = openings.contains(index);
    if (branch != nullptr && tree.vertices[index].is_owned && (section.has_supply || section.zero_count > 0) &&
        (is_new || tracked_ids.contains(branch->id))) {
      add_observation(branch->id, section.has_supply).lone_sensor_id =
          section.zero_count == 1 ? std::optional(section.sensor_id) : std::nullopt;
    }
  }
  return observations;
}

}  // namespace gridse::alarms
