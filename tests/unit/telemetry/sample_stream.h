#pragma once

// C37.118 frames for tests.

#include <boost/algorithm/hex.hpp>

#include "telemetry/c37118/data.h"

namespace gridse::telemetry::c37118 {

inline constexpr std::uint16_t kStreamId = 60;
inline constexpr std::uint32_t kSecond = 1'800'000'000;

inline std::string decode_hex(std::string text) {
  std::erase(text, ' ');
  return boost::algorithm::unhex(text);
}

inline Frame make_frame(FrameType type, std::string body, std::uint32_t fraction = 0) {
  return {type, kVersion2011, kStreamId, kSecond, fraction, 0, std::move(body)};
}

// PMUs 1 and 2, each with a phasor, an analog and a digital word.
inline Configuration make_configuration() {
  PmuConfiguration pmu{"Almora", 1,       kFloatPolarFormat,
                       {{"V1"}}, {{"P"}}, std::vector<DigitalChannel>(kBitsPerDigitalWord)};
  pmu.digitals[1].name = "Breaker";
  Configuration configuration{.pmus = {pmu, pmu}, .data_rate = 50};
  configuration.pmus[1].id = 2;
  return configuration;
}

inline std::string make_data_body(std::uint16_t first_status = 0, std::uint16_t first_word = 0) {
  return encode_data(
      {{first_status, {Phasor{100, 0.5}}, 50, 0, {7}, {first_word}}, {0, {Phasor{200, -0.5}}, 50, 0, {8}, {0}}});
}

// The part of a CFG-3 after CONT_IDX: a 60 Hz PMU with an integer current phasor and an integer analog.
inline std::string make_configuration_3_body() {
  return decode_hex("000f4240 0001 02 5331 0007" + std::string(32, '0') + "0000 0001 0001 0000 02 4941 01 50" +
                    "0000 0c 00 3f000000 00000000 40000000 3f800000" + std::string(42, '0') + "0000 0003 001e");
}

}  // namespace gridse::telemetry::c37118
