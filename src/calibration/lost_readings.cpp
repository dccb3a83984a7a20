#include "calibration/lost_readings.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_set>

#include "calibration/calibration.h"
#include "calibration/plan_elements.h"
#include "estimation/linear/complex_math.h"
#include "grid/row_keys.h"

namespace gridse::calibration {
namespace {

using estimation::RowWeight;
using estimation::square;
using grid::Origin;
using grid::Reading;

// A cause adds at least this share to the variance of its row.
constexpr double kSmallestVarianceShare = 0.25;
// A measured reading is a cause only if the complete estimate contradicts it by this many standard deviations.
constexpr double kContradictionSigmaCount = 3;
constexpr double kChangeSigmaCount = 5;

struct KeyHash {
  std::size_t operator()(grid::RowKey key) const { return boost::hash_value(std::pair(key.id, key.conductor)); }
};
using Readings = boost::unordered_flat_map<grid::RowKey, Reading, KeyHash>;

Readings index_readings(const Case& feeders) {
  Readings readings;
  visit_readings(feeders, [&](const grid::ZonePlan& zone, const grid::PlanSensor& sensor, const Reading& reading) {
    readings[get_row_key(zone, sensor)] = reading;
  });
  return readings;
}

std::set<grid::RowKey> list_rejected_sensors(const PublishedFeeders& feeders) {
  std::set<grid::RowKey> keys;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (auto zone = feeder.inputs.plan->zones.begin(); const estimation::ZoneResult& result : feeder.zones) {
      for (const estimation::RejectedValue& value : result.rejected_values)
        keys.insert(get_row_key(*zone, zone->sensors[value.sensor]));
      ++zone;
    }
  }
  return keys;
}

std::unordered_set<Id> list_stale_nodes(const PublishedFeeders& feeders) {
  std::unordered_set<Id> node_ids;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (const grid::ZonePlan& zone : feeder.inputs.plan->zones) {
      if (std::ranges::count(feeder.inputs.stale_zone_ids, zone.id) == 0) continue;
      for (const grid::PlanNode& node : zone.get_owned_nodes()) node_ids.insert(node.id);
    }
  }
  return node_ids;
}

std::map<grid::RowKey, const RowWeight*> index_rows(const CaseResults& results) {
  std::map<grid::RowKey, const RowWeight*> rows;
  for (const auto& [feeder_id, result] : results) {
    for (const RowWeight& row : result.row_weights) {
      if (row.leg < RowWeight::kBusLeg) rows[row.get_key()] = &row;
    }
  }
  return rows;
}

// The sigma of a current's magnitude omits errors across the current, as from a capacitor. So both components get all.
std::array<float, 2> spread_variance(double variance) {
  return {static_cast<float>(variance), static_cast<float>(variance)};
}

bool is_delivered(const Reading& reading) { return reading.is_usable(0) || reading.is_usable(1); }

// Returns what the sensor would have delivered in the earlier snapshot. `row` is its row there, or null.
Reading reduce_reading(const Reading& earlier, Reading later, const RowWeight* row) {
  if (later.origin == Origin::kPseudo && is_delivered(later))
    return earlier.origin == Origin::kPseudo && is_delivered(earlier) ? earlier : later;
  const bool is_new = !is_delivered(earlier) || (!earlier.is_measured() && earlier.value[0] != later.value[0]);
  if (is_new && row == nullptr) return is_delivered(later) ? earlier : later;
  for (std::size_t component = 0; component < 2; ++component) {
    if (!is_new && !earlier.is_usable(component)) later.variance[component] = earlier.variance[component];
    if (later.is_usable(component))
      later.value[component] = is_new ? row->estimate[component] : earlier.value[component];
  }
  return later;
}

bool has_equal_weight(const Reading& first, const Reading& second) {
  return first.variance == second.variance && first.is_measured() == second.is_measured() &&
         (first.origin == second.origin || !is_delivered(first));
}

// What a row measures: the kind, the object and the end of its sensor.
using RowLocation = std::tuple<grid::SensorKind, Id, std::uint8_t>;

