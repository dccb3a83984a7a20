#pragma once

#include "net/event_loop.h"
#include "telemetry/mqtt/options.h"

namespace gridse::telemetry::mqtt {

// `status` must outlive the source, and `loop` must not run after the source is destroyed.
std::unique_ptr<Source> make_source(net::EventLoop& loop, const ClientOptions& options, SourceStatus& status,
                                    MessageHandler on_message, ProgressHandler on_progress);

}  // namespace gridse::telemetry::mqtt
