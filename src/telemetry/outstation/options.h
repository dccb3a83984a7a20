#pragma once

#include <set>

#include "net/address.h"
#include "net/tls.h"
#include "telemetry/source.h"
#include "telemetry/time_zone.h"

namespace gridse::telemetry::outstation {

enum class Protocol : std::uint8_t { kIec104, kDnp3 };

// The gateways take the elements of `addresses` and of `master_addresses` in turn.
struct ClientOptions {
  Protocol protocol = Protocol::kIec104;
  std::vector<net::Address> addresses;
  std::optional<net::TlsFiles> tls;
  Milliseconds timeout{5000};
  Milliseconds poll_interval{60'000};
  // How long after a switching the outstation's measurements may still be those from before it.
  Milliseconds settling_time{0};
  // Every gateway then has a connection, so the loss of one delays nothing. It is off because a second master can
  // disconnect the first, or silently take its events. Turn it on if the outstation has an event queue for each
  // gateway (journal/outstations.md).
  bool has_concurrent_masters = false;
  TimeZone time_zone;  // of the time tags

  std::set<std::uint16_t> common_addresses;  // IEC 104: those of the point map
  std::uint16_t outstation_address = 0;      // DNP3
  std::vector<std::uint16_t> master_addresses;
};

}  // namespace gridse::telemetry::outstation
