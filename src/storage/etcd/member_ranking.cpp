#include "storage/etcd/member_ranking.h"

#include <algorithm>
#include <numeric>

namespace gridse::storage {

std::vector<std::size_t> rank_members(std::size_t member_count, std::size_t client_index,
                                      std::optional<std::size_t> leader_index) {
  std::vector<std::size_t> indices(member_count);
  std::iota(indices.begin(), indices.end(), 0);
  const std::size_t minority_size = std::max<std::size_t>((member_count - 1) / 2, 1);
  if (minority_size > 1) {
    // The substitute of a first choice is a member that has no other clients.
    std::swap(indices[0], indices[client_index % minority_size]);
    std::swap(indices[1], indices[minority_size]);
  }
  std::ranges::stable_partition(indices, [leader_index](std::size_t index) { return index != leader_index; });
  return indices;
}

}  // namespace gridse::storage
