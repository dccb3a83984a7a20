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
  if (frame.empty() || decompress_content(frame) != content) {
    throw std::runtime_error(fmt::format("zstd failed to compress a blob of {} bytes", content.size()));
  }
  frame.shrink_to_fit();
  return frame;
}

std::string decompress_content(std::string_view frame) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const std::size_t content_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::string content(content_size < ZSTD_CONTENTSIZE_ERROR ? content_size : 0, '\0');
  if (content.size() != content_size ||
      ZSTD_decompressDCtx(context.get(), content.data(), content.size(), frame.data(), frame.size()) != content_size) {
    throw InputError("a zstd frame of {} bytes is malformed", frame.size());
  }
  return content;
}

}  // namespace gridse
