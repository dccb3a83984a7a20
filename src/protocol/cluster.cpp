#include "protocol/cluster.h"

#include <algorithm>
#include <iterator>

namespace gridse::protocol {

Cutoffs scale_cutoffs(Duration period) {
  const auto scale = [period](Duration cutoff) { return cutoff * period.count() / kDefaultPeriod.count(); };
  const Cutoffs defaults;
  return {.frames = scale(defaults.frames),
          .zones = scale(defaults.zones),
          .feeders = scale(defaults.feeders),
          .shards = scale(defaults.shards),
          .skip = scale(defaults.skip),
          .commit = std::max(scale(defaults.commit), scale(defaults.shards) + defaults.commit - defaults.shards)};
}

std::vector<NodeDescription> ClusterDescription::get_nodes(NodeRole role) const {
  std::vector<NodeDescription> matches;
  std::ranges::copy_if(nodes, std::back_inserter(matches),
                       [role](const NodeDescription& node) { return node.role == role; });
  return matches;
}

std::vector<std::string> ClusterDescription::get_node_names(NodeRole role) const {
  std::vector<std::string> names;
  std::ranges::transform(get_nodes(role), std::back_inserter(names), &NodeDescription::name);
  return names;
}

SnapshotId ClusterDescription::round_up_to_snapshot(std::int64_t time_ms) const {
  const std::int64_t remainder = time_ms % period.count();
  return time_ms - remainder + (remainder > 0 ? period.count() : 0);
}

}  // namespace gridse::protocol
