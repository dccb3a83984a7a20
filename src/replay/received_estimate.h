#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "synthetic/frame_encoder.h"

namespace gridse::replay {

using synthetic::WireFormat;

struct ReceivedBus {
  Id id = 0;
  std::optional<double> u_pu, u_angle, u_sigma_pu;
  Id zone_id = 0;
  bool is_inferred = false;
  // Only in ReceivedEstimate::phases, from 0.
  std::optional<Index> phase;
};

// What the replayer uses of the answer to GET /v1/estimates/{id}.
struct ReceivedEstimate {
  std::int64_t snapshot_id = 0;
  std::optional<std::string> skip_reason;  // if set, the remaining members are empty
  std::int64_t topology_version = 0;
  Index zone_count = 0;
  Index stale_zone_count = 0;
  std::set<Id> suspect_zone_ids;
  std::vector<ReceivedBus> buses;
  std::vector<ReceivedBus> phases;  // only of a per-phase estimate
  std::vector<std::string> missing_streams;
};

// Returns the value of the Accept header.
std::string_view get_estimate_media_type(WireFormat format);

// Throws InputError.
ReceivedEstimate decode_estimate(std::string_view body, WireFormat format);

}  // namespace gridse::replay
