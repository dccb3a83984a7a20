#pragma once

// Serialization of the messages in records.proto that have a `format_version`.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/input_error.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

inline constexpr std::uint32_t kRecordFormatVersion = 1;

template <typename Record>
std::string encode_record(Record record) {
  record.set_format_version(kRecordFormatVersion);
  return record.SerializeAsString();
}

// Throws InputError if `bytes` is malformed or has a newer format.
template <typename Record>
Record decode_record(std::string_view bytes) {
  Record record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) || record.format_version() == 0) {
    throw InputError("{} of {} bytes is malformed", record.GetTypeName(), bytes.size());
  }
  if (record.format_version() > kRecordFormatVersion) {
    throw InputError("{} has format_version {}, but this release reads at most {}", record.GetTypeName(),
                     record.format_version(), kRecordFormatVersion);
  }
  return record;
}

inline bool is_published(const CommitRecord& record) { return record.skip_reason().empty(); }

}  // namespace gridse::protocol
