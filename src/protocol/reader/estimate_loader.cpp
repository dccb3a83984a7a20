#include "protocol/reader/estimate_loader.h"

#include "protocol/record_codec.h"
#include "results/shard_codec.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kManifestCacheBytes = std::size_t{4} << 20;
constexpr std::size_t kShardCacheBytes = std::size_t{16} << 20;
constexpr std::size_t kInputCacheBytes = std::size_t{8} << 20;

DecodedShard decode_shard(std::string_view bytes) {
  const auto shard = decode_record<Shard>(bytes);
  return {results::decode_feeder_result(shard.result()), shard.inputs()};
}

std::shared_ptr<const DecodedShard> make_stale_shard(const grid::FeederPlan& plan) {
  DecodedShard shard{.result = {.id = plan.id}};
  for (const grid::ZonePlan& zone : plan.zones) {
    shard.result.zones.push_back({.id = zone.id, .status = estimation::ZoneStatus::kStale});
  }
  return std::make_shared<const DecodedShard>(std::move(shard));
}

const FeederManifest& get_feeder_manifest(const Manifest& manifest, Id feeder_id) {
  const auto feeder =
      std::partition_point(manifest.feeders().begin(), manifest.feeders().end(),
                           [feeder_id](const FeederManifest& entry) { return entry.feeder_id() < feeder_id; });
  if (feeder == manifest.feeders().end() || feeder->feeder_id() != feeder_id) {
    throw std::logic_error(
        fmt::format("the manifest of snapshot {} lacks feeder {}", manifest.snapshot_id(), feeder_id));
  }
  return *feeder;
}

void insert_owned_border_buses(const grid::ZonePlan& zone, std::set<Id>& bus_ids) {
  for (const grid::PlanNode& node : zone.nodes) {
    if (node.bus < zone.owned_bus_count && zone.buses[node.bus].scope != grid::BusScope::kZone) {
      bus_ids.insert(node.id);
    }
  }
}

// Sets `member` of each feeder to the blob that find_reference(feeder) points to, unless that is null.
template <typename Value>
Future<Estimate> attach_blobs(Estimate estimate, BlobLoader<Value>& loader,
                              std::shared_ptr<const Value> FeederEstimate::* member,
                              const BlobReference* (*find_reference)(const FeederEstimate&)) {
  using Pointer = std::shared_ptr<const Value>;
  std::vector<Future<Pointer>> blobs;
  for (const FeederEstimate& feeder : estimate.feeders) {
    const BlobReference* reference = find_reference(feeder);
    blobs.push_back(reference != nullptr ? loader.load_blob(*reference) : Future(feeder.*member));
  }
  return join_futures(blobs).then([estimate = std::move(estimate), member](const std::vector<Pointer>& values) mutable {
    for (std::size_t index = 0; index < values.size(); ++index) {
      estimate.feeders[index].*member = values[index];
    }
    return std::move(estimate);
  });
}

}  // namespace

EstimateLoader::EstimateLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, PlanLoader& plans)
    : plans_(plans),
      manifests_(environment, blobs, tasks, decode_record<Manifest>, kManifestCacheBytes),
      shards_(environment, blobs, tasks, decode_shard, kShardCacheBytes),
      inputs_(environment, blobs, tasks, decode_record<FeederInputs>, kInputCacheBytes) {}

Future<Estimate> EstimateLoader::load_estimate(const Publication& publication, const EstimateFilter& filter) {
  const auto manifest = manifests_.load_blob(publication.manifest());
  return plans_.load_plans(publication.layout(), filter).then([this, manifest](const PlanList& plans) {
    return manifest.then([this, plans](const std::shared_ptr<const Manifest>& loaded) {
      Estimate estimate{loaded};
      for (const auto& indexed : plans) {
        const FeederManifest& feeder = get_feeder_manifest(*loaded, indexed->plan.id);
        estimate.feeders.push_back(
            {&feeder, {indexed, &indexed->plan}, feeder.has_shard() ? nullptr : make_stale_shard(indexed->plan)});
      }
      return attach_blobs(std::move(estimate), shards_, &FeederEstimate::shard, [](const FeederEstimate& feeder) {
        return feeder.manifest->has_shard() ? &feeder.manifest->shard() : nullptr;
      });
    });
  });
}

Future<Estimate> EstimateLoader::add_inputs(const Estimate& estimate) {
  return attach_blobs(estimate, inputs_, &FeederEstimate::inputs, [](const FeederEstimate& feeder) {
    return feeder.manifest->has_shard() ? &feeder.shard->inputs : nullptr;
  });
}

Future<Estimate> EstimateLoader::add_stale_borders(const Estimate& estimate) {
  EstimateFilter stale;
  for (const FeederManifest& feeder : estimate.manifest->feeders()) {
    for (const StaleZone& zone : feeder.stale_zones()) {
      stale.zone_ids.insert(zone.zone_id());
    }
  }
  if (stale.zone_ids.empty()) {
    return Future(estimate);
  }
  return plans_.load_plans(estimate.manifest->layout(), stale).then([estimate, stale](const PlanList& plans) {
    Estimate extended = estimate;
    for (const auto& indexed : plans) {
      for (const grid::ZonePlan& zone : indexed->plan.zones) {
        if (stale.zone_ids.contains(zone.id)) {
          insert_owned_border_buses(zone, extended.stale_border_bus_ids);
        }
      }
    }
    return extended;
  });
}

}  // namespace gridse::protocol
