#pragma once

#include <limits>
#include <string_view>

#include "common/input_error.h"

namespace gridse {

// Parses a stored Protobuf message that has a positive `format_version` field. Throws InputError if the bytes are
// malformed or their version exceeds `max_version`.
template <typename Message>
Message parse_versioned_message(std::string_view bytes, std::uint32_t max_version) {
  Message message;
  if (bytes.size() > std::numeric_limits<int>::max() ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) || message.format_version() == 0) {
    throw InputError("{} of {} bytes is malformed", message.GetTypeName(), bytes.size());
  }
  if (message.format_version() > max_version) {
    throw InputError("{} has format_version {}, but this release reads at most {}", message.GetTypeName(),
                     message.format_version(), max_version);
  }
  return message;
}

// Returns `value`, or throws InputError if it is not below `limit`.
inline std::uint32_t check_stored_index(std::string_view field, std::uint32_t value, std::size_t limit) {
  if (value >= limit) {
    throw InputError("stored field {} is {}, but must be less than {}", field, value, limit);
  }
  return value;
}

// Converts a stored number to an enumeration whose values run from 0 to `last`, or throws InputError.
template <typename Enumeration>
Enumeration decode_enumerator(std::string_view field, std::uint32_t value, Enumeration last) {
  check_stored_index(field, value, static_cast<std::size_t>(last) + 1);
  return static_cast<Enumeration>(value);
}

template <typename Enumeration>
void check_stored_enumerator(std::string_view field, Enumeration value, Enumeration last) {
  decode_enumerator(field, static_cast<std::uint32_t>(value), last);
}

}  // namespace gridse
