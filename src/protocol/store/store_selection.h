#pragma once

// Chooses the stores of a new blob while some cannot take a write.

#include <set>

#include "protocol/cluster.h"
#include "protocol/store/blob_client.h"

namespace gridse::protocol {

inline bool is_writable(const StoreStatus& status) {
  return status.write_error().empty() && (status.capacity_bytes() == 0 || status.available_bytes() > 0);
}

// Whether fewer than a majority of `stores` are outside `unwritable_stores`.
bool lacks_majority(const auto& stores, const std::set<std::string>& unwritable_stores) {
  const auto is_usable = [&](const std::string& store) { return !unwritable_stores.contains(store); };
  return std::cmp_less(std::ranges::count_if(stores, is_usable), get_majority_count(stores.size()));
}

// Returns the usual stores of `key`, unless others on as many machines are all writable and they are not, or have a
// writable majority and they do not.
std::vector<std::string> select_writable_stores(const std::vector<NodeDescription>& stores,
                                                const std::set<std::string>& unwritable_stores, std::int64_t key);

}  // namespace gridse::protocol
