#pragma once

// Reads the bbolt database of a stopped etcd member.

#include <cstdint>
#include <filesystem>
#include <optional>

namespace gridse::storage {

// Returns the index of the last Raft entry whose effect the database holds. etcd skips all entries up to it. Empty if
// the database is absent, has no such index or is malformed, which etcd finds out itself.
std::optional<std::uint64_t> read_applied_index(const std::filesystem::path& etcd_directory);

}  // namespace gridse::storage
