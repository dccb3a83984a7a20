#include "records/model/compiled_model.h"

#include "blob_store/blob_client.h"
#include "blob_store/store_selection.h"
#include "cluster/areas.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"
#include "common/digest.h"
#include "common/parallel_for.h"
#include "conductors/conductor_plan.h"
#include "estimation/pass_cost.h"
#include "grid/network_json.h"
#include "grid/planning/feeder_builder.h"
#include "grid/planning/model_division.h"
#include "records/model/area_planner.h"
#include "records/model/network_division.h"

namespace gridse::protocol {
namespace {

// Frees the parsed network before it returns, unless it is per phase.
std::tuple<grid::PlanningModel, grid::SensorCatalog, grid::FixedTolerances, std::unique_ptr<grid::PlanExpander>>
analyze_network(std::string_view network_json, Index target_zone_size, unsigned thread_count) {
  const grid::Network network = grid::parse_network(network_json, grid::ViolationList::kDefaultLimit, thread_count);
  auto catalog = std::async(get_launch_policy(thread_count), [&network] { return grid::SensorCatalog(network); });
  return {grid::make_planning_model(network, target_zone_size), catalog.get(), network.tolerances,
          network.is_three_phase ? conductors::make_plan_expander(network) : nullptr};
}

grid::NetworkPlan plan_all_feeders(grid::PlanningModel& model, const grid::PlanExpander* expander,
                                   unsigned thread_count) {
  grid::Topology topology(std::move(model.graph), std::move(model.layout));
  const std::vector<Id> feeder_ids = topology.feeders.list_feeder_ids();
  std::vector<std::optional<grid::PlannedFeeder>> feeders(feeder_ids.size());
  visit_in_parallel(feeders.size(), thread_count, [&](std::size_t index) {
    const std::optional<grid::PlannedFeeder> feeder = grid::build_feeder(topology, feeder_ids[index]);
    feeders[index] = feeder && expander != nullptr ? expander->expand_feeder(*feeder) : feeder;
  });
  model.graph = std::move(topology.graph);
  model.layout = std::move(topology.layout);
  grid::NetworkPlan plan;
  for (std::optional<grid::PlannedFeeder>& feeder : feeders) {
    if (feeder) {
      plan.feeders.push_back(*std::move(feeder));
    }
  }
  return plan;
}

// Frees the plans before it returns. A per-phase network is one area, because its expander traces the supply of all
// conductors.
NetworkDivision draw_areas(grid::PlanningModel& model, const grid::PlanExpander* expander,
                           const grid::SensorCatalog& catalog, Index area_size, unsigned thread_count) {
  const grid::NetworkPlan plan = plan_all_feeders(model, expander, thread_count);
  estimation::check_pass_cost(plan.get_feeder_plans(), thread_count);
  return divide_network(plan, catalog, expander != nullptr ? std::numeric_limits<Index>::max() : area_size,
                        thread_count);
}

}  // namespace

CompiledModel compile_model(std::string_view network_json, const grid::PlannerOptions& options, unsigned thread_count) {
  auto network_digest = std::async(get_launch_policy(thread_count), compute_digest, network_json);
  auto [model, catalog, fixed_tolerances, expander] =
      analyze_network(network_json, options.target_zone_size, thread_count);
  CompiledModel compiled{.network_chunks = compress_chunks(network_json, thread_count)};
  compiled.model.set_network_digest(network_digest.get());
  compiled.model.set_is_three_phase(catalog.is_three_phase());
  compiled.model.set_target_zone_size(options.target_zone_size);
  compiled.model.set_target_area_size(options.target_area_size);
  *compiled.model.mutable_tolerances() = encode_tolerances(fixed_tolerances);

  std::ranges::transform(catalog.get_entries(), std::back_inserter(model.sensor_streams),
                         &grid::SensorCatalog::Entry::stream);
  NetworkDivision division = draw_areas(model, expander.get(), catalog, options.target_area_size, thread_count);
  compiled.directory = std::move(division.directory);
  compiled.catalogs = std::move(division.catalogs);
  model.layout.assign_areas(map_substation_areas(compiled.directory));
  compiled.planner_chunks.resize(compiled.directory.areas_size());
  const grid::ElementTable elements = grid::divide_model(
      model, compiled.planner_chunks.size(), thread_count, [&compiled](Index area, const grid::PlanningModel& part) {
        compiled.planner_chunks[area] = compress_chunks(grid::encode_model_part(part));
      });
  compiled.element_chunks = compress_chunks(elements.encode_table(), thread_count);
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
  for (std::string& chunk : compiled.element_chunks) {
    *model.add_element_chunks() = add_blob(std::move(chunk), std::ssize(blobs));
  }
  for (int area = 0; area < compiled.directory.areas_size(); ++area) {
    Area& entry = *compiled.directory.mutable_areas(area);
    *entry.mutable_catalog() = add_blob(std::move(compiled.catalogs[area]), get_area_key(area));
    for (std::string& chunk : compiled.planner_chunks[area]) {
      *entry.add_planner_chunks() = add_blob(std::move(chunk), get_area_key(area));
    }
  }
  *model.mutable_directory() = add_blob(encode_record(compiled.directory), kLayoutIndexKey);
  add_blob(encode_record(model), kLayoutIndexKey);
  return blobs;
}

InitialVersion plan_initial_version(CompiledModel compiled, const StorePool& stores, unsigned thread_count) {
  InitialVersion version;
  version.record.set_model_version(kInitialTopologyVersion);
  version.record.set_network_digest(compiled.model.network_digest());
  version.record.set_compiler_version(kCompilerVersion);
  set_tolerances(compiled.model.tolerances(), kInitialTopologyVersion, version.record);
  version.blobs = make_model_blobs(std::move(compiled), stores);
  *version.record.mutable_model() = version.blobs.back().reference();
  const ModelParts parts = ModelParts::from_blobs(version.blobs);
  grid::ElementStates states(parts.decode_elements());
  std::ranges::move(plan_network(parts, states, {}, {.stores = stores, .thread_count = thread_count}),
                    std::back_inserter(version.blobs));
  *version.record.mutable_base_layout() = version.blobs.back().reference();
  return version;
}

bool is_too_large_to_load(const Model& model) {
  return model.network_chunks_size() * kModelChunkBytes > kLoadableNetworkMib << 20;
}

}  // namespace gridse::protocol