// Returns the location by the ID of each row. That of an appliance without a sensor is its own.
std::map<Id, RowLocation> locate_rows(const Case& feeders) {
  std::map<Id, RowLocation> locations;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      for (const grid::PlanAppliance& appliance : zone.appliances)
        locations[appliance.id] = {grid::SensorKind::kAppliancePower, appliance.id, 0};
      for (const grid::PlanSensor& sensor : zone.sensors) {
        locations[sensor.id] = {sensor.kind, get_object_id(zone, sensor), sensor.end};
        if (sensor.kind == grid::SensorKind::kAppliancePower) locations.erase(get_object_id(zone, sensor));
      }
    }
  }
  return locations;
}

// By the ID of each row that only `earlier` has: that of a row at its location that only `later` has.
std::map<Id, Id> pair_replaced_rows(const Case& earlier, const Case& later) {
  const auto has_same_plan = [&later](const Case::value_type& feeder) {
    const auto other = later.find(feeder.first);
    return other != later.end() && other->second.plan == feeder.second.plan;
  };
  if (std::ranges::all_of(earlier, has_same_plan)) return {};
  const std::map<Id, RowLocation> earlier_rows = locate_rows(earlier);
  const std::map<Id, RowLocation> later_rows = locate_rows(later);
  std::multimap<RowLocation, Id> added_ids;
  for (const auto& [id, location] : later_rows) {
    if (!earlier_rows.contains(id)) added_ids.emplace(location, id);
  }
  std::map<Id, Id> pairs;
  for (const auto& [id, location] : earlier_rows) {
    if (later_rows.contains(id)) continue;
    if (const auto added = added_ids.extract(location)) pairs[id] = added.mapped();
  }
  return pairs;
}

}  // namespace

std::set<Id> list_foreign_nodes(const grid::FeederPlan& plan) {
  std::set<Id> node_ids;
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanNode& node : std::span(zone.nodes).subspan(zone.get_owned_nodes().size()))
      node_ids.insert(node.id);
  }
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanNode& node : zone.get_owned_nodes()) node_ids.erase(node.id);
  }
  return node_ids;
}

Case collect_inputs(const PublishedFeeders& feeders) {
  Case inputs;
  for (const auto& [feeder_id, feeder] : feeders) inputs[feeder_id] = feeder.inputs;
  return inputs;
}

Case reduce_case(const PublishedFeeders& earlier, const PublishedFeeders& later, const CaseResults& earlier_results) {
  Readings later_readings = index_readings(collect_inputs(later));
  const std::set<grid::RowKey> rejected_keys = list_rejected_sensors(earlier);
  for (const grid::RowKey key : list_rejected_sensors(later)) {
    if (!rejected_keys.contains(key)) later_readings.erase(key);
  }
  const auto rows = index_rows(earlier_results);
  Case reduced = change_readings(collect_inputs(earlier), [&](const auto& zone, const auto& sensor, Reading& reading) {
    const grid::RowKey key = get_row_key(zone, sensor);
    const auto row = rows.find(key);
    const Reading previous =
        std::exchange(reading, reduce_reading(reading, later_readings[key], row == rows.end() ? nullptr : row->second));
    return !has_equal_weight(previous, reading) || (reading.is_usable(0) && reading.value[0] != previous.value[0]);
  });
  const std::unordered_set<Id> stale_node_ids = list_stale_nodes(later);
  const auto is_stale = [&](const grid::PlanNode& node) { return stale_node_ids.contains(node.id); };
  for (auto& [feeder_id, feeder] : reduced) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      if (std::ranges::any_of(zone.get_owned_nodes(), is_stale) &&
          std::ranges::count(feeder.stale_zone_ids, zone.id) == 0)
        feeder.stale_zone_ids.push_back(zone.id);
    }
  }
  return reduced;
}

bool has_reading_changed(const Case& earlier, const Case& later) {
  Readings readings = index_readings(earlier);
  bool has_changed = false;
  visit_readings(later, [&](const grid::ZonePlan& zone, const grid::PlanSensor& sensor, const Reading& reading) {
    const Reading& other = readings[get_row_key(zone, sensor)];
    for (std::size_t component = 0; component < 2; ++component) {
      has_changed |= square(reading.value[component] - other.value[component]) >
                     square(kChangeSigmaCount) * (reading.variance[component] + other.variance[component]);
    }
  });
  return has_changed;
}

