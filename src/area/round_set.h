#pragma once

// The rounds of one snapshot on one host. They all belong to the highest model version that the host has seen for it.

#include "area/area_round.h"
#include "area/region_round.h"

namespace gridse::protocol {

class RoundSet {
 public:
  RoundSet(HostContext& host, SnapshotId snapshot_id) : host_(host), snapshot_id_(snapshot_id) {}

  // Both return nullptr for an outdated model. A newer model discards all rounds.
  AreaRound* find_or_add_area(TopologyVersion model_version, Index area);
  RangeRound* find_or_add_round(TopologyVersion model_version, AreaRange range);
  void add_shard(const ShardReport& report);
  void advance_rounds();
  // Returns nullptr unless the host runs the root, and has loaded the snapshot's topology.
  RangeRound* find_root();

 private:
  bool admit_model(TopologyVersion model_version);

  HostContext& host_;
  SnapshotId snapshot_id_;
  TopologyVersion model_version_ = 0;
  std::map<Index, AreaRound> areas_;
  std::map<AreaRange, RegionRound> regions_;
};

// Passes frame notices, factors, shards and RangeMessages to their rounds, and ignores other messages. `find_rounds`
// returns nullptr for an expired snapshot.
void dispatch_round_message(HostContext& host, const std::string& sender, const Envelope& message,
                            const std::function<RoundSet*(SnapshotId)>& find_rounds);

}  // namespace gridse::protocol
