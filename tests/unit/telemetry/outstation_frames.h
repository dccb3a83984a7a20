#pragma once

// What an outstation sends, from hexadecimal text.

#include <fmt/format.h>

#include "telemetry/byte_order.h"
#include "telemetry/dnp3/link.h"
#include "unit/telemetry/sample_stream.h"

namespace gridse::telemetry {

using c37118::decode_hex;

inline const std::string kStartConfirmation = decode_hex("6804 0b000000");
inline const std::string kTestActivation = decode_hex("6804 43000000");
inline const std::string kTestConfirmation = decode_hex("6804 83000000");
inline const std::string kInterrogationEnd = decode_hex("64 01 0a00 2f00 000000 14");

inline std::string make_information_frame(int sequence, const std::string& asdu) {
  return encode_little_endian(std::uint8_t{0x68}, static_cast<std::uint8_t>(4 + asdu.size()),
                              static_cast<std::uint16_t>(2 * sequence), std::uint16_t{0}) +
         asdu;
}

inline constexpr dnp3::LinkAddresses kLinkAddresses{.outstation = 10, .master = 1};

// Splits the fragment into segments of `segment_size` bytes.
inline std::string make_dnp3_frames(std::string_view fragment, std::size_t segment_size = 249) {
  std::string frames;
  for (std::size_t offset = 0; offset < fragment.size(); offset += segment_size) {
    const std::uint8_t header =
        (offset == 0 ? 0x40 : 0) | (offset + segment_size >= fragment.size() ? 0x80 : 0) | (offset / segment_size % 64);
    frames += dnp3::encode_link_frame(0x44, kLinkAddresses.master, kLinkAddresses.outstation,
                                      encode_little_endian(header).append(fragment.substr(offset, segment_size)));
  }
  return frames;
}

}  // namespace gridse::telemetry
