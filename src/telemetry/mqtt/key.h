#pragma once

// The key of a value in a JSON payload. Dots join the names of nested members. An array's element has its index, or a
// selector with the value of one of its members: metrics.0.value or metrics[name=p].value.

#include <map>
#include <string>
#include <string_view>

namespace gridse::telemetry::mqtt {

// By the key of an array: the member that selects its elements.
using ArraySelectors = std::map<std::string, std::string, std::less<>>;

// Returns the key of the object or array that directly contains the value at `key`, which is not empty.
std::string_view get_container_key(std::string_view key);
std::string join_key(std::string_view container_key, std::string_view name);

// Adds the selectors in `key`. Throws InputError if one of their arrays has another selector.
void add_array_selectors(std::string_view key, ArraySelectors& selectors);

}  // namespace gridse::telemetry::mqtt
