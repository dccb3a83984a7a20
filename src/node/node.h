#pragma once

#include <filesystem>
#include <string>

namespace gridse::node {

// `gridse node`: runs one node until a termination signal. An exception from its role ends it and propagates.
void run_node(const std::filesystem::path& config_path, const std::string& name);

}  // namespace gridse::node
