#pragma once

// Compares what gateways return with the recomputed estimates, and with every earlier response for the same resource.

#include <string_view>

#include "simulation/history.h"

namespace gridse::simulation {

class ResponseChecker {
 public:
  explicit ResponseChecker(const History& history) : history_(history) {}

  // `body` is the JSON outcome of a snapshot, for the whole network or as one zone reports it.
  void check_outcome(SnapshotId snapshot_id, std::optional<Id> zone_id, std::string_view body);
  // A later estimate must have been published.
  void check_superseded_event(SnapshotId snapshot_id, std::string_view body) const;

 private:
  const History& history_;
  std::map<std::pair<SnapshotId, std::optional<Id>>, std::string> first_bodies_;
};

// Returns the integer after the first occurrence of `"key":`, without parsing the rest of `json`.
std::int64_t read_integer_member(std::string_view json, std::string_view key);

}  // namespace gridse::simulation
