#include "protocol/calibration/index.h"

#include <set>
#include <unordered_set>

namespace gridse::protocol {
namespace {

std::set<Id> list_feeder_ids(const grid::FeederPlan& plan) {
  std::set<Id> ids;
  std::ranges::transform(plan.zones, std::inserter(ids, ids.end()), &grid::ZonePlan::feeder_id);
  return ids;
}

bool contains_any(const auto& set, const auto& ids) {
  return std::ranges::any_of(ids, [&set](Id id) { return set.contains(id); });
}

// Open or closed branches, by whether a plan owns both of their ends.
struct BranchIds {
  std::set<Id> inner_ids;
  std::set<Id> tie_ids;
};

BranchIds classify_branches(const grid::FeederPlan& plan) {
  std::unordered_set<Id> node_ids;
  for (const grid::ZonePlan& zone : plan.zones) {
    std::ranges::transform(zone.get_owned_nodes(), std::inserter(node_ids, node_ids.end()), &grid::PlanNode::id);
  }
  const auto is_owned = [&node_ids](const grid::BranchEnd& end) { return node_ids.contains(end.node_id); };
  BranchIds ids;
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanBranch& branch : zone.branches) {
      (std::ranges::all_of(branch.ends, is_owned) ? ids.inner_ids : ids.tie_ids).insert(branch.id);
    }
  }
  return ids;
}

}  // namespace

CalibrationIndex::Entry make_entry(const grid::FeederPlan& plan) {
  const std::set<Id> tie_ids = classify_branches(plan).tie_ids;
  const std::set<Id> feeder_ids = list_feeder_ids(plan);
  CalibrationIndex::Entry entry;
  entry.mutable_feeder_ids()->Add(feeder_ids.begin(), feeder_ids.end());
  entry.mutable_tie_ids()->Add(tie_ids.begin(), tie_ids.end());
  return entry;
}

void insert_entry(const CalibrationIndex::Entry& entry, CalibrationIndex& index) {
  auto& entries = *index.mutable_entries();
  const auto is_taken = [&entry](Id id) { return std::ranges::binary_search(entry.feeder_ids(), id); };
  for (CalibrationIndex::Entry& other : entries) {
    auto& ids = *other.mutable_feeder_ids();
    ids.erase(std::ranges::remove_if(ids, is_taken).begin(), ids.end());
  }
  for (auto other = entries.begin(); other != entries.end();) {
    other = other->feeder_ids().empty() ? entries.erase(other) : other + 1;
  }
  *entries.Add() = entry;
}

std::uint64_t count_findings(const CalibrationIndex& index) {
  std::uint64_t count = 0;
  for (const CalibrationIndex::Entry& entry : index.entries()) {
    count += entry.finding_count();
  }
  return count;
}

std::vector<BlobReference> select_proposals(const CalibrationIndex& index, const grid::FeederPlan& plan) {
  const std::set<Id> feeder_ids = list_feeder_ids(plan);
  const std::set<Id> inner_ids = classify_branches(plan).inner_ids;
  std::vector<BlobReference> references;
  for (const CalibrationIndex::Entry& entry : index.entries()) {
    if (contains_any(feeder_ids, entry.feeder_ids()) || contains_any(inner_ids, entry.tie_ids())) {
      references.push_back(entry.proposals());
    }
  }
  return references;
}

}  // namespace gridse::protocol
