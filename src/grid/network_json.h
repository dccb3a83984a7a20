#pragma once

// Reads and writes a network as a PGM input dataset (docs/file-formats.md).

#include <filesystem>

#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::grid {

// Both return a validated network, or throw an InputError that lists the violations.
Network parse_network(std::string_view json);
Network load_network(const std::filesystem::path& path);

// Collects the violations instead; the result is usable only if there are none. Still throws InputError if `json` is
// not an input dataset at all.
Network parse_network(std::string_view json, ViolationList& violations);

// Parsing the result restores every bit of `network`, except that its sensors are then grouped by component.
std::string format_network(const Network& network);

}  // namespace gridse::grid
