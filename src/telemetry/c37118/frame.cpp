#include "telemetry/c37118/frame.h"

#include <boost/crc.hpp>

#include "telemetry/c37118/bytes.h"

namespace gridse::telemetry::c37118 {
namespace {

constexpr std::uint8_t kSyncByte = 0xAA;
constexpr std::size_t kPrefixSize = 4;  // SYNC and FRAMESIZE
constexpr std::size_t kIdCodeSize = 2;
constexpr std::size_t kChecksumSize = 2;
constexpr std::size_t kEnvelopeSize = 16;
constexpr std::size_t kFrameSizeLimit = 65'535;
constexpr int kChecksumErrorLimit = 256;

std::uint16_t compute_checksum(std::string_view bytes) {
  boost::crc_ccitt_false_t checksum;
  checksum.process_bytes(bytes.data(), bytes.size());
  return checksum.checksum();
}

bool has_valid_checksum(std::string_view frame) {
  const std::size_t checked_size = frame.size() - kChecksumSize;
  return compute_checksum(frame.substr(0, checked_size)) ==
         ByteReader(frame.substr(checked_size)).read_number<std::uint16_t>();
}

struct Prefix {
  FrameType type;
  std::uint8_t version;
  std::size_t frame_size;
};

std::optional<Prefix> decode_prefix(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto sync = reader.read_number<std::uint8_t>();
  const auto kind = reader.read_number<std::uint8_t>();
  const Prefix prefix{static_cast<FrameType>(kind >> 4), static_cast<std::uint8_t>(kind & 0xF),
                      reader.read_number<std::uint16_t>()};
  const bool is_valid = sync == kSyncByte && prefix.type <= FrameType::kConfiguration3 &&
                        (prefix.version == kVersion2005 || prefix.version == kVersion2011) &&
                        prefix.frame_size >= kEnvelopeSize;
  return is_valid ? std::optional(prefix) : std::nullopt;
}

Frame decode_frame(const Prefix& prefix, std::string_view bytes) {
  ByteReader reader(bytes.substr(kPrefixSize));
  Frame frame{prefix.type, prefix.version, reader.read_number<std::uint16_t>(), reader.read_number<std::uint32_t>()};
  const auto fraction = reader.read_number<std::uint32_t>();
  frame.fraction = fraction & kLow24Bits;
  frame.time_quality = fraction >> 24;
  frame.body = reader.read_bytes(prefix.frame_size - kEnvelopeSize);
  return frame;
}

}  // namespace

std::string encode_frame(const Frame& frame) {
  const std::size_t frame_size = kEnvelopeSize + frame.body.size();
  if (frame_size > kFrameSizeLimit) {
    throw InputError("a frame of stream {} has {} bytes; the limit is {}", frame.stream_id, frame_size,
                     kFrameSizeLimit);
  }
  std::string bytes;
  append_number<std::uint8_t>(bytes, kSyncByte);
  append_number<std::uint8_t>(bytes, static_cast<int>(frame.type) << 4 | frame.version);
  append_number<std::uint16_t>(bytes, frame_size);
  append_number<std::uint16_t>(bytes, frame.stream_id);
  append_number<std::uint32_t>(bytes, frame.second);
  append_number<std::uint32_t>(bytes, std::uint32_t{frame.time_quality} << 24 | frame.fraction);
  bytes += frame.body;
  append_number<std::uint16_t>(bytes, compute_checksum(bytes));
  return bytes;
}

std::string encode_command(std::uint16_t stream_id, Command command, std::uint32_t second) {
  Frame frame{FrameType::kCommand, command == Command::kSendConfiguration3 ? kVersion2011 : kVersion2005, stream_id,
              second};
  append_number<std::uint16_t>(frame.body, static_cast<std::uint16_t>(command));
  return encode_frame(frame);
}

void FrameSplitter::append_bytes(std::string_view bytes) {
  buffer_.erase(0, std::exchange(offset_, 0));
  buffer_ += bytes;
}

std::optional<Frame> FrameSplitter::take_frame(bool is_end_of_input) {
  for (; offset_ < buffer_.size(); ++offset_, ++skipped_byte_count_) {
    const std::string_view bytes = std::string_view(buffer_).substr(offset_);
    const std::optional<Prefix> prefix = bytes.size() < kPrefixSize ? std::nullopt : decode_prefix(bytes);
    const bool is_incomplete = bytes.size() < (prefix ? prefix->frame_size : kPrefixSize);
    if (is_incomplete && !is_end_of_input && !contains_data_frame(bytes)) break;
    if (is_incomplete || !prefix) continue;
    if (has_valid_checksum(bytes.substr(0, prefix->frame_size))) {
      if (prefix->type == FrameType::kData) data_header_ = bytes.substr(0, kPrefixSize + kIdCodeSize);
      offset_ += prefix->frame_size;
      checksum_error_count_ = 0;
      return decode_frame(*prefix, bytes);
    }
    if (++checksum_error_count_ >= kChecksumErrorLimit) {
      throw InputError("{} consecutive frames have a wrong checksum", kChecksumErrorLimit);
    }
  }
  return std::nullopt;
}

bool FrameSplitter::contains_data_frame(std::string_view bytes) const {
  const std::size_t offset = data_header_.empty() ? std::string_view::npos : bytes.find(data_header_, 1);
  if (offset == std::string_view::npos) return false;
  // Only the last complete candidate is checked, which bounds the work for each received segment.
  const std::size_t frame_size = decode_prefix(data_header_)->frame_size;
  if (offset + frame_size > bytes.size()) return false;
  return has_valid_checksum(bytes.substr(bytes.rfind(data_header_, bytes.size() - frame_size), frame_size));
}

std::size_t FrameSplitter::take_skipped_byte_count() { return std::exchange(skipped_byte_count_, 0); }

}  // namespace gridse::telemetry::c37118
