#include "records/calibration/index.h"

#include <unordered_set>

namespace gridse::protocol {
namespace {

std::set<Id> list_feeder_ids(const grid::PlanView& plan) {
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

BranchIds classify_branches(const grid::PlanView& plan) {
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
    std::ranges::transform(zone.merged_links, std::inserter(ids.inner_ids, ids.inner_ids.end()), &grid::MergedLink::id);
  }
  return ids;
}

// Returns whether it removed any.
bool remove_entries(CalibrationIndex& index, const auto& is_removed) {
  auto& entries = *index.mutable_entries();
  const int count = entries.size();
  for (auto entry = entries.begin(); entry != entries.end();) {
    entry = is_removed(*entry) ? entries.erase(entry) : entry + 1;
  }
  return entries.size() < count;
}

void set_entry_area(ModelArea area, CalibrationIndex::Entry& entry) {
  entry.set_model_version(area.model_version);
  entry.clear_areas();
  entry.add_areas(area.area);
}

bool may_be_in_area(const CalibrationIndex::Entry& entry, ModelArea area) {
  return entry.model_version() == 0 || entry.model_version() != area.model_version ||
         std::ranges::binary_search(entry.areas(), area.area);
}

}  // namespace

CalibrationIndex::Entry make_entry(const grid::PlanView& plan) {
  const std::set<Id> tie_ids = classify_branches(plan).tie_ids;
  const std::set<Id> feeder_ids = list_feeder_ids(plan);
  CalibrationIndex::Entry entry;
  entry.mutable_feeder_ids()->Add(feeder_ids.begin(), feeder_ids.end());
  entry.mutable_tie_ids()->Add(tie_ids.begin(), tie_ids.end());
  return entry;
}

void insert_entry(const CalibrationReport& report, ModelArea area, CalibrationIndex& index) {
  CalibrationIndex::Entry entry = report.entry();
  entry.set_is_current(true);
  set_entry_area(area, entry);
  const auto is_taken = [&entry](Id id) { return std::ranges::binary_search(entry.feeder_ids(), id); };
  for (CalibrationIndex::Entry& other : *index.mutable_entries()) {
    auto& ids = *other.mutable_feeder_ids();
    ids.erase(std::ranges::remove_if(ids, is_taken).begin(), ids.end());
    if (std::ranges::count(report.selected_digests(), other.proposals().digest()) > 0) {
      other.set_is_current(false);
      entry.set_snapshot_id(std::max(entry.snapshot_id(), other.snapshot_id()));
    }
  }
  remove_entries(index, [&](const CalibrationIndex::Entry& other) {
    const Digest& digest = other.proposals().digest();
    return digest == entry.proposals().digest() || std::ranges::count(report.covered_digests(), digest) > 0;
  });
  *index.add_entries() = std::move(entry);
}

bool locate_covered_entries(const CalibrationReport& report, ModelArea area, CalibrationIndex& index) {
  bool has_changed = false;
  for (CalibrationIndex::Entry& entry : *index.mutable_entries()) {
    if (entry.model_version() != area.model_version &&
        std::ranges::count(report.covered_digests(), entry.proposals().digest()) > 0) {
      set_entry_area(area, entry);
      has_changed = true;
    }
  }
  return has_changed;
}

bool remove_unused_entries(const std::set<Digest>& used_digests, CalibrationIndex& index) {
  return remove_entries(index, [&used_digests](const CalibrationIndex::Entry& entry) {
    return !used_digests.contains(entry.proposals().digest());
  });
}

void keep_area_entries(std::int64_t model_version, const std::set<Index>& areas, CalibrationIndex& index) {
  remove_entries(index, [&](const CalibrationIndex::Entry& entry) {
    return std::ranges::none_of(areas, [&](Index area) { return may_be_in_area(entry, {model_version, area}); });
  });
}

std::uint64_t count_findings(const CalibrationIndex& index) {
  std::uint64_t count = 0;
  for (const CalibrationIndex::Entry& entry : index.entries()) {
    count += entry.finding_count();
  }
  return count;
}

CandidateEntries list_candidate_entries(const CalibrationIndex& index, const grid::PlanView& plan, ModelArea area) {
  const std::set<Id> feeder_ids = list_feeder_ids(plan);
  const std::set<Id> inner_ids = classify_branches(plan).inner_ids;
  CandidateEntries candidates;
  for (int position = 0; position < index.entries_size(); ++position) {
    if (const CalibrationIndex::Entry& entry = index.entries(position); may_be_in_area(entry, area)) {
      candidates.all.push_back(position);
      if (contains_any(feeder_ids, entry.feeder_ids()) || contains_any(inner_ids, entry.tie_ids())) {
        candidates.nearby.push_back(position);
      }
    }
  }
  return candidates;
}

std::set<int> list_overlapping_entries(const CalibrationIndex& index) {
  std::set<int> indices;
  for (int position = 0; position < index.entries_size(); ++position) {
    const CalibrationIndex::Entry& entry = index.entries(position);
    if (!entry.has_findings() || entry.is_current()) {
      continue;
    }
    indices.insert(position);
    for (int later = position + 1; later < index.entries_size(); ++later) {
      const auto may_overlap = [&](Index area) {
        return may_be_in_area(index.entries(later), {entry.model_version(), area});
      };
      if (entry.areas().empty() || std::ranges::any_of(entry.areas(), may_overlap)) {
        indices.insert(later);
      }
    }
  }
  return indices;
}

}  // namespace gridse::protocol
