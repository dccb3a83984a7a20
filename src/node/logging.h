#pragma once

// The log goes to standard error, with UTC times. The environment variable SPDLOG_LEVEL sets the level.

#include <string>

namespace gridse::node {

// Selects lines of text, for a command in a terminal.
void configure_logging();
// Selects one JSON object per line, with the members time, level, node and message.
void configure_json_logging(const std::string& node_name);

}  // namespace gridse::node
