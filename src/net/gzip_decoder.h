#pragma once

#include <zlib.h>

#include <cstddef>
#include <string>
#include <string_view>

namespace gridse::net {

// Incrementally decompresses a series of gzip members.
class GzipDecoder {
 public:
  GzipDecoder();
  ~GzipDecoder();
  GzipDecoder(const GzipDecoder&) = delete;
  GzipDecoder& operator=(const GzipDecoder&) = delete;

  // Appends the decompressed `input` to `output`, and discards the rest of `input` once `output` is larger than
  // `max_output_bytes`. Returns false if `input` is invalid.
  [[nodiscard]] bool decode_input(std::string input, std::size_t max_output_bytes, std::string& output);
  // Returns whether the input so far ends with a member's checksum.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  z_stream stream_{};
  bool is_complete_ = false;
};

inline bool has_gzip_signature(std::string_view data) { return data.starts_with("\x1f\x8b\x08"); }

}  // namespace gridse::net
