#include "protocol/reader/plan_loader.h"

#include "grid/planning/plan_codec.h"
#include "protocol/record_codec.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kLayoutCacheBytes = std::size_t{8} << 20;
constexpr std::size_t kPlanCacheBytes = std::size_t{256} << 20;

IndexedPlan decode_indexed_plan(std::string_view bytes) {
  IndexedPlan indexed{grid::decode_feeder_plan(bytes)};
  for (const grid::ZonePlan& zone : indexed.plan.zones) {
    for (const grid::PlanNode& node : zone.nodes) {
      if (node.bus < zone.owned_bus_count) {
        indexed.owned_node_ids.push_back(node.id);
      }
    }
  }
  std::ranges::sort(indexed.owned_node_ids);
  return indexed;
}

void check_ids_exist(const Layout& layout, std::set<Id> feeder_ids, std::set<Id> zone_ids) {
  for (const FeederLayout& feeder : layout.feeders()) {
    feeder_ids.erase(feeder.feeder_id());
    for (const Id zone_id : feeder.zone_ids()) {
      zone_ids.erase(zone_id);
    }
  }
  if (!feeder_ids.empty()) {
    throw NotFoundError(fmt::format("feeder {} does not exist in this topology version", *feeder_ids.begin()));
  }
  if (!zone_ids.empty()) {
    throw NotFoundError(fmt::format("zone {} does not exist in this topology version", *zone_ids.begin()));
  }
}

bool matches_filter(const FeederLayout& feeder, const EstimateFilter& filter, const std::set<Id>& bus_owners) {
  return (filter.feeder_ids.empty() || filter.feeder_ids.contains(feeder.feeder_id())) &&
         (filter.bus_ids.empty() || bus_owners.contains(feeder.feeder_id())) &&
         (filter.zone_ids.empty() ||
          std::ranges::any_of(feeder.zone_ids(), [&filter](Id zone_id) { return filter.zone_ids.contains(zone_id); }));
}

}  // namespace

PlanLoader::PlanLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks)
    : layouts_(environment, blobs, tasks, decode_record<Layout>, kLayoutCacheBytes),
      plans_(environment, blobs, tasks, decode_indexed_plan, kPlanCacheBytes) {}

Future<PlanList> PlanLoader::load_plans(const BlobReference& layout, const EstimateFilter& filter) {
  return load_layout(layout).then([this, filter](const std::shared_ptr<const Layout>& loaded) {
    if (!filter.allows_absent_ids) {
      check_ids_exist(*loaded, filter.feeder_ids, filter.zone_ids);
    }
    return find_owners(loaded, filter.bus_ids).then([this, loaded, filter](const std::set<Id>& owners) {
      return load_matching_plans(*loaded,
                                 [&](const FeederLayout& feeder) { return matches_filter(feeder, filter, owners); });
    });
  });
}

Future<PlanList> PlanLoader::load_matching_plans(const Layout& layout,
                                                 const std::function<bool(const FeederLayout&)>& matches) {
  std::vector<Future<PlanList::value_type>> plans;
  for (const FeederLayout& feeder : layout.feeders()) {
    if (matches(feeder)) {
      plans.push_back(plans_.load_blob(feeder.plan()));
    }
  }
  return join_futures(plans);
}

Future<std::set<Id>> PlanLoader::find_owners(const std::shared_ptr<const Layout>& layout, const std::set<Id>& bus_ids) {
  const auto search_all_plans = [this, bus_ids](const PlanList& plans) {
    if (const std::optional<Id> unknown_id = update_hints(plans, bus_ids)) {
      throw NotFoundError(fmt::format("bus {} does not exist", *unknown_id));
    }
    return get_hinted_owners(bus_ids);
  };
  const auto is_hinted = [owners = get_hinted_owners(bus_ids)](const FeederLayout& feeder) {
    return owners.contains(feeder.feeder_id());
  };
  return load_matching_plans(*layout, is_hinted).then([=, this](const PlanList& plans) {
    if (update_hints(plans, bus_ids).has_value()) {
      return load_matching_plans(*layout, [](const FeederLayout&) { return true; }).then(search_all_plans);
    }
    return Future(get_hinted_owners(bus_ids));
  });
}

std::optional<Id> PlanLoader::update_hints(const PlanList& plans, const std::set<Id>& bus_ids) {
  for (const Id bus_id : bus_ids) {
    const auto owner = std::ranges::find_if(
        plans, [bus_id](const auto& indexed) { return std::ranges::binary_search(indexed->owned_node_ids, bus_id); });
    if (owner == plans.end()) {
      return bus_id;
    }
    owner_hints_[bus_id] = (*owner)->plan.id;
  }
  return std::nullopt;
}

std::set<Id> PlanLoader::get_hinted_owners(const std::set<Id>& bus_ids) const {
  std::set<Id> owners;
  for (const Id bus_id : bus_ids) {
    if (const auto hint = owner_hints_.find(bus_id); hint != owner_hints_.end()) {
      owners.insert(hint->second);
    }
  }
  return owners;
}

}  // namespace gridse::protocol