std::vector<grid::KeptCause> find_causes(const CaseResults& complete, const Case& reduced_case,
                                         const CaseResults& reduced, double scale) {
  const auto complete_rows = index_rows(complete);
  const Readings readings = index_readings(reduced_case);
  std::vector<grid::KeptCause> causes;
  for (const auto& [key, row] : index_rows(reduced)) {
    const auto match = complete_rows.find(key);
    if (match == complete_rows.end()) continue;
    const auto reading = readings.find(key);
    const bool is_sensor_fault = reading != readings.end() && reading->second.is_measured();
    double variance_sum = 0;
    for (std::size_t component = 0; component < 2; ++component) {
      const double row_variance = row->covariance[2 * component];
      const double deviation = match->second->estimate[component] - row->mean[component];
      const double remainder = row->estimate[component] - row->mean[component];
      const double variance = scale * square(deviation - remainder);
      const double smallest_square = is_sensor_fault ? square(kContradictionSigmaCount) * row_variance : 0;
      if (square(deviation) > std::max(square(remainder), smallest_square) &&
          variance > kSmallestVarianceShare * row_variance)
        variance_sum += variance;
    }
    if (variance_sum > 0) causes.push_back({key, spread_variance(variance_sum), is_sensor_fault});
  }
  return causes;
}

std::vector<grid::KeptCause> list_rejected_states(const Case& feeders, const CaseResults& results) {
  const Readings readings = index_readings(feeders);
  std::vector<grid::KeptCause> causes;
  for (const auto& [key, row] : index_rows(results)) {
    if (row->fault_probability > 0.5 && !readings.contains(key))
      causes.push_back({key, spread_variance((square(row->estimate[0]) + square(row->estimate[1])) / 2)});
  }
  return causes;
}

std::vector<grid::KeptCause> list_idle_appliances(const Case& feeders, const CaseResults& results) {
  Readings readings = index_readings(feeders);
  std::vector<grid::KeptCause> causes;
  for (const auto& [feeder_id, result] : results) {
    std::map<grid::RowKey, double> sizes;
    double size_sum = 0;
    for (const RowWeight& row : result.row_weights) {
      if (const double size = std::hypot(row.mean[0], row.mean[1]);
          size > 0 && row.leg == 0 && row.fault_probability == 0 && !is_delivered(readings[row.get_key()]))
        size_sum += sizes[row.get_key()] = size;
    }
    for (const auto& [key, size] : sizes) causes.push_back({key, spread_variance(size * size_sum / 2)});
  }
  std::ranges::sort(causes, {}, &grid::KeptCause::key);
  return causes;
}

PublishedFeeders adopt_replacement_ids(PublishedFeeders earlier, const PublishedFeeders& later) {
  const std::map<Id, Id> pairs = pair_replaced_rows(collect_inputs(earlier), collect_inputs(later));
  if (pairs.empty()) return earlier;
  for (auto& [feeder_id, feeder] : earlier) {
    const auto plan = std::make_shared<grid::FeederPlan>(*feeder.inputs.plan);
    for (grid::ZonePlan& zone : plan->zones) {
      for (grid::PlanSensor& sensor : zone.sensors) {
        const auto pair = pairs.find(sensor.id);
        if (pair != pairs.end() && pair->second != get_object_id(zone, sensor)) sensor.id = pair->second;
      }
    }
    feeder.inputs.plan = plan;
  }
  return earlier;
}

std::vector<grid::KeptCause> transfer_causes(std::vector<grid::KeptCause> causes, const Case& earlier,
                                             const Case& later) {
  const std::map<Id, Id> pairs = pair_replaced_rows(earlier, later);
  for (grid::KeptCause& cause : causes) {
    if (const auto pair = pairs.find(cause.key.id); pair != pairs.end()) cause.key.id = pair->second;
  }
  std::ranges::sort(causes, {}, &grid::KeptCause::key);
  return causes;
}

Case apply_causes(Case feeders, std::span<const grid::KeptCause> causes) {
  for (auto& [feeder_id, feeder] : feeders) {
    std::shared_ptr<grid::FeederPlan> plan;
    for (std::size_t zone = 0; zone < feeder.plan->zones.size(); ++zone) {
      std::vector<grid::KeptCause> selected = select_zone_causes(causes, feeder.plan->zones[zone]);
      if (selected == feeder.plan->zones[zone].causes) continue;
      if (!plan) plan = std::make_shared<grid::FeederPlan>(*feeder.plan);
      plan->zones[zone].causes = std::move(selected);
    }
    if (plan) feeder.plan = std::move(plan);
  }
  return feeders;
}

}  // namespace gridse::calibration
