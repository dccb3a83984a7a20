#pragma once

#include <filesystem>

#include "protocol/store/consensus.pb.h"

namespace gridse::storage {

// Returns the position of the last Raft entry in the data directory of a stopped etcd 3.4 member, or the condition
// EMPTY or CORRUPT. As in etcd, a torn final record is not corruption.
protocol::LogSummary read_log_summary(const std::filesystem::path& etcd_directory);

}  // namespace gridse::storage
