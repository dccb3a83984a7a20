#pragma once

// An area is a group of neighboring substations with its own sensor catalog, layout, manifest and alarms, and
// gateways that keep them loaded (docs/architecture.md). Areas are numbered from 0.

#include <span>

#include "cluster/cluster.h"
#include "cluster/schema/records.pb.h"
#include "grid/types.h"

namespace gridse::protocol {

// Keys for select_stores. They do not depend on the snapshot, so a gateway always reads from the same few stores.
inline constexpr std::int64_t kLayoutIndexKey = -1;
inline constexpr std::int64_t kManifestKey = -2;
constexpr std::int64_t get_area_key(Index area) { return kManifestKey - 1 - area; }

// Returns the indices of `twin_count` of the gateways, or of all, separated as by select_separate_nodes.
std::vector<std::size_t> select_area_gateways(std::span<const NodeDescription> gateways, Index area,
                                              std::size_t twin_count);

// Returns the areas for which select_area_gateways includes `gateway_name`.
std::vector<Index> list_gateway_areas(const ClusterDescription& cluster, const std::string& gateway_name,
                                      std::size_t area_count);

std::optional<Index> find_stream(const Directory& directory, std::string_view name);

// Returns area 0 for a substation that has no bus in the network file's states.
Index get_substation_area(const Directory& directory, Id substation_id);

// Returns `area` and the other areas that have a sensor of one of its streams.
std::vector<Index> list_receiving_areas(const LayoutIndex& index, Index area);

}  // namespace gridse::protocol
