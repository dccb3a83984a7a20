#pragma once

// The order in which the many clients of a large cluster prefer etcd's members. Their first choices are a minority and
// never the leader, so the quorum that commits a snapshot decodes none of their requests (journal/etcd-load.md).

#include <cstddef>
#include <optional>
#include <vector>

namespace gridse::storage {

// Returns the indices of all members, best first.
std::vector<std::size_t> rank_members(std::size_t member_count, std::size_t client_index,
                                      std::optional<std::size_t> leader_index);

}  // namespace gridse::storage
