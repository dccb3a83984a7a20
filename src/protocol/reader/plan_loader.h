#pragma once

// Loads layouts and feeder plans, and finds the feeders that a filter needs.

#include <unordered_map>

#include "protocol/reader/blob_loader.h"
#include "protocol/reader/estimate.h"

namespace gridse::protocol {

struct IndexedPlan {
  grid::FeederPlan plan;
  std::vector<Id> owned_node_ids;  // ascending
};
using PlanList = std::vector<std::shared_ptr<const IndexedPlan>>;

class PlanLoader {
 public:
  PlanLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks);

  Future<std::shared_ptr<const Layout>> load_layout(const BlobReference& layout) { return layouts_.load_blob(layout); }
  // Returns the plans of the feeders that `filter` can match, ascending by ID. Fails with NotFoundError if the filter
  // names an ID that the layout lacks.
  Future<PlanList> load_plans(const BlobReference& layout, const EstimateFilter& filter);

 private:
  Future<PlanList> load_matching_plans(const Layout& layout, const std::function<bool(const FeederLayout&)>& matches);
  // Returns the IDs of the feeders that own `bus_ids`. Reads every plan only if a hint is missing or out of date.
  Future<std::set<Id>> find_owners(const std::shared_ptr<const Layout>& layout, const std::set<Id>& bus_ids);
  // Updates the hints of `bus_ids` from `plans`, and returns a bus that none of the plans owns.
  std::optional<Id> update_hints(const PlanList& plans, const std::set<Id>& bus_ids);
  [[nodiscard]] std::set<Id> get_hinted_owners(const std::set<Id>& bus_ids) const;

  BlobLoader<Layout> layouts_;
  BlobLoader<IndexedPlan> plans_;
  // By bus ID: the feeder in which the bus was last found, under any topology version.
  std::unordered_map<Id, Id> owner_hints_;
};

}  // namespace gridse::protocol
