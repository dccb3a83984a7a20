#pragma once

// Loads the parts of published estimates. Every blob is reached by its digest from one Publication, so a result cannot
// mix snapshots or topology versions. A blob that cannot be read fails the whole read.

#include "reader/plan_loader.h"

namespace gridse::protocol {

class EstimateLoader {
 public:
  EstimateLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, PlanLoader& plans,
                 ReadPurpose purpose = ReadPurpose::kDefault);

  // Reads only the shards of the feeders that `filter` can match.
  Future<Estimate> load_estimate(const Publication& publication, const EstimateFilter& filter);
  void cache_shard(std::string content, DecodingTime time) { shards_.cache_blob(std::move(content), time); }
  // Keeps the blobs for `idle_timeout`, with space for those of the plans whose FeederLayout.cost is `plan_cost`.
  void size_caches(std::size_t plan_cost, Duration idle_timeout);
  // Returns `estimate` with the inputs of each feeder that has a shard.
  Future<Estimate> add_inputs(const Estimate& estimate);
  // Returns `estimate` with its stale_border_bus_ids. Reads only the plans that own its border buses.
  Future<Estimate> add_stale_borders(const Estimate& estimate);

 private:
  // Returns an estimate that lacks the stored shards.
  Future<Estimate> load_feeder_manifests(const PlanList& plans, const std::shared_ptr<const Manifest>& manifest);
  Future<FeederEstimate> load_feeder_manifest(const Manifest& manifest, const SelectedPlan& selected);

  PlanLoader& plans_;
  BlobLoader<Manifest> manifests_;
  BlobLoader<AreaManifest> area_manifests_;
  BlobLoader<DecodedShard> shards_;
  BlobLoader<FeederInputs> inputs_;
};

}  // namespace gridse::protocol
