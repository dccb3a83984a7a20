#include "reader/plan_loader.h"

#include <numeric>

#include "records/plan_cache.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kIndexCacheBytes = std::size_t{4} << 20;
constexpr std::size_t kLayoutCacheBytes = std::size_t{32} << 20;
// Per unit of FeederLayout.cost, which is a bus or a sensor. A plan takes about 100.
constexpr std::size_t kPlanBytesPerCost = 256;
// One of 40,000 buses takes about 300 kB. The search for an absent ID reads those of all areas.
constexpr std::size_t kLayoutBytesPerArea = std::size_t{1} << 20;

IndexedLayout decode_indexed_layout(std::string_view bytes) {
  IndexedLayout indexed{decode_record<Layout>(bytes)};
  for (int index = 0; index < indexed.layout.feeders_size(); ++index) {
    auto& [feeder_ids, zone_ids, bus_ids] = indexed.ids.emplace_back();
    for (const FeederContents::Member& member : indexed.layout.contents().at(index).members()) {
      feeder_ids.push_back(member.feeder_id());
      std::ranges::copy(member.zone_ids(), std::back_inserter(zone_ids));
      std::partial_sum(member.node_id_deltas().begin(), member.node_id_deltas().end(), std::back_inserter(bus_ids));
      std::ranges::inplace_merge(bus_ids, bus_ids.end() - member.node_id_deltas_size());
    }
    std::ranges::sort(zone_ids);
  }
  return indexed;
}

std::vector<Id> intersect_ids(const std::set<Id>& filter_ids, const std::vector<Id>& ids) {
  std::vector<Id> common_ids;
  std::ranges::copy_if(filter_ids, std::back_inserter(common_ids),
                       [&ids](Id id) { return std::ranges::binary_search(ids, id); });
  return common_ids;
}

bool matches_filter(const SelectedPlan& entry, const EstimateFilter& filter) {
  for (std::size_t kind = 0; kind < kIdFilters.size(); ++kind) {
    const std::set<Id>& filter_ids = filter.*kIdFilters.at(kind).ids;
    if (!filter_ids.empty() && intersect_ids(filter_ids, entry.area->ids[entry.index].at(kind)).empty()) {
      return false;
    }
  }
  return filter.area_ids.empty() || filter.area_ids.contains(static_cast<Id>(entry.get_layout().area()));
}

PlanList list_matching_plans(const EstimateFilter& filter,
                             const std::vector<std::shared_ptr<const IndexedLayout>>& areas) {
  PlanList plans;
  for (const std::shared_ptr<const IndexedLayout>& area : areas) {
    for (SelectedPlan entry{area}; entry.index < area->layout.feeders_size(); ++entry.index) {
      if (matches_filter(entry, filter)) {
        plans.push_back(entry);
      }
    }
  }
  std::ranges::sort(plans, {}, [](const SelectedPlan& entry) { return entry.get_layout().feeder_id(); });
  return plans;
}

PlanList attach_member_plans(PlanList plans, const MemberPlans& members) {
  for (auto next = members.begin(); SelectedPlan & entry : plans) {
    const auto first = std::exchange(next, next + entry.get_contents().members_size());
    entry.plan = std::make_shared<const GroupPlan>(GroupPlan{MemberPlans(first, next)});
  }
  return plans;
}

}  // namespace

void check_areas_exist(int area_count, const EstimateFilter& filter) {
  for (const Id area : filter.area_ids) {
    if ((area < 0 || area >= area_count) && !filter.allows_absent_ids) {
      throw NotFoundError(fmt::format("area {} does not exist; the areas are 0 to {}", area, area_count - 1));
    }
  }
}

std::string describe_absent_id(std::string_view kind, Id id) {
  return fmt::format("{} {} does not exist in this topology version", kind, id);
}

PlanLoader::PlanLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, std::size_t spare_plan_bytes)
    : indices_(environment, blobs, tasks, decode_record<LayoutIndex>, kIndexCacheBytes, ReadPurpose::kRecomputable),
      directories_(environment, blobs, tasks, decode_record<Directory>, kIndexCacheBytes),
      layouts_(environment, blobs, tasks, decode_indexed_layout, kLayoutCacheBytes, ReadPurpose::kRecomputable),
      plans_(environment, blobs, tasks, decode_member_plan, spare_plan_bytes, ReadPurpose::kRecomputable),
      spare_plan_bytes_(spare_plan_bytes) {}

Future<std::shared_ptr<const Directory>> PlanLoader::load_directory(const BlobReference& layout) {
  return load_index(layout).then([this](const auto& index) { return directories_.load_blob(index->directory()); });
}

