#pragma once

// Clients and coordinators record their topology requests under disjoint sets of request IDs.

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace gridse::protocol {

// The maximum size of a client's request_id in bytes.
inline constexpr std::size_t kRequestIdSizeLimit = 256;

// Pads the ASCII `name` with spaces beyond kRequestIdSizeLimit, because a client may use every shorter string.
inline std::string make_reserved_request_id(std::string_view name) {
  return fmt::format("{:<{}}", name, kRequestIdSizeLimit + 1);
}

}  // namespace gridse::protocol
