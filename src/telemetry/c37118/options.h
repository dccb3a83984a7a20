#pragma once

#include "net/address.h"
#include "telemetry/c37118/quality.h"
#include "telemetry/source.h"

namespace gridse::telemetry::c37118 {

inline constexpr std::string_view kConfiguration2Counter = "configuration_2_frames";
inline constexpr std::string_view kConfiguration3Counter = "configuration_3_frames";

struct ClientOptions {
  std::uint16_t stream_id = 0;
  std::optional<net::Address> address;  // receives the commands; empty for a device that sends unsolicited
  bool uses_udp = false;                // for `address`
  // The local UDP addresses that the device sends to: none, one for all gateways, or one per gateway.
  std::vector<net::Address> listen_addresses;
  // The IP addresses whose datagrams to listen_addresses are used. Empty for those of the host name in `address`.
  std::vector<std::string> senders;
  // 2 or 3. Without it, CFG-2 is requested, and an unsolicited stream may send either but has no measurements.
  std::optional<int> configuration_type;
  Milliseconds timeout{5000};  // without a decodable data frame, after which the client reconnects
  QualityOptions quality;
};

}  // namespace gridse::telemetry::c37118
