#pragma once

// The application service data units of IEC 60870-5-104 that a reading master needs.

#include "telemetry/outstation/session.h"

namespace gridse::telemetry::iec104 {

inline constexpr std::uint8_t kEndOfInitializationType = 70;
inline constexpr std::uint8_t kInterrogationType = 100;
inline constexpr std::uint16_t kGlobalAddress = 0xFFFF;
inline constexpr std::uint32_t kMaxObjectAddress = 0xFF'FFFF;

// Causes of transmission.
inline constexpr std::uint8_t kActivation = 6;
inline constexpr std::uint8_t kActivationTermination = 10;
inline constexpr std::uint8_t kInterrogated = 20;
inline constexpr std::uint8_t kFirstRefusal = 44;  // an unknown type, cause, common address or object address

struct Asdu {
  std::uint8_t type = 0;
  std::uint8_t object_count = 0;
  bool is_sequence = false;  // only the first object has an address
  std::uint8_t cause = 0;
  bool is_negative = false;
  bool is_test = false;
  std::uint16_t common_address = 0;
  std::string_view objects;
};

// Both throw InputError.
Asdu decode_asdu(std::string_view bytes);
// Returns nothing unless the type has single or double points, step positions or measured values.
std::optional<std::vector<outstation::Value>> decode_values(const Asdu& asdu);

// Returns a station interrogation, which is the only ASDU that can be encoded.
std::string encode_interrogation(std::uint16_t common_address);

}  // namespace gridse::telemetry::iec104
