#include "alarms/scope.h"

#include <deque>
#include <ranges>
#include <unordered_map>
#include <unordered_set>

#include "grid/sensor_location.h"

namespace gridse::alarms {
namespace {

using calibration::PublishedFeeders;
using protocol::Future;

// Returns the feeder ID by node ID.
std::unordered_map<Id, Id> index_owners(const PublishedFeeders& feeders) {
  std::unordered_map<Id, Id> owners;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (const grid::ZonePlan& zone : feeder.inputs.plan->zones) {
      for (const grid::PlanNode& node : zone.get_owned_nodes()) {
        owners[node.id] = feeder_id;
      }
    }
  }
  return owners;
}

// What the measured and accepted readings of a snapshot cover.
struct Measurements {
  explicit Measurements(const PublishedFeeders& feeders) {
    for (const auto& [feeder_id, feeder] : feeders) {
      auto reading = feeder.inputs.readings->begin();
      for (auto result = feeder.zones.begin(); const grid::ZonePlan& zone : feeder.inputs.plan->zones) {
        for (Index index = 0; index < zone.sensors.size(); ++index) {
          if ((reading++)->is_measured() && result->status == estimation::ZoneStatus::kFresh &&
              std::ranges::count(result->rejected_values, index, &estimation::RejectedValue::sensor) == 0) {
            add_sensor(zone, zone.sensors[index]);
          }
        }
        ++result;
      }
    }
  }

  void add_sensor(const grid::ZonePlan& zone, const grid::PlanSensor& sensor) {
    has_voltage |= sensor.kind == grid::SensorKind::kVoltage;
    if (is_flow(sensor)) {
      branch_ids.insert(zone.branches[sensor.object].id);
    }
  }

  bool has_voltage = false;
  std::unordered_set<Id> branch_ids;
};

// Returns the nodes beyond the borders across which `scope` must continue.
std::set<Id> list_outer_nodes(const Scope& scope, const std::set<Id>& node_ids, Reach reach) {
  const std::unordered_map<Id, Id> owners = index_owners(scope.earlier);
  const Measurements measurements(scope.later);
  // By feeder ID: whether it owns one of `node_ids`.
  std::map<Id, bool> open_feeders;
  std::deque<Id> queue;
  const auto open_feeder = [&](Id feeder_id, bool is_start) {
    if (open_feeders.try_emplace(feeder_id, is_start).second) {
      queue.push_back(feeder_id);
    }
  };
  for (const Id node_id : node_ids | std::views::filter([&](Id id) { return owners.contains(id); })) {
    open_feeder(owners.at(node_id), true);
  }
  std::set<Id> outer_ids;
  for (; !queue.empty() && owners.size() < kScopeNodeLimit; queue.pop_front()) {
    for (const grid::ZonePlan& zone : scope.earlier.at(queue.front()).inputs.plan->zones) {
      for (const grid::PlanBranch& branch : zone.branches | std::views::filter(&grid::PlanBranch::is_closed)) {
        const auto node = std::ranges::lower_bound(zone.nodes, std::max(*branch.ends[0].bus, *branch.ends[1].bus), {},
                                                   &grid::PlanNode::bus);
        if (node == zone.nodes.end() || node->bus < zone.owned_bus_count) {
          continue;
        }
        if (!owners.contains(node->id)) {
          outer_ids.insert(node->id);
        } else if (reach == Reach::kAll && (open_feeders.at(queue.front()) || !measurements.has_voltage ||
                                            !measurements.branch_ids.contains(branch.id))) {
          open_feeder(owners.at(node->id), false);
        }
      }
    }
  }
  return outer_ids;
}

// Returns the nodes of scope.earlier that scope.later lacks.
std::set<Id> list_unmatched_nodes(const Scope& scope) {
  PublishedFeeders changed = scope.earlier;
  std::erase_if(changed, [&](const auto& entry) {
    const auto later = scope.later.find(entry.first);
    return later != scope.later.end() && later->second.inputs.plan == entry.second.inputs.plan;
  });
  const std::unordered_map<Id, Id> owners = index_owners(changed.empty() ? changed : scope.later);
  std::set<Id> node_ids;
  std::ranges::copy_if(std::views::keys(index_owners(changed)), std::inserter(node_ids, node_ids.end()),
                       [&](Id id) { return !owners.contains(id); });
  return node_ids;
}

struct ScopeQuery {
  FeederLoader load_feeders;
  std::int64_t earlier_id = 0;
  std::int64_t later_id = 0;
  std::set<Id> node_ids;
  Reach reach = Reach::kAll;
};

// The reads keep it alive, because the failure of one ends the search before the other returns.
struct ScopeSearch : ScopeQuery, std::enable_shared_from_this<ScopeSearch> {
  explicit ScopeSearch(ScopeQuery query) : ScopeQuery(std::move(query)) {}

  Future<Scope> add_owners(const std::set<Id>& outer_ids) {
    const std::size_t feeder_count = scope.earlier.size();
    // The same nodes find all later feeders, unless switching has divided one.
    return join_futures(
               std::vector{add_feeders(earlier_id, outer_ids, scope.earlier),
                           add_feeders(later_id, later_id == earlier_id ? std::set<Id>() : outer_ids, scope.later)})
        .then([this](const auto&) {
          scope.later = later_id == earlier_id ? scope.earlier : scope.later;
          return add_feeders(later_id, list_unmatched_nodes(scope), scope.later);
        })
        .then([=, this, self = shared_from_this()](bool) {
          return scope.earlier.size() == feeder_count || reach == Reach::kOwners
                     ? Future(scope)
                     : add_owners(list_outer_nodes(scope, node_ids, reach));
        });
  }

  Future<bool> add_feeders(std::int64_t snapshot_id, const std::set<Id>& owned_ids, PublishedFeeders& feeders) {
    return (owned_ids.empty()
                ? Future(PublishedFeeders())
                : load_feeders(snapshot_id, owned_ids, owned_ids == node_ids ? static_cast<int>(reach) : 0))
        .then([&feeders, self = shared_from_this()](const PublishedFeeders& loaded) {
          feeders.insert(loaded.begin(), loaded.end());
          return true;
        });
  }

  Scope scope;
};

}  // namespace

Future<Scope> load_scope(const FeederLoader& load_feeders, std::int64_t earlier_id, std::int64_t later_id,
                         const std::set<Id>& node_ids, Reach reach) {
  const auto search = std::make_shared<ScopeSearch>(ScopeQuery{load_feeders, earlier_id, later_id, node_ids, reach});
  return search->add_owners(node_ids);
}

std::size_t count_nodes(const PublishedFeeders& feeders) {
  std::size_t count = 0;
  for (const auto& [feeder_id, feeder] : feeders) {
    for (const grid::ZonePlan& zone : feeder.inputs.plan->zones) {
      count += zone.nodes.size();
    }
  }
  return count;
}

}  // namespace gridse::alarms
