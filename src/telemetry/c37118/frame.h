#pragma once

// The envelope of every IEEE C37.118.2 frame, with field sizes in bytes:
//
//   SYNC 2, FRAMESIZE 2, IDCODE 2, SOC 4, FRACSEC 4, body, CHK 2

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace gridse::telemetry::c37118 {

enum class FrameType : std::uint8_t { kData, kHeader, kConfiguration1, kConfiguration2, kCommand, kConfiguration3 };
enum class Command : std::uint16_t { kStop = 1, kStart = 2, kSendConfiguration2 = 5, kSendConfiguration3 = 6 };

inline constexpr std::uint8_t kVersion2005 = 1;
inline constexpr std::uint8_t kVersion2011 = 2;
inline constexpr std::uint32_t kLow24Bits = 0xFFFFFF;

struct Frame {
  FrameType type = FrameType::kData;
  std::uint8_t version = kVersion2005;
  std::uint16_t stream_id = 0;
  std::uint32_t second = 0;       // Unix time
  std::uint32_t fraction = 0;     // in units of 1 / TIME_BASE seconds
  std::uint8_t time_quality = 0;  // the top byte of FRACSEC
  std::string body;

  bool operator==(const Frame&) const = default;
};

// Throws InputError if the frame would exceed 65,535 bytes.
std::string encode_frame(const Frame& frame);
std::string encode_command(std::uint16_t stream_id, Command command, std::uint32_t second);

// Finds the frames in a byte stream. After an invalid header or checksum it resumes at the next byte. It awaits the
// rest of a frame only until a valid data frame follows, because FRAMESIZE may be corrupt.
class FrameSplitter {
 public:
  void append_bytes(std::string_view bytes);
  // Returns the next frame. With `is_end_of_input`, an incomplete frame is skipped instead of awaited. Throws
  // InputError after 256 consecutive checksum errors, which bounds the time spent on input in another format.
  std::optional<Frame> take_frame(bool is_end_of_input);
  // Returns the number of bytes skipped since the previous call.
  std::size_t take_skipped_byte_count();

 private:
  [[nodiscard]] bool contains_data_frame(std::string_view bytes) const;

  std::string buffer_;
  std::string data_header_;  // SYNC, FRAMESIZE and IDCODE of the last data frame
  std::size_t offset_ = 0;
  std::size_t skipped_byte_count_ = 0;
  int checksum_error_count_ = 0;
};

}  // namespace gridse::telemetry::c37118
