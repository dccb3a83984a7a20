#pragma once

// Serialization of the messages in records.proto that have a `format_version`.

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "cluster/schema/records.pb.h"
#include "common/versioned_message.h"

namespace gridse::protocol {

inline constexpr std::uint32_t kRecordFormatVersion = 1;
template <typename Record>
inline constexpr std::uint32_t kFormatVersionOf = kRecordFormatVersion;
template <>
inline constexpr std::uint32_t kFormatVersionOf<TopologyRecord> = 2;
template <>
inline constexpr std::uint32_t kFormatVersionOf<FeederInputs> = 4;
// Format 2 has publication_gaps. A coordinator that ignored them would expire estimates too early.
template <>
inline constexpr std::uint32_t kFormatVersionOf<CommitRecord> = 2;

template <typename Record>
std::string encode_record(Record record) {
  record.set_format_version(kFormatVersionOf<Record>);
  return record.SerializeAsString();
}

// Throws InputError if `bytes` is malformed or has a newer format.
template <typename Record>
Record decode_record(std::string_view bytes) {
  return parse_versioned_message<Record>(bytes, kFormatVersionOf<Record>);
}

template <typename Record>
std::shared_ptr<const Record> decode_shared_record(std::string_view bytes) {
  return std::make_shared<const Record>(decode_record<Record>(bytes));
}

// Whether the version replaces the network model.
inline bool is_activation(const TopologyRecord& record) {
  return record.has_activation() && record.model_version() == record.version();
}

inline bool is_published(const CommitRecord& record) { return record.skip_reason().empty(); }

}  // namespace gridse::protocol
