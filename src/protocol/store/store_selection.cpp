#include "protocol/store/store_selection.h"

#include "protocol/placement.h"

namespace gridse::protocol {
namespace {

std::size_t count_machines_of(const std::vector<std::string>& names, const std::vector<NodeDescription>& stores) {
  std::set<std::string> machines;
  for (const std::string& name : names) {
    machines.insert(std::ranges::find(stores, name, &NodeDescription::name)->machine);
  }
  return machines.size();
}

}  // namespace

std::vector<std::string> select_writable_stores(const std::vector<NodeDescription>& stores,
                                                const std::set<std::string>& unwritable_stores, std::int64_t key) {
  std::vector<std::string> usual = select_nodes(stores, key, kCopyCount);
  const auto first_unwritable = std::ranges::find_first_of(usual, unwritable_stores);
  if (first_unwritable == usual.end()) {
    return usual;
  }
  // Selects among the writable stores and `tolerated_store`.
  const auto select_others = [&](const std::string& tolerated_store) {
    std::vector<NodeDescription> candidates = stores;
    std::erase_if(candidates, [&](const NodeDescription& store) {
      return store.name != tolerated_store && unwritable_stores.contains(store.name);
    });
    std::vector<std::string> names = select_nodes(candidates, key, kCopyCount);
    return names.size() == usual.size() && count_machines_of(names, stores) >= count_machines_of(usual, stores)
               ? std::optional(std::move(names))
               : std::nullopt;
  };
  if (std::optional<std::vector<std::string>> others = select_others("")) {
    return *std::move(others);
  }
  // In a cluster that has too few others, the unwritable store receives its copy by repair.
  return lacks_majority(usual, unwritable_stores) ? select_others(*first_unwritable).value_or(usual) : usual;
}

}  // namespace gridse::protocol
