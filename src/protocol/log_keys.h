#pragma once

// The etcd keys listed in records.proto.

#include <fmt/format.h>

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "common/digest.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

inline constexpr const char* kBarrierKey = "gridse/barrier";
inline constexpr const char* kPlacementKey = "gridse/placement";
inline constexpr const char* kRestoreKey = "gridse/restore";

// A request_id is recognized at least until this many later topology versions exist.
inline constexpr std::int64_t kIdempotencyWindow = 1000;

// Request keys are grouped by window, so that one range deletion expires them.
inline std::string get_request_prefix(std::int64_t version) {
  return fmt::format("gridse/request/{:019}/", version / kIdempotencyWindow);
}

inline std::string get_request_key(std::int64_t version, std::string_view request_id) {
  return get_request_prefix(version) + encode_hex(compute_digest(request_id));
}

// A position is the snapshot_id of a commit record or the version of a topology record. It is never negative.
using LogPosition = std::int64_t;
inline constexpr LogPosition kEndPosition = std::numeric_limits<LogPosition>::max();

inline LogPosition get_position(const CommitRecord& record) { return record.snapshot_id(); }
inline LogPosition get_position(const TopologyRecord& record) { return record.version(); }
inline LogPosition get_position(const ArchiveRecord& record) { return record.last_position(); }

struct LogKeys {
  std::string_view prefix;
  const char* record_type;

  [[nodiscard]] std::string get_head_key() const { return fmt::format("{}/head", prefix); }
  [[nodiscard]] std::string get_record_key(LogPosition position) const {
    return fmt::format("{}/record/{:019}", prefix, position);
  }
  [[nodiscard]] std::string get_archive_key(LogPosition position) const {
    return fmt::format("{}/archive/{:019}", prefix, position);
  }
};

inline constexpr LogKeys kCommitLog{"gridse/commit", "CommitRecord"};
inline constexpr LogKeys kTopologyLog{"gridse/topology", "TopologyRecord"};

}  // namespace gridse::protocol
