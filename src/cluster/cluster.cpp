#include "cluster/cluster.h"

#include <algorithm>
#include <iterator>

#include "cluster/timeouts.h"
#include "common/input_error.h"

namespace gridse::protocol {
namespace {

// The part of the commit cutoff that does not shrink with the period.
constexpr Duration kElectionMargin{550};
constexpr Duration kMinimumFrameLeadLimit{5000};

void check_name(std::string_view field, const std::string& name, std::string_view punctuation,
                std::string_view description) {
  constexpr std::size_t kMaxNameLength = 64;
  const auto is_name_character = [punctuation](char character) {
    return std::isalnum(static_cast<unsigned char>(character)) != 0 || punctuation.find(character) != std::string::npos;
  };
  if (name.empty() || name.size() > kMaxNameLength || !std::ranges::all_of(name, is_name_character)) {
    throw InputError("{} is {:?}, expected at most {} {}", field, name, kMaxNameLength, description);
  }
}

}  // namespace

void check_node_name(const std::string& name) { check_name("name", name, "-", "letters, digits and hyphens"); }

void check_site_name(const std::string& site) {
  check_name("site", site, "-_", "letters, digits, hyphens and underscores");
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

}  // namespace gridse::protocol
