#pragma once

#include <string>
#include <string_view>

namespace gridse {

// The 32 raw bytes of a SHA-256 hash, in the type that Protobuf uses for `bytes` fields.
using Digest = std::string;

Digest compute_digest(std::string_view bytes);

// Returns two lowercase hexadecimal digits per byte.
std::string encode_hex(std::string_view bytes);

}  // namespace gridse
