#include "net/gzip_decoder.h"

#include <zlib.h>

#include <algorithm>
#include <memory>
#include <new>

namespace gridse::net {
namespace {

constexpr int kGzipWindowBits = MAX_WBITS + 16;
constexpr std::size_t kBlockBytes = 64 << 10;

}  // namespace

std::optional<std::string> decompress_gzip(std::string input, std::size_t max_output_bytes) {
  z_stream stream{};
  if (inflateInit2(&stream, kGzipWindowBits) != Z_OK) {
    throw std::bad_alloc();
  }
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> stream_owner(&stream, inflateEnd);
  std::string output;
  int status = Z_OK;
  // zlib may hold back output when the input is used up, but not after a member's checksum.
  for (std::size_t input_offset = 0; input_offset < input.size() && output.size() <= max_output_bytes;) {
    const std::size_t input_bytes = std::min(input.size() - input_offset, kBlockBytes);
    output.resize(output.size() + kBlockBytes);
    stream.next_in = reinterpret_cast<Bytef*>(&input[input_offset]);
    stream.avail_in = static_cast<uInt>(input_bytes);
    stream.next_out = reinterpret_cast<Bytef*>(&output[output.size() - kBlockBytes]);
    stream.avail_out = kBlockBytes;
    status = inflate(&stream, Z_NO_FLUSH);
    input_offset += input_bytes - stream.avail_in;
    output.erase(output.size() - stream.avail_out);
    if ((status == Z_STREAM_END ? inflateReset(&stream) : status) != Z_OK) {
      return std::nullopt;
    }
  }
  return status == Z_STREAM_END || output.size() > max_output_bytes ? std::optional(std::move(output)) : std::nullopt;
}

}  // namespace gridse::net
