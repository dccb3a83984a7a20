#pragma once

// One zstd frame per blob. journal/compression.md compares the alternatives.

#include <string>
#include <string_view>

namespace gridse {

// Throws std::runtime_error unless the frame decompresses to `content`.
std::string compress_content(std::string_view content);

// For a frame whose digest has been verified. Throws InputError if it is malformed.
std::string decompress_content(std::string_view frame);

}  // namespace gridse
