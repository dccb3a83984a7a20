#pragma once

#include <filesystem>
#include <string>

namespace gridse::node {

// Returns the contents of a network file, after enable_three_phase if `is_three_phase`. Throws InputError if the
// network is invalid.
std::string read_valid_network(const std::filesystem::path& path, bool is_three_phase = false);

// Returns the network with gridse.three_phase set. Throws InputError if it is invalid.
std::string enable_three_phase(const std::string& network_json);

// Ignores differences in formatting.
bool is_same_network(const std::string& first_json, const std::string& second_json);

}  // namespace gridse::node
