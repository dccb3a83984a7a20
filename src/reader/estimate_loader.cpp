#include "reader/estimate_loader.h"

#include "cluster/record_codec.h"
#include "reader/unknown_switches.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kManifestCacheBytes = std::size_t{4} << 20;
constexpr std::size_t kShardCacheBytes = std::size_t{16} << 20;
constexpr std::size_t kInputCacheBytes = std::size_t{8} << 20;
// Per unit of FeederLayout.cost. The shards of one estimate take about 5, and per phase 20.
constexpr std::size_t kShardBytesPerCost = 64;

DecodedShard decode_shard(std::string_view bytes) {
  const auto shard = decode_record<Shard>(bytes);
  return {results::decode_feeder_result(shard.result()), shard.inputs()};
}

std::shared_ptr<const DecodedShard> make_stale_shard(const GroupPlan& plan) {
  DecodedShard shard{.result = {.id = plan.members.front()->id}};
  for (const grid::ZonePlan& zone : plan.zones) {
    shard.result.zones.push_back({.id = zone.id, .status = estimation::ZoneStatus::kStale});
  }
  return std::make_shared<const DecodedShard>(std::move(shard));
}

void insert_owned_border_buses(const grid::ZonePlan& zone, std::set<Id>& bus_ids) {
  for (const grid::PlanNode& node : zone.get_owned_nodes()) {
    if (zone.buses[node.bus].scope != grid::BusScope::kZone) {
      bus_ids.insert(node.id);
    }
  }
}

Estimate replace_feeders(Estimate estimate, const std::vector<FeederEstimate>& feeders) {
  estimate.feeders = feeders;
  return estimate;
}

Estimate insert_stale_borders(Estimate estimate, const Estimate& owners) {
  for (const FeederEstimate& feeder : owners.feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      if (std::ranges::count(feeder.manifest->stale_zones(), zone.id, &StaleZone::zone_id) > 0) {
        insert_owned_border_buses(zone, estimate.stale_border_bus_ids);
      }
    }
  }
  return estimate;
}

EstimateFilter select_border_buses(const Estimate& estimate) {
  EstimateFilter filter;
  for (const FeederEstimate& feeder : estimate.feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      for (const grid::PlanNode& node : zone.nodes) {
        if (zone.buses[node.bus].scope != grid::BusScope::kZone) {
          filter.bus_ids.insert(node.id);
        }
      }
    }
  }
  return filter;
}

}  // namespace

EstimateLoader::EstimateLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, PlanLoader& plans,
                               ReadPurpose purpose)
    : plans_(plans),
      manifests_(environment, blobs, tasks, decode_record<Manifest>, kManifestCacheBytes, purpose),
      area_manifests_(environment, blobs, tasks, decode_record<AreaManifest>, kManifestCacheBytes, purpose),
      shards_(environment, blobs, tasks, decode_shard, kShardCacheBytes, purpose),
      inputs_(environment, blobs, tasks, decode_record<FeederInputs>, kInputCacheBytes, purpose) {}

void EstimateLoader::size_caches(std::size_t plan_cost, Duration idle_timeout) {
  shards_.set_capacity(kShardCacheBytes + (kShardBytesPerCost * plan_cost));
  shards_.set_idle_timeout(idle_timeout);
  area_manifests_.set_idle_timeout(idle_timeout);
}

Future<Estimate> EstimateLoader::load_estimate(const Publication& publication, const EstimateFilter& filter) {
  const auto manifest = manifests_.load_blob(publication.manifest());
  const auto attach_shards = [this](const Estimate& estimate) {
    const auto find_shard = [](const FeederEstimate& feeder) {
      return feeder.manifest->has_shard() ? &feeder.manifest->shard() : nullptr;
    };
    return shards_.attach_blobs(estimate.feeders, &FeederEstimate::shard, find_shard)
        .then(std::bind_front(replace_feeders, Estimate{estimate.manifest}));
  };
  return plans_.load_plans(publication.layout(), filter)
      .then([this, manifest](const PlanList& plans) {
        return manifest.then(std::bind_front(&EstimateLoader::load_feeder_manifests, this, plans));
      })
      .then(attach_shards)
      .then(mark_dependent_zones);
}

Future<Estimate> EstimateLoader::load_feeder_manifests(const PlanList& plans,
                                                       const std::shared_ptr<const Manifest>& manifest) {
  std::vector<Future<FeederEstimate>> feeders;
  for (const SelectedPlan& selected : plans) {
    feeders.push_back(load_feeder_manifest(*manifest, selected));
  }
  return join_futures(feeders).then(std::bind_front(replace_feeders, Estimate{manifest}));
}

Future<FeederEstimate> EstimateLoader::load_feeder_manifest(const Manifest& manifest, const SelectedPlan& selected) {
  const Index area = selected.get_layout().area();
  return area_manifests_.load_blob(manifest.areas().at(static_cast<int>(area)).manifest())
      .then([selected, area](const std::shared_ptr<const AreaManifest>& loaded) {
        const FeederManifest& feeder = loaded->feeders().at(selected.index);
        return FeederEstimate{.manifest = {loaded, &feeder},
                              .plan = selected.plan,
                              .shard = feeder.has_shard() ? nullptr : make_stale_shard(*selected.plan),
                              .area = area};
      });
}

Future<Estimate> EstimateLoader::add_inputs(const Estimate& estimate) {
  const auto find_inputs = [](const FeederEstimate& feeder) {
    return feeder.manifest->has_shard() ? &feeder.shard->inputs : nullptr;
  };
  return inputs_.attach_blobs(estimate.feeders, &FeederEstimate::inputs, find_inputs)
      .then(std::bind_front(replace_feeders, estimate));
}

Future<Estimate> EstimateLoader::add_stale_borders(const Estimate& estimate) {
  if (std::ranges::none_of(estimate.manifest->areas(), &Manifest::Entry::lists_zones)) {
    return Future(estimate);
  }
  const EstimateFilter borders = select_border_buses(estimate);
  return (borders.bus_ids.empty() ? Future(PlanList()) : plans_.load_plans(estimate.manifest->layout(), borders))
      .then([this, manifest = estimate.manifest](const PlanList& plans) {
        return load_feeder_manifests(plans, manifest);
      })
      .then(std::bind_front(insert_stale_borders, estimate));
}

}  // namespace gridse::protocol
