#include "alarms/scope.h"

#include <deque>
#include <ranges>
#include <unordered_map>
#include <unordered_set>

#include "calibration/plan_elements.h"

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
std::set<Id> list_outer_nodes(const Scope& scope, const std::set<Id>& node_ids) {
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
        } else if (open_feeders.at(queue.front()) || !measurements.has_voltage ||
                   !measurements.branch_ids.contains(branch.id)) {
          open_feeder(owners.at(node->id), false);
        }
      }
    }
  }
  return outer_ids;
}

// Returns the nodes of scope.earlier that scope.later lacks.
std::set<Id> list_unmatched_nodes(const Scope& scope) {
  const std::unordered_map<Id, Id> owners = index_owners(scope.later);
  std::set<Id> node_ids;
  for (const auto& [feeder_id, feeder] : scope.earlier) {
    for (const grid::ZonePlan& zone : feeder.inputs.plan->zones) {
      for (const grid::PlanNode& node : zone.get_owned_nodes()) {
        if (!owners.contains(node.id)) {
          node_ids.insert(node.id);
        }
      }
    }
  }
  return node_ids;
}

class ScopeSearch : public std::enable_shared_from_this<ScopeSearch> {
 public:
  ScopeSearch(FeederLoader load_feeders, std::int64_t earlier_id, std::int64_t later_id, std::set<Id> node_ids)
      : load_feeders_(std::move(load_feeders)),
        earlier_id_(earlier_id),
        later_id_(later_id),
        node_ids_(std::move(node_ids)) {}

  Future<Scope> add_owners(const std::set<Id>& node_ids) {
    const std::size_t feeder_count = scope_.earlier.size();
    // The same nodes find all later feeders, unless switching has divided one.
    return join_futures(
               std::vector{add_feeders(earlier_id_, node_ids, scope_.earlier),
                           add_feeders(later_id_, later_id_ == earlier_id_ ? std::set<Id>() : node_ids, scope_.later)})
        .then([this](const auto&) {
          if (later_id_ == earlier_id_) {
            scope_.later = scope_.earlier;
          }
          return add_feeders(later_id_, list_unmatched_nodes(scope_), scope_.later);
        })
        .then([this, feeder_count, self = shared_from_this()](bool) {
          return scope_.earlier.size() == feeder_count ? Future(scope_)
                                                       : add_owners(list_outer_nodes(scope_, node_ids_));
        });
  }

 private:
  // The read keeps the search alive, because the failure of a concurrent read ends it earlier.
  Future<bool> add_feeders(std::int64_t snapshot_id, const std::set<Id>& node_ids, PublishedFeeders& feeders) {
    return (node_ids.empty() ? Future(PublishedFeeders())
                             : load_feeders_(snapshot_id, node_ids, node_ids == node_ids_ ? 2 : 0))
        .then([&feeders, self = shared_from_this()](const PublishedFeeders& loaded) {
          feeders.insert(loaded.begin(), loaded.end());
          return true;
        });
  }

  FeederLoader load_feeders_;
  std::int64_t earlier_id_;
  std::int64_t later_id_;
  std::set<Id> node_ids_;
  Scope scope_;
};

}  // namespace

Future<Scope> load_scope(const FeederLoader& load_feeders, std::int64_t earlier_id, std::int64_t later_id,
                         const std::set<Id>& node_ids) {
  return std::make_shared<ScopeSearch>(load_feeders, earlier_id, later_id, node_ids)->add_owners(node_ids);
}

}  // namespace gridse::alarms
