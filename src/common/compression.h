#pragma once

// One zstd frame per blob. journal/compression.md compares the alternatives.

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace gridse {

// Throws std::runtime_error unless the frame decompresses to `content`.
std::string compress_content(std::string_view content);
// Returns std::nullopt if `frame` is malformed or does not hold `content_size` bytes.
std::optional<std::string> decompress_frame(std::string_view frame, std::size_t content_size);
// For a frame whose digest has been verified. Throws InputError if it is malformed.
std::string decompress_content(std::string_view frame);

}  // namespace gridse
