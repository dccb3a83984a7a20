#include "protocol/cluster.h"

#include <algorithm>
#include <iterator>

#include "common/input_error.h"
#include "protocol/timeouts.h"

namespace gridse::protocol {
namespace {

// The part of the commit cutoff that does not shrink with the period.
constexpr Duration kElectionMargin{550};
constexpr Duration kMinimumFrameLeadLimit{5000};
constexpr Duration kMinimumHeartbeatInterval{100};
constexpr int kMinimumMissedHeartbeatLimit = 4;

}  // namespace

void check_node_name(const std::string& name) {
  constexpr std::size_t kMaxNameLength = 64;
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-';
  };
  if (name.empty() || name.size() > kMaxNameLength || !std::ranges::all_of(name, is_name_character)) {
    throw InputError("name is {:?}, expected at most {} letters, digits and hyphens", name, kMaxNameLength);
  }
}

Cutoffs scale_cutoffs(Duration period) {
  const auto scale = [period](Duration cutoff) {
    return cutoff * std::max(period, kDefaultPeriod / 4).count() / kDefaultPeriod.count();
  };
  const Cutoffs defaults;
  return {.inputs = scale(defaults.inputs),
          .factors = scale(defaults.factors),
          .commit = std::max(scale(defaults.commit), scale(defaults.commit - kElectionMargin) + kElectionMargin)};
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

Duration ClusterDescription::get_frame_lead_limit() const { return std::max(3 * period, kMinimumFrameLeadLimit); }

std::size_t ClusterDescription::get_snapshot_window() const {
  return static_cast<std::size_t>((get_frame_lead_limit() + cutoffs.commit) / period) + 2;
}

Duration ClusterDescription::get_heartbeat_interval() const {
  const Duration longest = std::max(kFailureTimeout / kMinimumMissedHeartbeatLimit, Duration(2) * std::ssize(nodes));
  return std::clamp(Duration(5) * std::ssize(nodes), kMinimumHeartbeatInterval, longest);
}

Duration ClusterDescription::get_etcd_poll_interval() const {
  return Duration(50) *
         std::max<std::ptrdiff_t>(std::ranges::count(nodes, NodeRole::kGateway, &NodeDescription::role), 2);
}

int ClusterDescription::get_missed_heartbeat_limit() const {
  return std::max(kMinimumMissedHeartbeatLimit, static_cast<int>(kFailureTimeout / get_heartbeat_interval()));
}

}  // namespace gridse::protocol
