#pragma once

// A coordinator that lacks a frame cannot tell an absent frame from a broken link to a gateway. Gateways therefore
// announce their frames to the stores of their area as well, the registries. Any majority of them includes one on a
// working machine, which knows the frames of every working gateway (journal/cutoffs.md).

#include <map>
#include <set>

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"
#include "grid/types.h"

namespace gridse::protocol {

std::vector<std::string> select_frame_registries(const StorePool& stores, const std::set<Index>& areas);

class FrameRegistry {
 public:
  FrameRegistry(Environment& environment, Duration period);

  // Records frame notices, answers frame queries and relays the coordinators' attempt notices and heartbeats.
  void handle_message(const std::string& sender, const Envelope& message);

 private:
  Environment& environment_;
  std::size_t entry_limit_;
  // By snapshot ID and model version.
  std::map<std::pair<SnapshotId, TopologyVersion>, std::set<std::uint32_t>> announced_streams_;
};

}  // namespace gridse::protocol
