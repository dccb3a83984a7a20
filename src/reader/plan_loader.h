#pragma once

// Loads layouts and feeder plans, and finds the plans that a filter needs. It reads the layouts of all areas only for
// an unfiltered read, or for an ID that is not where it was last found.

#include "reader/blob_loader.h"
#include "reader/estimate.h"

namespace gridse::protocol {

struct IndexedLayout {
  Layout layout;
  // For each of layout.feeders, and each kind of kIdFilters: its IDs in ascending order.
  std::vector<std::array<std::vector<Id>, kIdFilters.size()>> ids;
};

// One entry of an area's Layout.
struct SelectedPlan {
  std::shared_ptr<const IndexedLayout> area;
  int index = 0;
  std::shared_ptr<const GroupPlan> plan;

  [[nodiscard]] const FeederLayout& get_layout() const { return area->layout.feeders(index); }
  [[nodiscard]] const FeederContents& get_contents() const { return area->layout.contents(index); }
};

using PlanList = std::vector<SelectedPlan>;

// Throws NotFoundError if `filter` requires an area beyond `area_count`.
void check_areas_exist(int area_count, const EstimateFilter& filter);
// `kind` is a name of kIdFilters.
std::string describe_absent_id(std::string_view kind, Id id);

class PlanLoader {
 public:
  // `spare_plan_bytes` is the capacity of the cache beyond the plans of this gateway's areas.
  PlanLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks,
             std::size_t spare_plan_bytes = std::size_t{256} << 20);

  Future<std::shared_ptr<const LayoutIndex>> load_index(const BlobReference& layout) {
    return indices_.load_blob(layout);
  }
  Future<std::shared_ptr<const Directory>> load_directory(const BlobReference& layout);

  // The areas of this gateway, which are searched first.
  void set_own_areas(std::set<Id> areas, int area_count) {
    own_areas_ = std::move(areas);
    area_count_ = area_count;
  }
  // Each switch gives its area another layout.
  void set_layout_timeout(Duration idle_timeout) { layouts_.set_idle_timeout(idle_timeout); }
  // The sum of FeederLayout.cost at the last load_own_plans.
  [[nodiscard]] std::size_t get_own_cost() const { return own_cost_; }
  [[nodiscard]] int get_area_count() const { return area_count_; }
  [[nodiscard]] const std::set<Id>& get_own_areas() const { return own_areas_; }

  // Returns the entries that `filter` can match, ascending by ID, without their plans. Fails with NotFoundError if the
  // filter names an ID that the layout lacks.
  Future<PlanList> select_plans(const BlobReference& layout, const EstimateFilter& filter);
  // The same with the plans.
  Future<PlanList> load_plans(const BlobReference& layout, const EstimateFilter& filter);
  // The same for this gateway's areas, for which it sizes the cache. Otherwise a load that needs several attempts could
  // evict in each what the last one had read.
  Future<PlanList> load_own_plans(const BlobReference& layout);

 private:
  using Areas = std::vector<std::shared_ptr<const IndexedLayout>>;

  Future<PlanList> attach_plans(const PlanList& selected);
  Future<Areas> load_areas(const LayoutIndex& index, const std::function<bool(Id area)>& is_needed);
  [[nodiscard]] std::set<Id> get_hinted_areas(const EstimateFilter& filter) const;
  // Updates the hints of the filter's IDs from `areas`, and describes an ID that none of them has.
  std::optional<std::string> update_hints(const Areas& areas, const EstimateFilter& filter);

  BlobLoader<LayoutIndex> indices_;
  BlobLoader<Directory> directories_;
  BlobLoader<IndexedLayout> layouts_;
  BlobLoader<grid::FeederPlan> plans_;
  std::size_t spare_plan_bytes_;
  std::size_t own_cost_ = 0;
  std::set<Id> own_areas_;
  int area_count_ = 1;
  // By kind of kIdFilters and ID: the area in which it was last found, under any topology version.
  std::array<std::unordered_map<Id, Id>, kIdFilters.size()> area_hints_;
};

}  // namespace gridse::protocol
