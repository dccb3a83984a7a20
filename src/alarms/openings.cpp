#include "alarms/openings.h"

#include "estimation/report/zero_sections.h"
#include "grid/row_keys.h"

namespace gridse::alarms {
namespace {

using calibration::PublishedFeeders;
using protocol::Future;

// A reading has stopped if it has fallen from at least this far.
constexpr double kRunningSigmaCount = 10;
// In a longer gap of its readings, a section's loads may well have stopped one after another.
constexpr int kEarlierEstimateLimit = 30;

// Removes the sensors that have delivered from `unseen_sensors`. Returns nothing unless one of those is running.
EarlierReadings collect_readings(const PublishedFeeders& feeders, SensorKeys& unseen_sensors) {
  EarlierReadings earlier;
  bool has_one_stopped = false;
  calibration::visit_readings(
      collect_inputs(feeders), [&](const auto& zone, const grid::PlanSensor& sensor, const grid::Reading& reading) {
        if (reading.get_origin(0) != grid::Origin::kPseudo && reading.is_usable(0)) {
          const bool is_running =
              estimation::compute_square_distance_from_zero(sensor, reading) > kRunningSigmaCount * kRunningSigmaCount;
          has_one_stopped |= unseen_sensors.erase(grid::get_row_key(zone, sensor)) > 0 && is_running;
          if (is_running) {
            earlier.running_sensors.insert(grid::get_row_key(zone, sensor));
          }
          if (reading.is_measured()) {
            earlier.readings.emplace(grid::get_row_key(zone, sensor), reading);
          }
        }
      });
  return has_one_stopped ? earlier : EarlierReadings();
}

Future<EarlierReadings> search_estimates(const FeederLoader& load_feeders, Interruption unseen, EarlierReadings earlier,
                                         int remaining_count) {
  if (unseen.sensors.empty() || remaining_count == 0) {
    return Future(earlier);
  }
  const Future<EarlierReadings> result;
  load_feeders(unseen.snapshot_id - 1, {unseen.node_id}, 0).on_ready([=](const Future<PublishedFeeders>& read) mutable {
    if (read.get_error() || read.get_value().empty()) {
      result.set_result(earlier);
      return;
    }
    EarlierReadings older = collect_readings(read.get_value(), unseen.sensors);
    earlier.running_sensors.merge(older.running_sensors);
    // The powers of one snapshot balance each other.
    if (earlier.readings.empty()) {
      earlier.readings = std::move(older.readings);
    }
    unseen.snapshot_id = read.get_value().begin()->second.snapshot_id;
    result.set_result(search_estimates(load_feeders, unseen, earlier, remaining_count - 1));
  });
  return result;
}

// Returns for each stopped section the last branch that all of its stopped sensors are at or beyond.
std::set<Index> find_openings(const estimation::FeederTree& tree,
                              const std::vector<estimation::SectionReadings>& sections, const GeneratorStops& stops) {
  std::map<Index, Index> openings;
  for (Index index = 0; const Index first : find_stopped_sections(tree, sections)) {
    if (first != estimation::kNoIndex && !tree.vertices[index].is_in_loop &&
        sections[index].stopped_count == sections[first].stopped_count) {
      openings[first] = index;
    }
    ++index;
  }
  std::set<Index> vertices;
  for (const auto& [first, vertex] : openings) {
    // A flow toward generators that has stopped elsewhere shows a common stop, as their meters would.
    const estimation::SectionReadings& whole = sections[tree.vertices[vertex].root];
    const bool is_stop_local = whole.has_stopped_load || whole.stopped_count == sections[vertex].stopped_count;
    if (sections[vertex].has_stopped_load || stops.has_lost_loads(vertex) ||
        (is_stop_local && stops.is_opening_plausible(vertex))) {
      vertices.insert(vertex);
    }
  }
  return vertices;
}

// Returns a sensor of the section at `vertex` if one fault, or one stop of its generators, explains all its zeros.
std::optional<Id> find_lone_zero(const estimation::SectionReadings& section, const GeneratorStops& stops,
                                 Index vertex) {
  const bool has_only_generators = !section.has_supply && section.load_zero_count == 0 && !stops.has_lost_loads(vertex);
  return section.zero_count == 1 || has_only_generators ? std::optional(section.sensor_id) : std::nullopt;
}

// Returns the branches with a wire beyond which there are sensors, but no readings.
std::set<Id> list_silent_branches(const estimation::FeederTree& tree, const calibration::FeederCase& inputs,
                                  const std::vector<estimation::SectionReadings>& sections) {
  const std::vector supplied(inputs.readings->size(), grid::Reading{{1, 1}, {1e-6, 1e-6}});
  const auto measurable = sum_section_readings(tree, *inputs.plan, supplied, [](Index, Index, Index) { return true; });
  std::set<Id> branch_ids;
  for (std::size_t index = 0; index < sections.size(); ++index) {
    if (const grid::PlanBranch* const branch = tree.vertices[index].branch;
        branch != nullptr && measurable[index].has_supply && !sections[index].has_supply &&
        sections[index].zero_count == 0) {
      branch_ids.insert(branch->id);
    }
  }
  return branch_ids;
}

void observe_feeder(const calibration::PublishedFeeder& feeder, const EarlierReadings& earlier,
                    const std::set<Id>& tracked_ids, std::vector<Observation>& observations) {
  const grid::FeederPlan& plan = *feeder.inputs.plan;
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
  const auto sections = sum_section_readings(tree, plan, *feeder.inputs.readings, [&](Index zone, Index sensor, Index) {
    const auto refutes = [&](const auto& value) { return value.sensor == sensor && !is_unrefuted(value); };
    return earlier.running_sensors.contains(grid::get_row_key(plan.zones[zone], plan.zones[zone].sensors[sensor])) &&
           (feeder.zones[zone].is_contradicted() || std::ranges::none_of(feeder.zones[zone].rejected_values, refutes));
  });
  const GeneratorStops stops(tree, plan, *feeder.inputs.readings, earlier);
  const std::set<Index> openings = find_openings(tree, sections, stops);
  // The supply of the other wires of such a branch does not show that of the interrupted one.
  const std::set<Id> silent_ids =
      tracked_ids.empty() ? std::set<Id>() : list_silent_branches(tree, feeder.inputs, sections);
  for (Index index = 0; const estimation::SectionReadings& section : sections) {
    const grid::PlanBranch* const branch = tree.vertices[index].branch;
    if (branch != nullptr && tree.vertices[index].is_owned &&
        (section.has_supply ? !silent_ids.contains(branch->id) : section.zero_count > 0) &&
        (openings.contains(index) || tracked_ids.contains(branch->id))) {
      add_observation(branch->id, section.has_supply).lone_sensor_id = find_lone_zero(section, stops, index);
    }
    ++index;
  }
}

}  // namespace

Future<EarlierReadings> find_earlier_readings(const FeederLoader& load_feeders, const Interruption& interruption) {
  return search_estimates(load_feeders, interruption, {}, kEarlierEstimateLimit);
}

std::vector<Observation> observe_openings(const PublishedFeeders& feeders, const EarlierReadings& earlier,
                                          const std::set<Id>& tracked_ids) {
  std::vector<Observation> observations;
  for (const auto& [feeder_id, feeder] : feeders) {
    observe_feeder(feeder, earlier, tracked_ids, observations);
  }
  return observations;
}

}  // namespace gridse::alarms
