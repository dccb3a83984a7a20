#include "alarms/collector.h"

#include "alarms/settings.h"
#include "grid/row_keys.h"
#include "grid/sensor_location.h"

namespace gridse::alarms {
namespace {

// Returns by how many sigmas of the currents at its bus the power of a rejected reading is off. That exceeds its
// normalized residual if the residual allows for a load beyond its prior.
double compute_current_residual(const grid::ZonePlan& zone, const estimation::ZoneResult& result,
                                const estimation::RejectedValue& value) {
  const std::optional<Index> bus = find_sensor_bus(zone, zone.sensors[value.sensor]);
  float sigma = 0;
  for (std::size_t index = 0; index < result.branch_errors.size(); ++index) {
    if (zone.branches[index].ends[0].bus == bus || zone.branches[index].ends[1].bus == bus) {
      sigma = std::max(sigma, result.branch_errors[index].current_sigma);
    }
  }
  return sigma > 0 ? std::abs(value.measured - value.expected.value_or(0)) / sigma : 0;
}

// By feeder ID: the largest residual of its unrefuted readings. To trust one moves a value by at most that many of its
// sigmas.
std::map<Id, double> find_unrefuted_residuals(const protocol::FeederEstimate& group) {
  std::map<Id, double> residuals;
  for (auto result = group.shard->result.zones.begin(); const grid::ZonePlan& zone : group.plan->zones) {
    for (const estimation::RejectedValue& value : result->rejected_values | std::views::filter(is_unrefuted)) {
      residuals[zone.feeder_id] = std::max(
          {residuals[zone.feeder_id], value.normalized_residual, compute_current_residual(zone, *result, value)});
    }
    ++result;
  }
  return residuals;
}

SensorKeys list_zero_sensors(const protocol::Estimate& estimate) {
  SensorKeys sensors;
  for (const protocol::FeederEstimate& group : estimate.feeders) {
    for (auto result = group.shard->result.zones.begin(); const grid::ZonePlan& zone : group.plan->zones) {
      for (const Index sensor : (result++)->zero_sensors) {
        sensors.insert(grid::get_row_key(zone, zone.sensors.at(sensor)));
      }
    }
  }
  return sensors;
}

std::set<const grid::FeederPlan*> list_plans(const protocol::Estimate& estimate, Index area) {
  std::set<const grid::FeederPlan*> plans;
  for (const protocol::FeederEstimate& group : estimate.feeders) {
    for (const auto& member : group.plan->members) {
      if (group.area == area) {
        plans.insert(member.get());
      }
    }
  }
  return plans;
}

// Returns the nodes of the plans that `others` lacks, ascending.
std::vector<Id> list_replanned_nodes(const std::set<const grid::FeederPlan*>& plans,
                                     const std::set<const grid::FeederPlan*>& others) {
  std::vector<Id> node_ids;
  for (const grid::FeederPlan* const plan : plans) {
    for (const grid::ZonePlan& zone : others.contains(plan) ? std::span<const grid::ZonePlan>() : plan->zones) {
      std::ranges::transform(zone.get_owned_nodes(), std::back_inserter(node_ids), &grid::PlanNode::id);
    }
  }
  std::ranges::sort(node_ids);
  return node_ids;
}

bool has_other_nodes(const protocol::Estimate& earlier, const protocol::Estimate& later, Index area) {
  const auto earlier_plans = list_plans(earlier, area);
  const auto later_plans = list_plans(later, area);
  return list_replanned_nodes(earlier_plans, later_plans) != list_replanned_nodes(later_plans, earlier_plans);
}

class ObservationCollector {
 public:
  ObservationCollector(const AlarmState& state, const protocol::Estimate& estimate, const protocol::Estimate& previous,
                       Observations& observations)
      : settings_(complete_settings(state.settings())),
        locations_(state),
        open_elements_(locations_.absent),
        previous_zero_sensors_(list_zero_sensors(previous)),
        observations_(observations) {
    locations_.add_groups(estimate.feeders);
    observations.absent = locations_.absent;
  }

