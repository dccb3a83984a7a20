#pragma once

// The connection of a Master, over TCP or TLS.

#include "net/event_loop.h"
#include "telemetry/outstation/master.h"

namespace gridse::telemetry::outstation {

struct ClientHandlers {
  MasterHandlers master;
  std::function<void()> on_link_change;  // the status has begun to connect, has connected or is disconnected
  std::function<std::int64_t()> get_time_ms;
};

// Among the gateways that connect to the sources.
struct GatewayPosition {
  std::size_t index = 0;
  std::size_t count = 1;
};

// It connects once its link is permitted. `status` must outlive it. Throws InputError if a TLS file is invalid.
std::unique_ptr<Source> make_source(net::EventLoop& loop, const ClientOptions& options, GatewayPosition gateway,
                                    MasterTiming timing, SourceStatus& status, ClientHandlers handlers);

}  // namespace gridse::telemetry::outstation
