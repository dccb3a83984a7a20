#pragma once

// Reduces a serialized Protobuf message to one element of a repeated field, without parsing the others.

#include <string>
#include <string_view>

#include "cluster/schema/store.pb.h"

namespace gridse::protocol {

// Returns `message` without the elements that `filter` excludes. Throws InputError if `message` is malformed.
std::string apply_element_filter(const ElementFilter& filter, std::string_view message);

}  // namespace gridse::protocol
