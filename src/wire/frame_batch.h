#pragma once

// The body of a request with the frames of several streams. Each frame follows a line "SIZE STREAM\n", where SIZE is
// its decimal number of bytes. The line "- STREAM\n" declares that the stream has failed and sends no frame.

#include <string>
#include <string_view>
#include <vector>

namespace gridse::api {

inline constexpr std::size_t kMaxFramesPerBatch = 1024;

struct BatchedFrame {
  std::string_view stream;
  std::string_view body;
  bool has_failed = false;
};

void append_batched_frame(std::string& batch, const BatchedFrame& frame);

// Throws InputError if `batch` is empty or malformed, or has more than kMaxFramesPerBatch frames.
std::vector<BatchedFrame> split_frame_batch(std::string_view batch);

}  // namespace gridse::api
