#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace gridse::net {

// Decompresses a series of gzip members, but stops once the result is larger than `max_output_bytes`. Returns
// std::nullopt if `input` is invalid or truncated.
std::optional<std::string> decompress_gzip(std::string input, std::size_t max_output_bytes);

inline bool has_gzip_signature(std::string_view data) { return data.starts_with("\x1f\x8b\x08"); }

}  // namespace gridse::net
