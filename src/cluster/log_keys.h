#pragma once

// The etcd keys listed in records.proto.

#include <fmt/format.h>

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

inline constexpr const char* kBarrierKey = "gridse/barrier";
inline constexpr const char* kCalibrationKey = "gridse/calibration";
inline constexpr const char* kFreshnessKey = "gridse/freshness";
inline constexpr const char* kLayoutsKey = "gridse/layouts";
inline constexpr const char* kOmissionsKey = "gridse/omissions";
inline constexpr const char* kPlacementKey = "gridse/placement";
inline constexpr const char* kRestoreKey = "gridse/restore";
inline constexpr const char* kRetentionKey = "gridse/retention";

inline std::string get_freshness_part_key(std::size_t index) { return fmt::format("{}/{:019}", kFreshnessKey, index); }

// A position is the snapshot_id of a commit record or the version of a topology record. It is never negative.
using LogPosition = std::int64_t;
inline constexpr LogPosition kEndPosition = std::numeric_limits<LogPosition>::max();

inline LogPosition get_position(const CommitRecord& record) { return record.snapshot_id(); }
inline LogPosition get_position(const TopologyRecord& record) { return record.version(); }
inline LogPosition get_position(const ArchiveRecord& record) { return record.last_position(); }

// Of a record key or an archive key.
inline LogPosition parse_key_position(const std::string& key) { return std::stoll(key.substr(key.rfind('/') + 1)); }

struct LogKeys {
  std::string_view prefix;
  const char* record_type;
  // Whether a client determines the size of a record.
  bool has_large_records;
  // Whether each record's position is that of the previous one plus 1.
  bool has_consecutive_positions;

  [[nodiscard]] std::string get_head_key() const { return fmt::format("{}/head", prefix); }
  [[nodiscard]] std::string get_record_key(LogPosition position) const {
    return fmt::format("{}/record/{:019}", prefix, position);
  }
  [[nodiscard]] std::string get_archive_key(LogPosition position) const {
    return fmt::format("{}/archive/{:019}", prefix, position);
  }
  [[nodiscard]] bool is_archive_key(const std::string& key) const {
    return key >= get_archive_key(0) && key < get_archive_key(kEndPosition);
  }
};

inline constexpr LogKeys kCommitLog{"gridse/commit", "CommitRecord", false, false};
inline constexpr LogKeys kTopologyLog{"gridse/topology", "TopologyRecord", true, true};

}  // namespace gridse::protocol
