#pragma once

#include "net/event_loop.h"
#include "telemetry/c37118/options.h"

namespace gridse::telemetry::c37118 {

// `gateway_index` selects one of options.listen_addresses. `status` must outlive the source.
std::unique_ptr<Source> make_source(net::EventLoop& loop, const ClientOptions& options, std::size_t gateway_index,
                                    Milliseconds period, SourceStatus& status, MessageHandler on_message);

}  // namespace gridse::telemetry::c37118
