#pragma once

// Compiling a network file does all the work that needs the parsed network: validation, the base layout, the areas and
// their sensor catalogs. Coordinators and gateways load only the results (journal/compiled-model.md).

#include <filesystem>

#include "grid/planning/planner.h"
#include "protocol/cluster.h"
#include "protocol/compiled_model.pb.h"
#include "protocol/store/store.pb.h"

namespace gridse::protocol {

// The uncompressed size of each of Model.network_chunks except the last.
inline constexpr std::size_t kNetworkChunkBytes = std::size_t{4} << 20;

// A pure function of its arguments. Throws InputError for an invalid network.
CompiledModel compile_model(std::string_view network_json, const grid::PlannerOptions& options = {});

// The last blob is the Model.
std::vector<Blob> make_model_blobs(CompiledModel compiled, std::span<const NodeDescription> stores);

// Returns the network file, given the contents of Model.network_chunks.
std::string join_network_chunks(std::span<const std::string> chunks);

std::string encode_model_file(CompiledModel compiled);
// Throws InputError if the file is unreadable or corrupt, or has a newer format.
CompiledModel read_model_file(const std::filesystem::path& path);

}  // namespace gridse::protocol
