#include "wire/frame_batch.h"

#include "common/input_error.h"
#include "common/parse_number.h"

namespace gridse::api {

void append_batched_frame(std::string& batch, const BatchedFrame& frame) {
  batch += fmt::format("{} {}\n", frame.has_failed ? "-" : std::to_string(frame.body.size()), frame.stream);
  batch += frame.body;
}

std::vector<BatchedFrame> split_frame_batch(std::string_view batch) {
  std::vector<BatchedFrame> frames;
  while (frames.empty() || !batch.empty()) {
    if (frames.size() == kMaxFramesPerBatch) {
      throw InputError("the request has more than {} frames", kMaxFramesPerBatch);
    }
    const std::string_view line = batch.substr(0, batch.find('\n'));
    const std::size_t separator = line.find(' ');
    const bool has_failed = line.starts_with("- ");
    const std::optional<std::size_t> size = has_failed ? 0 : parse_number<std::size_t>(line.substr(0, separator));
    if (!size || separator == std::string_view::npos || line.size() == batch.size()) {
      throw InputError("frame {}: expected a line with its size and its stream", frames.size());
    }
    batch.remove_prefix(line.size() + 1);
    if (*size > batch.size()) {
      throw InputError("frame {}: expected {} bytes, got {}", frames.size(), *size, batch.size());
    }
    frames.push_back({line.substr(separator + 1), batch.substr(0, *size), has_failed});
    batch.remove_prefix(*size);
  }
  return frames;
}

}  // namespace gridse::api
