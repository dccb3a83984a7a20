#pragma once

namespace gridse::node {

// Sends the log to standard error, with UTC times. The environment variable SPDLOG_LEVEL sets the level.
void configure_logging();

}  // namespace gridse::node
