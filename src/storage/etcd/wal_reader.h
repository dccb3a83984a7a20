#pragma once

#include <cstdint>
#include <filesystem>

#include "cluster/schema/consensus.pb.h"

namespace gridse::storage {

// Reads the data directory of a stopped etcd member. The condition is EMPTY, READABLE or CORRUPT. The entries up to
// `applied_index` count as committed, because etcd stores its commit index only with the next entry.
protocol::LogSummary read_log_summary(const std::filesystem::path& etcd_directory, std::uint64_t applied_index = 0);

// Returns the first entry of `minimum_term` or later, or no position. The member runs, and has applied such an entry.
protocol::ResumePositions read_resume_position(const std::filesystem::path& etcd_directory, std::uint64_t minimum_term);

}  // namespace gridse::storage
