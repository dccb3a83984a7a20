#pragma once

// Compiling a network file does all the work that needs the parsed network: validation, the base layout, the areas and
// their sensor catalogs. Coordinators and gateways load only the results (journal/compiled-model.md).

#include "cluster/cluster.h"
#include "cluster/schema/store.pb.h"
#include "grid/planning/planner.h"
#include "records/model/model_parts.h"

namespace gridse::protocol {

// Increase it whenever a network file compiles to other plans, so that clusters compile their stored model again.
inline constexpr std::uint32_t kCompilerVersion = 4;

// The peak memory of parsing, compiling or planning a network, in multiples of the size of its file.
inline constexpr double kNetworkMemoryFactor = 8;
// A coordinator parses no larger network file, and a gateway only on request and if it has the memory.
inline constexpr std::size_t kLoadableNetworkMib = 256;

// The contents of a Model's blobs, before stores are chosen for them. `model` and `directory` lack their references.
struct CompiledModel {
  Model model;
  Directory directory;
  std::vector<std::string> network_chunks;
  std::vector<std::string> element_chunks;
  // Both by area.
  std::vector<std::vector<std::string>> planner_chunks;
  std::vector<std::string> catalogs;
};

struct InitialVersion {
  TopologyRecord record;
  // Those that the record reaches and the stores lack.
  std::vector<Blob> blobs;
};

// The result depends only on `network_json` and `options`. Throws InputError for an invalid network.
CompiledModel compile_model(std::string_view network_json, const grid::PlannerOptions& options = {},
                            unsigned thread_count = 1);

// The last blob is the Model.
std::vector<Blob> make_model_blobs(CompiledModel compiled, const StorePool& stores,
                                   const std::set<std::string>& unwritable_stores = {});

// Plans the model with the states of its file. The last blob is the LayoutIndex.
InitialVersion plan_initial_version(CompiledModel compiled, const StorePool& stores, unsigned thread_count = 1);

// Whether the network file of `model` exceeds kLoadableNetworkMib.
bool is_too_large_to_load(const Model& model);
}  // namespace gridse::protocol
