#include "estimation/group_estimator.h"

#include "common/input_error.h"
#include "estimation/level/structure.h"
#include "estimation/substation_solver.h"

namespace gridse::estimation {

struct GroupPass {
  // Null for a feeder of a group whose zones are all stale, unless no feeder has a zone.
  std::vector<std::shared_ptr<const FeederPass>> feeders;
  // Empty if the plan has one feeder.
  std::optional<ReducedFactors> reduced;
};

namespace {

// Returns the angle references, and the ends of the closed branches that leave the buses that `plan` owns.
std::unordered_set<Id> find_border_ids(const grid::FeederPlan& plan) {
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
    : plan_(std::move(plan)),
      options_(options),
      feeders_{{FeederEstimator(plan_, options)}},
      sensor_count_(feeders_.front().estimator.get_sensor_count()),
      border_ids_(find_border_ids(*plan_)) {}

GroupEstimator::GroupEstimator(std::span<const std::shared_ptr<const GroupEstimator>> members)
    : options_(members.front()->options_), structure_cache_(std::make_shared<StructureCache>()) {
  grid::FeederPlan plan{members.front()->plan_->id};
  for (const std::shared_ptr<const GroupEstimator>& member : members) {
    feeders_.push_back({member->feeders_.front().estimator, static_cast<Index>(plan.zones.size()), sensor_count_});
    std::ranges::copy(member->plan_->zones, std::back_inserter(plan.zones));
    sensor_count_ += member->sensor_count_;
  }
  border_ids_ = find_border_ids(plan);
  plan_ = std::make_shared<const grid::FeederPlan>(std::move(plan));
}

std::shared_ptr<const ZonePass> GroupEstimator::estimate_zone(Index zone_index, std::span<const grid::Reading> readings,
                                                              const grid::Tolerances& /*tolerances*/) const {
  const Feeder& feeder = *std::prev(std::ranges::upper_bound(feeders_, zone_index, {}, &Feeder::first_zone));
  return feeder.estimator.estimate_zone(zone_index - feeder.first_zone,
                                        readings.subspan(feeder.first_sensor, feeder.estimator.get_sensor_count()));
}

std::shared_ptr<const GroupPass> GroupEstimator::combine_zones(
    const std::vector<std::shared_ptr<const ZonePass>>& zones) const {
  const auto has_pass = [](const auto& passes) { return std::ranges::count(passes, nullptr) < std::ssize(passes); };
  const auto pass = std::make_shared<GroupPass>();
  std::vector<const BorderFactor*> factors;
  for (const Feeder& feeder : feeders_) {
    const auto feeder_zones = std::span(zones).subspan(feeder.first_zone, feeder.estimator.get_plan().zones.size());
    pass->feeders.emplace_back();
    if (has_pass(feeder_zones) || !has_pass(zones)) {
      pass->feeders.back() = feeder.estimator.combine_zones({feeder_zones.begin(), feeder_zones.end()});
      factors.push_back(&get_border_factor(*pass->feeders.back()));
    }
  }
  if (feeders_.size() > 1) pass->reduced = reduce_factors(factors, border_ids_, options_, *structure_cache_);
  return pass;
}

FeederResult GroupEstimator::apply_correction(const GroupPass& pass, const Correction& correction) const {
  if (!pass.reduced) return feeders_.front().estimator.apply_correction(*pass.feeders.front(), correction);
  if (!correction.matches_factor(pass.reduced->factor)) {
    throw InputError("the correction for the group of feeder {} does not match its factor", plan_->id);
  }
  const std::vector<Correction> corrections = expand_correction(*pass.reduced, correction);
  auto next_correction = corrections.begin();
  FeederResult result{plan_->id};
  for (const grid::ZonePlan& zone : plan_->zones) result.zones.push_back({zone.id, ZoneStatus::kStale});
  for (std::size_t index = 0; index < feeders_.size(); ++index) {
    if (!pass.feeders[index]) continue;
    std::ranges::move(feeders_[index].estimator.apply_correction(*pass.feeders[index], *next_correction++).zones,
                      result.zones.begin() + feeders_[index].first_zone);
  }
  return result;
}

const BorderFactor& get_border_factor(const GroupPass& pass) {
  return pass.reduced ? pass.reduced->factor : get_border_factor(*pass.feeders.front());
}

}  // namespace gridse::estimation
