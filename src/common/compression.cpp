#include "common/compression.h"

#include <fmt/format.h>
#include <zstd.h>

#include <memory>
#include <stdexcept>

#include "common/input_error.h"

namespace gridse {
namespace {

constexpr int kCompressionLevel = 1;

}  // namespace

std::string compress_content(std::string_view content) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const std::size_t size =
      ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), content.data(), content.size(), kCompressionLevel);
  frame.resize(ZSTD_isError(size) != 0 ? 0 : size);
  // All stores compress the same bytes, so a codec bug would destroy every copy.
  if (decompress_frame(frame, content.size()) != content) {
    throw std::runtime_error(fmt::format("zstd failed to compress a blob of {} bytes", content.size()));
  }
  frame.shrink_to_fit();
  return frame;
}

std::optional<std::string> decompress_frame(std::string_view frame, std::size_t content_size) {
  if (content_size >= ZSTD_CONTENTSIZE_ERROR || ZSTD_getFrameContentSize(frame.data(), frame.size()) != content_size) {
    return std::nullopt;
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  std::string content(content_size, '\0');
  if (ZSTD_decompressDCtx(context.get(), content.data(), content.size(), frame.data(), frame.size()) != content_size) {
    return std::nullopt;
  }
  return content;
}

std::string decompress_content(std::string_view frame) {
  std::optional<std::string> content = decompress_frame(frame, ZSTD_getFrameContentSize(frame.data(), frame.size()));
  if (!content) {
    throw InputError("a zstd frame of {} bytes is malformed", frame.size());
  }
  return *std::move(content);
}

}  // namespace gridse
