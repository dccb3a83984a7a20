#pragma once

// Changes the write-ahead log of a stopped etcd member. Each change is atomic and durable. Functions throw
// std::runtime_error.

#include <cstdint>
#include <filesystem>
#include <functional>

#include "cluster/schema/consensus.pb.h"
#include "storage/etcd/wal.pb.h"

namespace gridse::storage {

// Afterwards the member ignores leaders and candidates of terms below `minimum_term`.
void raise_log_term(const std::filesystem::path& etcd_directory, const protocol::LogSummary& log,
                    std::uint64_t minimum_term);

// Creates a log without entries where there is none. etcd then learns its peers from the leader.
void create_empty_log(const std::filesystem::path& etcd_directory, const protocol::LogHistory& history,
                      std::uint64_t member_id, std::uint64_t term);

// Rewrites every file with the cluster ID of `history`.
void change_log_history(const std::filesystem::path& etcd_directory, const protocol::LogHistory& history,
                        std::uint64_t member_id);
void rewrite_log(const std::filesystem::path& etcd_directory,
                 const std::function<std::string(const wal::Record&)>& get_new_data);
// Call before reading a log that a crash may have left.
void undo_interrupted_history_change(const std::filesystem::path& etcd_directory);

}  // namespace gridse::storage
