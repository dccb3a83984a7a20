#include "records/model/compiled_model.h"

#include "blob_store/blob_client.h"
#include "blob_store/store_selection.h"
#include "cluster/areas.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"
#include "common/compression.h"
#include "common/digest.h"
#include "common/parallel_for.h"
#include "conductors/conductor_plan.h"
#include "estimation/pass_cost.h"
#include "grid/network_json.h"
#include "grid/planning/incremental_planner.h"
#include "grid/wiring_validation.h"
#include "records/model/network_division.h"
#include "records/model/topology_planner.h"

namespace gridse::protocol {
namespace {

std::vector<std::string> compress_network(std::string_view network_json, unsigned thread_count) {
  std::vector<std::string> chunks((network_json.size() + kNetworkChunkBytes - 1) / kNetworkChunkBytes);
  visit_in_parallel(chunks.size(), thread_count, [&](std::size_t index) {
    chunks[index] = compress_content(network_json.substr(index * kNetworkChunkBytes, kNetworkChunkBytes));
  });
  return chunks;
}

// Frees the parsed network before it returns, unless it is per phase.
std::tuple<grid::PlanningModel, grid::SensorCatalog, grid::FixedTolerances, std::unique_ptr<grid::PlanExpander>>
analyze_network(std::string_view network_json, Index target_zone_size, unsigned thread_count) {
  const grid::Network network = grid::parse_network(network_json, grid::ViolationList::kDefaultLimit, thread_count);
  grid::require_balanced_network(network);
  auto catalog = std::async(get_launch_policy(thread_count), [&network] { return grid::SensorCatalog(network); });
  return {grid::make_planning_model(network, target_zone_size), catalog.get(), network.tolerances,
          network.is_three_phase ? conductors::make_plan_expander(network) : nullptr};
}

grid::NetworkPlan plan_all_feeders(const grid::IncrementalPlanner& planner, unsigned thread_count) {
  const std::vector<Id> feeder_ids = planner.list_feeder_ids();
  std::vector<std::optional<grid::PlannedFeeder>> feeders(feeder_ids.size());
  visit_in_parallel(feeders.size(), thread_count,
                    [&](std::size_t index) { feeders[index] = planner.plan_feeder(feeder_ids[index]); });
  grid::NetworkPlan plan;
  for (std::optional<grid::PlannedFeeder>& feeder : feeders) {
    if (feeder) {
      plan.feeders.push_back(*std::move(feeder));
    }
  }
  return plan;
}

}  // namespace

CompiledModel compile_model(std::string_view network_json, const grid::PlannerOptions& options, unsigned thread_count) {
  auto network_digest = std::async(get_launch_policy(thread_count), compute_digest, network_json);
  auto [model, catalog, fixed_tolerances, expander] =
      analyze_network(network_json, options.target_zone_size, thread_count);
  CompiledModel compiled{.network_chunks = compress_network(network_json, thread_count)};
  compiled.model.set_network_digest(network_digest.get());
  compiled.model.set_is_three_phase(catalog.is_three_phase());
  compiled.model.set_target_zone_size(options.target_zone_size);
  compiled.model.set_target_area_size(options.target_area_size);
  *compiled.model.mutable_tolerances() = encode_tolerances(fixed_tolerances);

  std::ranges::transform(catalog.get_entries(), std::back_inserter(model.sensor_streams),
                         &grid::SensorCatalog::Entry::stream);
  grid::encode_planning_model(
      model, [&](const std::string& chunk) { compiled.planner_chunks.push_back(compress_content(chunk)); });

  const grid::NetworkPlan plan =
      plan_all_feeders(grid::IncrementalPlanner(std::move(model), std::move(expander)), thread_count);
  estimation::check_pass_cost(plan.get_feeder_plans(), thread_count);
  NetworkDivision division = divide_network(plan, catalog, options.target_area_size, thread_count);
  compiled.directory = std::move(division.directory);
  compiled.catalogs = std::move(division.catalogs);
  return compiled;
}

std::vector<Blob> make_model_blobs(CompiledModel compiled, const StorePool& stores,
                                   const std::set<std::string>& unwritable_stores) {
  std::vector<Blob> blobs;
  const auto add_blob = [&](std::string content, std::int64_t placement_key) {
    return blobs
        .emplace_back(make_blob(std::move(content), kPermanentSnapshotId,
                                select_stores(stores, placement_key, unwritable_stores)))
        .reference();
  };
  Model& model = compiled.model;
  for (std::string& chunk : compiled.network_chunks) {
    *model.add_network_chunks() = add_blob(std::move(chunk), std::ssize(blobs));
  }
  for (std::string& chunk : compiled.planner_chunks) {
    *model.add_planner_chunks() = add_blob(std::move(chunk), std::ssize(blobs));
  }
  for (int area = 0; area < compiled.directory.areas_size(); ++area) {
    *compiled.directory.mutable_areas(area)->mutable_catalog() =
        add_blob(std::move(compiled.catalogs[area]), get_area_key(area));
  }
  *model.mutable_directory() = add_blob(encode_record(compiled.directory), kLayoutIndexKey);
  add_blob(encode_record(model), kLayoutIndexKey);
  return blobs;
}

InitialVersion plan_initial_version(CompiledModel compiled, const StorePool& stores) {
  InitialVersion version;
  version.record.set_model_version(kInitialTopologyVersion);
  version.record.set_network_digest(compiled.model.network_digest());
  version.record.set_compiler_version(kCompilerVersion);
  set_tolerances(compiled.model.tolerances(), kInitialTopologyVersion, version.record);
  version.blobs = make_model_blobs(std::move(compiled), stores);
  *version.record.mutable_model() = version.blobs.back().reference();
  std::ranges::move(TopologyPlanner(version.blobs).plan_network({}, {stores}), std::back_inserter(version.blobs));
  *version.record.mutable_base_layout() = version.blobs.back().reference();
  return version;
}

grid::PlanningModel decode_planner_chunks(std::span<const std::string_view> chunks) {
  return grid::decode_planning_model([chunks, index = 0U]() mutable {
    return decompress_content(chunks[check_stored_index("planner chunk", index++, chunks.size())]);
  });
}

bool is_too_large_to_load(const Model& model) {
  return model.network_chunks_size() * kNetworkChunkBytes > kLoadableNetworkMib << 20;
}

std::string join_network_chunks(std::span<const std::string> chunks) {
  std::string network_json;
  for (const std::string& chunk : chunks) {
    network_json += decompress_content(chunk);
  }
  return network_json;
}

}  // namespace gridse::protocol