  void add_group(const protocol::FeederEstimate& group) {
    std::map<Id, double> residuals = find_unrefuted_residuals(group);
    std::vector<Observation> readings;
    for (auto next = group.shard->result.zones.begin(); const grid::ZonePlan& zone : group.plan->zones) {
      const estimation::ZoneResult& result = *next++;
      if (zone.nodes.empty()) {
        continue;
      }
      observations_.feeder_node_ids[zone.feeder_id] = zone.nodes.front().id;
      const double residual = residuals[zone.feeder_id];
      const Kinds open_kinds = locations_.element_kinds[zone.feeder_id];
      observe_zone(zone, result, settings_,
                   residual > 0 || zone.couplings ? Kinds().set() : open_kinds | screen_zone(result, settings_),
                   [&](const Observation& value) { add_value(value, residual); });
      observe_unproven_readings(zone, result, settings_, [&](const Observation& value) { readings.push_back(value); });
      if (residual > 0 && std::ranges::count(result.buses, estimation::StatusReason::kSigmaAboveLimit,
                                             &estimation::BusEstimate::reason) > 0) {
        observations_.doubts.try_emplace({zone.feeder_id, UNDERVOLTAGE}, Doubt{zone.nodes.front().id});
      }
      add_interruption(zone, result, open_kinds[UNREPORTED_OPENING]);
    }
    for (const Observation& reading : readings) {
      observations_.add_trusted_value(reading, settings_);
    }
  }

  void remove_needless_doubts() {
    for (const auto& [key, value] : observations_.values) {
      if (value.compute_significant_excess(settings_.significance_sigmas()) > 0) {
        observations_.doubts.erase({value.feeder_id, value.kind});
      }
    }
  }

 private:
  void add_value(const Observation& value, double residual) {
    if (value.compute_significant_excess(settings_.significance_sigmas()) > 0 ||
        open_elements_.contains(value.kind, value.element_id)) {
      observations_.values[{value.kind, value.element_id}] = value;
    }
    const double deadband = get_deadband(settings_, value.kind);
    // The sigma of such a loading may only cover a doubted flow sensor, which shows the overload if it is trusted.
    const bool has_wide_sigma = value.kind == OVERLOAD && settings_.significance_sigmas() * value.sigma > deadband;
    if (value.compute_significant_excess(-residual) > (residual > 0 || has_wide_sigma ? 0 : deadband)) {
      const Doubt doubt{value.node_id, {value.compute_significant_excess(-4 - residual), value.sigma}};
      Doubt& largest = observations_.doubts.try_emplace({value.feeder_id, value.kind}, doubt).first->second;
      largest.bound = std::max(largest.bound, doubt.bound);
    }
  }

  void add_interruption(const grid::ZonePlan& zone, const estimation::ZoneResult& result, bool has_opening) {
    const auto get_interruption = [&]() -> Interruption& {
      return observations_.interruptions.try_emplace(zone.feeder_id, observations_.snapshot_id, zone.nodes.front().id)
          .first->second;
    };
    for (const Index sensor : result.zero_sensors) {
      if (const grid::RowKey key = grid::get_row_key(zone, zone.sensors.at(sensor));
          !previous_zero_sensors_.contains(key)) {
        get_interruption().sensors.insert(key);
      }
    }
    for (const grid::PlanBranch& branch : has_opening ? zone.branches : std::span<const grid::PlanBranch>()) {
      if (open_elements_.contains(UNREPORTED_OPENING, branch.id)) {
        get_interruption().branch_ids.insert(branch.id);
      }
    }
  }

  Settings settings_;
  ElementLocations locations_;
  ElementSet open_elements_;
  SensorKeys previous_zero_sensors_;
  Observations& observations_;
};

}  // namespace

void Observations::add_trusted_value(const Observation& trusted, const Settings& settings) {
  if (trusted.compute_significant_excess(settings.significance_sigmas()) > 0) {
    Observation& value = values.try_emplace({trusted.kind, trusted.element_id}, trusted).first->second;
    value = value.compute_significant_excess(settings.significance_sigmas()) > 0 ? value : trusted;
  }
}

Observations collect_observations(const protocol::Estimate& estimate, Index area, const AlarmState& state,
                                  const protocol::Estimate& previous) {
  Observations observations{.snapshot_id = estimate.manifest->snapshot_id(),
                            .previous_snapshot_id = previous.manifest ? previous.manifest->snapshot_id() : 0};
  ObservationCollector collector(state, estimate, previous, observations);
  for (const protocol::FeederEstimate& group : estimate.feeders) {
    for (const auto& member : group.plan->members) {
      if (group.area != area) {
        observations.foreign_feeder_ids.insert(member->id);
        observations.host_areas.insert(group.area);
      }
    }
    collector.add_group(group);
  }
  collector.remove_needless_doubts();
  observations.has_exchange = previous.manifest &&
                              previous.manifest->layout().digest() != estimate.manifest->layout().digest() &&
                              has_other_nodes(previous, estimate, area);
  return observations;
}

}  // namespace gridse::alarms
