#pragma once

// Reads and writes a network as a PGM input dataset (docs/file-formats.md).

#include <filesystem>

#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::grid {

// Both return a validated network, or throw an InputError that lists up to `violation_limit` violations.
Network parse_network(std::string_view json, std::size_t violation_limit = ViolationList::kDefaultLimit,
                      unsigned thread_count = 1);
Network load_network(const std::filesystem::path& path, std::size_t violation_limit = ViolationList::kDefaultLimit,
                     unsigned thread_count = 1);

// Parsing the result restores every bit of `network`, except that its sensors are then grouped by component.
std::string format_network(const Network& network);

// The same for the `data` object of a part of a network, without sensors. References to nodes are not validated.
std::string format_equipment(const Network& network);
Network parse_equipment(std::string_view json);

}  // namespace gridse::grid
