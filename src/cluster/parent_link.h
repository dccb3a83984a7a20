#pragma once

// Selects the recipients of a node's heartbeats or reports: its parents (node_tree.h), and while all of those are
// silent also the coordinators, which then treat it as their child.

#include "cluster/node_tree.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

// For a node whose every heartbeat is answered, and for one that hears its parents once per kPollInterval.
inline constexpr Duration kProbedParentTimeout = 3 * kHeartbeatInterval;
inline constexpr Duration kQuietParentTimeout = kPollInterval * 5 / 2;

class ParentLink {
 public:
  ParentLink(Environment& environment, const ClusterDescription& cluster, const NodeTree& tree, Duration timeout)
      : environment_(environment),
        parents_(tree.list_parents(cluster, environment.get_node_name())),
        all_recipients_(parents_),
        timeout_(timeout + cluster.round_trip),
        // Nodes that start together must not all turn to the coordinators.
        silence_end_time_(environment.get_monotonic_time() + std::max(timeout_, kQuietParentTimeout)) {
    if (parents_ != tree.get_coordinators()) {
      std::ranges::copy(tree.get_coordinators(), std::back_inserter(all_recipients_));
    }
  }

  // Ignores any sender that is not a parent.
  void record_message(const std::string& sender) {
    if (std::ranges::count(parents_, sender) > 0) {
      silence_end_time_ = environment_.get_monotonic_time() + timeout_;
    }
  }

  [[nodiscard]] const std::vector<std::string>& get_recipients() const {
    return environment_.get_monotonic_time() < silence_end_time_ ? parents_ : all_recipients_;
  }

 private:
  Environment& environment_;
  std::vector<std::string> parents_;
  std::vector<std::string> all_recipients_;
  Duration timeout_;
  Duration silence_end_time_;  // monotonic
};

}  // namespace gridse::protocol
