#pragma once

// Every replica count and quorum of a cluster follows from the number of machines that may fail together
// (docs/sites.md).

#include <cstddef>

namespace gridse::protocol {

inline constexpr std::size_t kDefaultToleratedFailures = 1;
// etcd has at most five members.
inline constexpr std::size_t kMaxToleratedFailures = 2;

constexpr std::size_t get_majority_count(std::size_t replica_count) { return (replica_count / 2) + 1; }

struct Quorums {
  // Of a role that needs a majority: a blob's copies, an area's frame registries, and at least the clocks and the
  // consensus members.
  std::size_t copy_count = 0;
  // The copies that are fsynced before an acknowledgement.
  std::size_t write_quorum = 0;
  // Of a role that needs one survivor: a feeder's workers, an area's gateways, a telemetry source's connections and the
  // coordinators.
  std::size_t twin_count = 0;
};

// Any `tolerated_failures` machines leave a write quorum, one copy of each acknowledged blob, and one twin.
constexpr Quorums derive_quorums(std::size_t tolerated_failures) {
  const std::size_t copy_count = (2 * tolerated_failures) + 1;
  return {
      .copy_count = copy_count, .write_quorum = get_majority_count(copy_count), .twin_count = tolerated_failures + 1};
}

inline constexpr Quorums kDefaultQuorums = derive_quorums(kDefaultToleratedFailures);
inline constexpr Quorums kMaxQuorums = derive_quorums(kMaxToleratedFailures);

}  // namespace gridse::protocol
