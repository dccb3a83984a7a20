#pragma once

#include <filesystem>
#include <string>

namespace gridse::node {

// Returns the contents of a network file. Throws InputError if the network is invalid.
std::string read_valid_network(const std::filesystem::path& path);

// Ignores differences in formatting.
bool is_same_network(const std::string& first_json, const std::string& second_json);

}  // namespace gridse::node
