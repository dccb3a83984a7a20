#include "estimation/group_estimator.h"

#include "estimation/level/partition.h"
#include "estimation/reduction_tree.h"

namespace gridse::estimation {

struct GroupPass {
  std::vector<std::shared_ptr<const FeederPass>> feeders;
  // Empty if the plan has one feeder.
  std::optional<Reduction> reduction;
};

namespace {

// Returns the angle references, and the ends of the closed branches that leave the buses that `plan` owns.
std::unordered_set<Id> find_border_ids(const grid::PlanView& plan) {
  std::unordered_set<Id> owned_ids;
  std::unordered_set<Id> border_ids;
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanBus& bus : std::span(zone.buses).first(zone.owned_bus_count)) {
      owned_ids.insert(bus.id);
      if (bus.is_angle_reference) border_ids.insert(bus.id);
    }
  }
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanBranch& branch : zone.branches) {
      const auto& [from, to] = branch.ends;
      if (!from.bus || !to.bus || !branch.is_closed()) continue;
      const Id from_id = zone.buses[*from.bus].id;
      const Id to_id = zone.buses[*to.bus].id;
      if (!owned_ids.contains(from_id) || !owned_ids.contains(to_id)) border_ids.insert({from_id, to_id});
    }
  }
  return border_ids;
}

}  // namespace

GroupEstimator::GroupEstimator(std::shared_ptr<const grid::FeederPlan> plan, const EstimatorOptions& options)
    : feeders_{{FeederEstimator(std::move(plan), options)}},
      sensor_count_(feeders_.front().estimator.get_sensor_count()),
      border_ids_(find_border_ids(plan_)) {}

GroupEstimator::GroupEstimator(std::span<const std::shared_ptr<const GroupEstimator>> members)
    : feeders_(members.front()->feeders_),
      sensor_count_(members.front()->sensor_count_),
      partitions_(std::make_shared<PartitionCache>()) {
  for (const std::shared_ptr<const GroupEstimator>& member : members.subspan(1)) {
    feeders_.push_back({member->feeders_.front().estimator, sensor_count_});
    plan_.append_zones(member->plan_);
    sensor_count_ += member->sensor_count_;
  }
  border_ids_ = find_border_ids(plan_);
}

std::shared_ptr<const GroupPass> GroupEstimator::estimate_zones(std::span<const grid::Reading> readings,
                                                                const grid::Tolerances& tolerances,
                                                                std::span<const Id> stale_zone_ids,
                                                                const ZoneCallback& before_zone) const {
  std::vector<std::shared_ptr<const FeederPass>> passes;
  for (std::size_t index = 0; index < feeders_.size(); ++index) {
    if (!passes.emplace_back(estimate_feeder(index, readings, tolerances, stale_zone_ids, before_zone))) return nullptr;
  }
  return join_passes(std::move(passes));
}

std::shared_ptr<const FeederPass> GroupEstimator::estimate_feeder(std::size_t index,
                                                                  std::span<const grid::Reading> readings,
                                                                  const grid::Tolerances& tolerances,
                                                                  std::span<const Id> stale_zone_ids,
                                                                  const ZoneCallback& before_zone) const {
  return feeders_[index].estimator.estimate_zones(select_readings(index, readings), tolerances, stale_zone_ids,
                                                  before_zone);
}

std::shared_ptr<const GroupPass> GroupEstimator::join_passes(
    std::vector<std::shared_ptr<const FeederPass>> feeders) const {
  const auto pass = std::make_shared<GroupPass>(GroupPass{std::move(feeders)});
  if (!is_group()) return pass;
  std::vector<const BorderFactor*> factors;
  for (const std::shared_ptr<const FeederPass>& feeder : pass->feeders) factors.push_back(&get_border_factor(*feeder));
  pass->reduction.emplace(factors, *partitions_);
  return pass;
}

FeederResult GroupEstimator::apply_correction(const GroupPass& pass, const Correction& correction) const {
  std::vector<FeederResult> results;
  for (const Correction& own : expand_correction(pass, correction))
    results.push_back(correct_feeder(results.size(), pass, own));
  return join_results(std::move(results));
}

FeederResult GroupEstimator::correct_feeder(std::size_t index, const GroupPass& pass,
                                            const Correction& correction) const {
  return feeders_[index].estimator.apply_correction(*pass.feeders[index], correction);
}

std::vector<Correction> expand_correction(const GroupPass& pass, Correction correction) {
  if (pass.reduction) return pass.reduction->expand_correction(correction);
  std::vector<Correction> corrections;
  corrections.push_back(std::move(correction));
  return corrections;
}

FeederResult join_results(std::vector<FeederResult> results) {
  if (results.size() == 1) return std::move(results.front());
  FeederResult result{results.front().id};
  for (FeederResult& member : results) {
    std::ranges::move(member.zones, std::back_inserter(result.zones));
    result.evidence += member.evidence;
    std::ranges::copy(member.row_weights, std::back_inserter(result.row_weights));
  }
  return result;
}

const BorderFactor& get_border_factor(const GroupPass& pass) {
  return pass.reduction ? pass.reduction->get_factor() : get_border_factor(*pass.feeders.front());
}

}  // namespace gridse::estimation
