#include "net/gzip_decoder.h"

#include <new>

namespace gridse::net {
namespace {

constexpr int kGzipWindowBits = MAX_WBITS + 16;
constexpr uInt kOutputBlockBytes = 64 << 10;

}  // namespace

GzipDecoder::GzipDecoder() {
  if (inflateInit2(&stream_, kGzipWindowBits) != Z_OK) {
    throw std::bad_alloc();
  }
}

GzipDecoder::~GzipDecoder() { inflateEnd(&stream_); }

bool GzipDecoder::decode_input(std::string input, std::size_t max_output_bytes, std::string& output) {
  stream_.next_in = reinterpret_cast<Bytef*>(input.data());
  stream_.avail_in = static_cast<uInt>(input.size());
  // zlib may hold back output when the input is used up, but not after a member's checksum.
  while (stream_.avail_in > 0 && output.size() <= max_output_bytes) {
    const std::size_t offset = output.size();
    output.resize(offset + kOutputBlockBytes);
    stream_.next_out = reinterpret_cast<Bytef*>(&output[offset]);
    stream_.avail_out = kOutputBlockBytes;
    const int status = inflate(&stream_, Z_NO_FLUSH);
    output.erase(output.size() - stream_.avail_out);
    is_complete_ = status == Z_STREAM_END;
    if ((is_complete_ ? inflateReset(&stream_) : status) != Z_OK) {
      return false;
    }
  }
  return true;
}

}  // namespace gridse::net
