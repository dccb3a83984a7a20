#pragma once

// Which stores can take a write. select_stores (placement.h) avoids the others.

#include <set>

#include "blob_store/blob_client.h"
#include "cluster/placement/placement.h"

namespace gridse::protocol {

inline bool is_writable(const StoreStatus& status) {
  return status.write_error().empty() && (status.capacity_bytes() == 0 || status.available_bytes() > 0);
}

// Whether fewer than a majority of `stores` are outside `unwritable_stores`.
bool lacks_majority(const auto& stores, const std::set<std::string>& unwritable_stores) {
  const auto is_usable = [&](const std::string& store) { return !unwritable_stores.contains(store); };
  return std::cmp_less(std::ranges::count_if(stores, is_usable), get_majority_count(stores.size()));
}

}  // namespace gridse::protocol
