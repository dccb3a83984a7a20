#pragma once

#include <filesystem>

#include "cluster/schema/consensus.pb.h"

namespace gridse::storage {

// Reads the data directory of a stopped etcd member. The condition is EMPTY, READABLE or CORRUPT.
protocol::LogSummary read_log_summary(const std::filesystem::path& etcd_directory);

}  // namespace gridse::storage
