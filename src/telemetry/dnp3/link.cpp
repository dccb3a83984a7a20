#include "telemetry/dnp3/link.h"

#include <boost/crc.hpp>

#include "telemetry/byte_order.h"

namespace gridse::telemetry::dnp3 {
namespace {

constexpr std::uint16_t kStartWord = 0x6405;
constexpr std::size_t kHeaderSize = 8;
constexpr std::size_t kCountedHeaderSize = 5;  // the part that the length includes
constexpr std::size_t kBlockSize = 16;
constexpr std::size_t kChecksumSize = 2;
constexpr std::size_t kFragmentSizeLimit = 65'536;

// The link's control byte.
constexpr std::uint8_t kFromMaster = 0x80;
constexpr std::uint8_t kPrimary = 0x40;
constexpr std::uint8_t kFrameCountBit = 0x20;
constexpr std::uint8_t kFunctionMask = 0x0F;
constexpr std::uint8_t kResetLinkStates = 0;
constexpr std::uint8_t kTestLinkStates = 2;
constexpr std::uint8_t kConfirmedData = 3;
constexpr std::uint8_t kUnconfirmedData = 4;
constexpr std::uint8_t kRequestLinkStatus = 9;
constexpr std::uint8_t kAcknowledgement = 0;
constexpr std::uint8_t kLinkStatus = 11;

// The transport header.
constexpr std::uint8_t kFinalSegment = 0x80;
constexpr std::uint8_t kFirstSegment = 0x40;
constexpr std::uint8_t kSegmentSequenceMask = 0x3F;

std::uint16_t compute_checksum(std::string_view block) {
  boost::crc_optimal<16, 0x3D65, 0, 0xFFFF, true, true> checksum;
  checksum.process_bytes(block.data(), block.size());
  return checksum.checksum();
}

std::string_view read_block(LittleEndianReader& reader, std::size_t size) {
  const std::string_view block = reader.read_bytes(size);
  if (reader.read_number<std::uint16_t>() != compute_checksum(block)) throw InputError("a frame's checksum is wrong");
  return block;
}

}  // namespace

std::string encode_link_frame(std::uint8_t control, std::uint16_t destination, std::uint16_t source,
                              std::string_view data) {
  std::string frame;
  const auto append_block = [&frame](std::string_view block) {
    frame.append(block).append(encode_little_endian(compute_checksum(block)));
  };
  const auto length = static_cast<std::uint8_t>(kCountedHeaderSize + data.size());
  append_block(encode_little_endian(kStartWord, length, control, destination, source));
  for (std::size_t offset = 0; offset < data.size(); offset += kBlockSize)
    append_block(data.substr(offset, kBlockSize));
  return frame;
}

void Link::handle_bytes(std::string_view bytes) {
  input_ += bytes;
  std::size_t offset = 0;
  while (const std::size_t size = read_frame(std::string_view(input_).substr(offset))) offset += size;
  input_.erase(0, offset);
}

std::size_t Link::read_frame(std::string_view bytes) {
  if (bytes.size() < kHeaderSize + kChecksumSize) return 0;
  if (const auto start = LittleEndianReader(bytes).read_number<std::uint16_t>(); start != kStartWord) {
    throw InputError("a frame starts with {:#06x}, expected {:#06x} of DNP3", start, kStartWord);
  }
  LittleEndianReader reader(bytes);
  LittleEndianReader header(read_block(reader, kHeaderSize).substr(sizeof(kStartWord)));
  const auto length = header.read_number<std::uint8_t>();
  const auto control = header.read_number<std::uint8_t>();
  const auto destination = header.read_number<std::uint16_t>();
  const auto source = header.read_number<std::uint16_t>();
  if (length < kCountedHeaderSize) throw InputError("a frame has the length {}, expected at least 5", length);
  const std::size_t data_size = length - kCountedHeaderSize;
  if (reader.get_remainder().size() < data_size + (data_size + kBlockSize - 1) / kBlockSize * kChecksumSize) return 0;
  std::string data;
  while (data.size() < data_size) data += read_block(reader, std::min(kBlockSize, data_size - data.size()));
  // A terminal server also forwards the frames of the other stations on its line.
  if (destination == addresses_.master && source == addresses_.outstation && (control & kFromMaster) == 0) {
    handle_frame(control, data);
  }
  return bytes.size() - reader.get_remainder().size();
}

void Link::handle_frame(std::uint8_t control, std::string_view data) {
  if ((control & kPrimary) == 0) return;
  const bool frame_count_bit = (control & kFrameCountBit) != 0;
  switch (const int function = control & kFunctionMask) {
    case kResetLinkStates:
      last_frame_count_bit_ = false;
      send_frame(kAcknowledgement);
      break;
    case kTestLinkStates:
    case kConfirmedData:
      send_frame(kAcknowledgement);
      // Otherwise it is a repetition.
      if (std::exchange(last_frame_count_bit_, frame_count_bit) != frame_count_bit && function == kConfirmedData) {
        handle_segment(data);
      }
      break;
    case kUnconfirmedData:
      handle_segment(data);
      break;
    case kRequestLinkStatus:
      send_frame(kLinkStatus);
      break;
    default:
      throw InputError("a frame has the unknown link function {}", function);
  }
}

void Link::handle_segment(std::string_view segment) {
  LittleEndianReader reader(segment);
  const auto header = reader.read_number<std::uint8_t>();
  const std::uint8_t sequence = header & kSegmentSequenceMask;
  if ((header & kFirstSegment) != 0) {
    fragment_.clear();
  } else if (sequence != expected_sequence_) {
    throw InputError("transport segment {} does not continue a fragment", sequence);
  }
  fragment_ += reader.get_remainder();
  if (fragment_.size() > kFragmentSizeLimit) throw InputError("a fragment exceeds {} bytes", kFragmentSizeLimit);
  expected_sequence_ = (sequence + 1) & kSegmentSequenceMask;
  if ((header & kFinalSegment) == 0) return;
  expected_sequence_.reset();
  handlers_.on_fragment(fragment_);
}

void Link::send_fragment(std::string_view fragment) {
  const std::uint8_t header = kFinalSegment | kFirstSegment | (send_sequence_++ & kSegmentSequenceMask);
  send_frame(kPrimary | kUnconfirmedData, encode_little_endian(header).append(fragment));
}

void Link::send_frame(std::uint8_t control, std::string_view data) const {
  handlers_.send_bytes(encode_link_frame(kFromMaster | control, addresses_.outstation, addresses_.master, data));
}

}  // namespace gridse::telemetry::dnp3
