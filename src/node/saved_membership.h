#pragma once

// A node's copy of the newest MembershipRecord that it has seen, for the time in which etcd has no quorum.

#include <filesystem>

#include "cluster/environment.h"
#include "cluster/membership/membership.h"

namespace gridse::node {

// Returns an empty record if the file in `data_directory` is absent or corrupt.
protocol::MembershipRecord load_saved_membership(const std::filesystem::path& data_directory);

// Replaces that file after each change of the membership of `environment`. A failed write is only logged.
void save_membership_updates(protocol::Environment& environment, const std::filesystem::path& data_directory);

}  // namespace gridse::node
