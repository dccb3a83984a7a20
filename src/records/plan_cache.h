#pragma once

// What a node compiles from each Plan blob. A group shares the compiled feeders with its earlier versions, so a switch
// loads and compiles only the feeders that it changes.

#include "blob_store/blob_cache.h"
#include "cluster/record_codec.h"
#include "grid/planning/plan_codec.h"

namespace gridse::protocol {

// Requires the Plan of one feeder.
inline grid::FeederPlan decode_member_plan(std::string_view content) {
  return grid::decode_feeder_plan(decode_record<Plan>(content).feeder());
}

// Returns the zones of `members`, which are the Plans of one feeder each.
inline grid::FeederPlan decode_group_plan(const std::vector<std::string>& members) {
  grid::FeederPlan group;
  for (const std::string& member : members) {
    std::ranges::move(decode_member_plan(member).zones, std::back_inserter(group.zones));
  }
  return group;
}

// The Value of a group is constructed from a span of pointers to those of its feeders.
template <typename Value>
class PlanCache {
 public:
  using Pointer = std::shared_ptr<const Value>;
  // Runs on a compute thread.
  using Compiler = std::function<Pointer(grid::FeederPlan)>;

  PlanCache(Environment& environment, BlobClient& blobs, Compiler compiler, Callback on_load)
      : entries_(environment, blobs, std::bind_front(decode_entry, std::move(compiler)), std::move(on_load)) {}

  // Returns nullptr while a blob is loading.
  Pointer find_or_load(const BlobReference& plan) {
    const std::shared_ptr<const Entry> entry = entries_.find_or_load(plan);
    if (entry && !entry->value) {
      join_members(*entry);
    }
    return entry ? entry->value : nullptr;
  }

  void evict_idle_entries() { entries_.evict_idle_entries(); }

 private:
  struct Entry {
    std::vector<BlobReference> member_plans;
    // These prevent the eviction of the members.
    mutable std::vector<std::shared_ptr<const Entry>> members;
    mutable Pointer value;
  };

  static std::shared_ptr<const Entry> decode_entry(const Compiler& compiler, const std::string& content) {
    const auto plan = decode_record<Plan>(content);
    return std::make_shared<const Entry>(
        Entry{.member_plans = {plan.members().begin(), plan.members().end()},
              .value = plan.members().empty() ? compiler(grid::decode_feeder_plan(plan.feeder())) : nullptr});
  }

  void join_members(const Entry& group) {
    std::vector<Pointer> values;
    group.members.clear();
    for (const BlobReference& plan : group.member_plans) {
      if (std::shared_ptr<const Entry> member = entries_.find_or_load(plan)) {
        values.push_back(member->value);
        group.members.push_back(std::move(member));
      }
    }
    if (values.size() == group.member_plans.size()) {
      group.value = std::make_shared<const Value>(values);
    }
  }

  BlobCache<Entry> entries_;
};

}  // namespace gridse::protocol
