#pragma once

// Evaluates offline estimates as a gateway does published ones. Kept causes apply from the next snapshot.

#include "alarms/evaluator.h"
#include "offline/snapshot_estimator.h"
#include "records/calibration/kept_causes.h"

namespace gridse::alarms {

inline protocol::Estimate convert_offline_estimate(const offline::SnapshotEstimate& estimate,
                                                   std::int64_t snapshot_id) {
  const auto manifest = std::make_shared<protocol::Manifest>();
  manifest->set_snapshot_id(snapshot_id);
  protocol::Estimate converted{manifest};
  for (std::size_t index = 0; index < estimate.results.size(); ++index) {
    converted.feeders.push_back(
        {.plan = std::make_shared<protocol::GroupPlan>(protocol::MemberPlans{estimate.plan.feeders[index].plan}),
         .shard = std::make_shared<protocol::DecodedShard>(protocol::DecodedShard{estimate.results[index]})});
  }
  return converted;
}

class OfflineAlarms {
 public:
  // For SnapshotEstimator::set_calibration.
  [[nodiscard]] calibration::Calibration get_calibration() const {
    return protocol::make_cause_proposals(*kept_causes)->front().calibration;
  }

  void evaluate_estimate(const offline::SnapshotEstimate& estimate, std::int64_t snapshot_id, AlarmState& state) {
    store_snapshot(estimate, snapshot_id);
    EvaluationContext context;
    context.history = history_;
    context.kept_causes = kept_causes;
    context.expiring_ids = list_expiring_ids();
    context.load_archive = [](const ArchiveEntry& entry) { return protocol::Future(entry.unsaved); };
    context.load_feeders = std::bind_front(&OfflineAlarms::load_feeders, this);
    context.run_task = [this](const std::function<bool()>& task) {
      ++examination_count;
      return protocol::Future(task());
    };
    const protocol::Estimate previous = std::exchange(last_estimate_, convert_offline_estimate(estimate, snapshot_id));
    const Observations observations = collect_observations(last_estimate_, 0, state, previous);
    state = evaluate_observations(context, observations, state).get_value();
    protocol::KeptCauses causes = *kept_causes;
    update_kept_causes(std::exchange(history_->cause_changes, {}), state, causes);
    if (causes.SerializeAsString() != kept_causes->SerializeAsString()) {
      kept_causes = std::make_shared<const protocol::KeptCauses>(causes);
      ++version_count;
      stored_byte_count += causes.ByteSizeLong();
    }
    remove_needless_archives(state, *kept_causes, history_->archives);
    if (snapshots_.size() > retained_snapshot_count) {
      snapshots_.erase(snapshots_.begin(), std::prev(snapshots_.end(), static_cast<int>(retained_snapshot_count)));
    }
  }

  std::shared_ptr<const protocol::KeptCauses> kept_causes = std::make_shared<const protocol::KeptCauses>();
  std::size_t retained_snapshot_count = 64;
  int examination_count = 0;
  std::set<Id> loaded_feeder_ids;
  // Of the changes of `kept_causes`.
  int version_count = 0;
  std::size_t stored_byte_count = 0;

 private:
  struct Snapshot {
    calibration::PublishedFeeders feeders;
    std::unordered_map<Id, Id> feeder_ids;  // by node ID
  };

  [[nodiscard]] std::pair<std::int64_t, std::int64_t> list_expiring_ids() const {
    const std::size_t count = snapshots_.size() > retained_snapshot_count ? snapshots_.size() / 2 : 0;
    return {snapshots_.begin()->first, std::next(snapshots_.begin(), static_cast<int>(count))->first};
  }

  void store_snapshot(const offline::SnapshotEstimate& estimate, std::int64_t snapshot_id) {
    Snapshot& snapshot = snapshots_[snapshot_id];
    for (std::size_t index = 0; const estimation::FeederResult& result : estimate.results) {
      calibration::FeederCase inputs{estimate.plan.feeders[index].plan,
                                     std::make_shared<const std::vector<grid::Reading>>(estimate.readings[index])};
      for (auto zone = result.zones.begin(); const grid::ZonePlan& plan : inputs.plan->zones) {
        if ((zone++)->status == estimation::ZoneStatus::kStale) {
          inputs.stale_zone_ids.push_back(plan.id);
        }
        for (const grid::PlanNode& node : plan.get_owned_nodes()) {
          snapshot.feeder_ids[node.id] = result.id;
        }
      }
      snapshot.feeders[result.id] = {calibration::apply_causes({{result.id, inputs}}, {}).at(result.id),
                                     estimate.tolerances.value_or(grid::Tolerances()), result.zones, snapshot_id};
      ++index;
    }
  }

  protocol::Future<calibration::PublishedFeeders> load_feeders(std::int64_t snapshot_id, const std::set<Id>& node_ids,
                                                               int /*border_count*/) {
    calibration::PublishedFeeders feeders;
    if (const auto snapshot = snapshots_.upper_bound(snapshot_id); snapshot != snapshots_.begin()) {
      const auto& [all, feeder_ids] = std::prev(snapshot)->second;
      for (const Id node_id : node_ids | std::views::filter([&](Id id) { return feeder_ids.contains(id); })) {
        feeders.insert(*all.find(feeder_ids.at(node_id)));
        loaded_feeder_ids.insert(feeder_ids.at(node_id));
      }
    }
    return protocol::Future(feeders);
  }

  std::map<std::int64_t, Snapshot> snapshots_;
  protocol::Estimate last_estimate_;
  std::shared_ptr<ExaminationHistory> history_ = std::make_shared<ExaminationHistory>();
};

}  // namespace gridse::alarms