Future<PlanList> PlanLoader::select_plans(const BlobReference& layout, const EstimateFilter& filter) {
  const auto search_all_areas = [this, filter](const Areas& areas) {
    std::optional<std::string> absence = update_hints(areas, filter);
    if (filter.allows_absent_ids) {
      absence = filter.allows_absent_buses ? std::nullopt : update_hints(areas, {.bus_ids = filter.bus_ids});
    }
    if (absence) {
      throw NotFoundError(*absence);
    }
    return list_matching_plans(filter, areas);
  };
  return load_index(layout).then([=, this](const std::shared_ptr<const LayoutIndex>& index) {
    check_areas_exist(index->areas_size(), filter);
    const std::set<Id> hinted = get_hinted_areas(filter);
    return load_areas(*index, [&hinted](Id area) { return hinted.empty() || hinted.contains(area); })
        .then([=, this](const Areas& areas) {
          // Other areas can then neither add an entry nor make the read fail.
          const bool is_confined = !filter.area_ids.empty() && filter.allows_absent_ids &&
                                   (filter.allows_absent_buses || filter.bus_ids.empty());
          return update_hints(areas, filter) && !is_confined
                     ? load_areas(*index, [](Id) { return true; }).then(search_all_areas)
                     : Future(list_matching_plans(filter, areas));
        });
  });
}

Future<PlanList> PlanLoader::load_plans(const BlobReference& layout, const EstimateFilter& filter) {
  return select_plans(layout, filter).then(std::bind_front(&PlanLoader::attach_plans, this));
}

Future<PlanList> PlanLoader::load_own_plans(const BlobReference& layout) {
  if (own_areas_.empty()) {
    return Future(PlanList());
  }
  return select_plans(layout, {.area_ids = own_areas_}).then([this](const PlanList& selected) {
    own_cost_ = 0;
    for (const SelectedPlan& entry : selected) {
      own_cost_ += entry.get_layout().cost();
    }
    plans_.set_capacity(spare_plan_bytes_ + (kPlanBytesPerCost * own_cost_));
    layouts_.set_capacity(kLayoutCacheBytes + (kLayoutBytesPerArea * area_count_));
    return attach_plans(selected);
  });
}

Future<PlanList> PlanLoader::attach_plans(const PlanList& selected) {
  std::vector<Future<MemberPlans::value_type>> members;
  for (const SelectedPlan& entry : selected) {
    for (const FeederContents::Member& member : entry.get_contents().members()) {
      members.push_back(plans_.load_blob(member.plan()));
    }
  }
  return join_futures(members).then(std::bind_front(attach_member_plans, selected));
}

Future<PlanLoader::Areas> PlanLoader::load_areas(const LayoutIndex& index, const std::function<bool(Id)>& is_needed) {
  std::vector<Future<Areas::value_type>> areas;
  for (Id area = 0; area < index.areas_size(); ++area) {
    if (is_needed(area)) {
      areas.push_back(layouts_.load_blob(index.areas(area).layout()));
    }
  }
  return join_futures(areas);
}

std::set<Id> PlanLoader::get_hinted_areas(const EstimateFilter& filter) const {
  std::set<Id> areas = filter.area_ids;
  for (std::size_t kind = 0; kind < kIdFilters.size(); ++kind) {
    for (const Id id : filter.*kIdFilters.at(kind).ids) {
      if (const auto hint = area_hints_.at(kind).find(id); hint != area_hints_.at(kind).end()) {
        areas.insert(hint->second);
      } else {
        areas.insert(own_areas_.begin(), own_areas_.end());
      }
    }
  }
  return areas;
}

std::optional<std::string> PlanLoader::update_hints(const Areas& areas, const EstimateFilter& filter) {
  std::optional<std::string> absence;
  for (std::size_t kind = 0; kind < kIdFilters.size(); ++kind) {
    std::set<Id> absent_ids = filter.*kIdFilters.at(kind).ids;
    for (const std::shared_ptr<const IndexedLayout>& area : areas) {
      for (int index = 0; index < area->layout.feeders_size() && !absent_ids.empty(); ++index) {
        for (const Id id : intersect_ids(absent_ids, area->ids[index].at(kind))) {
          area_hints_.at(kind)[id] = static_cast<Id>(area->layout.feeders(index).area());
          absent_ids.erase(id);
        }
      }
    }
    if (!absent_ids.empty() && !absence) {
      absence = describe_absent_id(kIdFilters.at(kind).name, *absent_ids.begin());
    }
  }
  return absence;
}

}  // namespace gridse::protocol
