#include "cluster/areas.h"

#include <algorithm>

#include "cluster/placement/separation.h"

namespace gridse::protocol {

std::vector<std::size_t> select_area_gateways(std::span<const NodeDescription> gateways, Index area,
                                              std::size_t twin_count) {
  const std::size_t position = twin_count * area;
  const auto list_candidates = [&](std::size_t count) {
    NodeList candidates(std::min(count, gateways.size()));
    for (std::size_t index = 0; index < candidates.size(); ++index) {
      candidates[index] = &gateways[(position + index) % gateways.size()];
    }
    return candidates;
  };
  // The search is linear in the gateways, and cannot improve on neighbors that share no failure domain.
  NodeList selected = list_candidates(twin_count);
  if (count_domains(selected, &NodeDescription::machine) < selected.size() ||
      (!gateways.front().site.empty() && count_domains(selected, &NodeDescription::site) < selected.size())) {
    selected = select_separate_nodes(list_candidates(gateways.size()), twin_count);
  }
  // The order rotates with each cycle through the gateways, since clients try the first one first.
  std::vector<std::size_t> indices(selected.size());
  for (std::size_t index = 0; index < indices.size(); ++index) {
    indices[index] = selected[(index + (position / gateways.size())) % selected.size()] - gateways.data();
  }
  return indices;
}

std::vector<Index> list_gateway_areas(const ClusterDescription& cluster, const std::string& gateway_name,
                                      std::size_t area_count) {
  const std::vector<NodeDescription> gateways = cluster.get_nodes(NodeRole::kGateway);
  const std::size_t gateway = std::ranges::find(gateways, gateway_name, &NodeDescription::name) - gateways.begin();
  std::vector<Index> areas;
  for (Index area = 0; area < area_count; ++area) {
    if (std::ranges::count(select_area_gateways(gateways, area, cluster.get_quorums().twin_count), gateway) > 0) {
      areas.push_back(area);
    }
  }
  return areas;
}

std::optional<Index> find_stream(const Directory& directory, std::string_view name) {
  const auto& names = directory.stream_names();
  const auto match = std::lower_bound(names.begin(), names.end(), name);
  return match != names.end() && *match == name ? std::optional<Index>(match - names.begin()) : std::nullopt;
}

Index get_substation_area(const Directory& directory, Id substation_id) {
  const auto area = std::ranges::find_if(directory.areas(), [substation_id](const Area& candidate) {
    return std::binary_search(candidate.substation_ids().begin(), candidate.substation_ids().end(), substation_id);
  });
  return area == directory.areas().end() ? 0 : area - directory.areas().begin();
}

std::vector<Index> list_receiving_areas(const LayoutIndex& index, Index area) {
  std::vector<Index> areas;
  for (Index other = 0; const LayoutIndex::Entry& entry : index.areas()) {
    if (other == area || std::binary_search(entry.source_areas().begin(), entry.source_areas().end(), area)) {
      areas.push_back(other);
    }
    ++other;
  }
  return areas;
}

}  // namespace gridse::protocol
