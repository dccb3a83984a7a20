#pragma once

#include <memory>
#include <string>
#include <utility>

namespace gridse::net {

// An immutable buffer that any number of connections can send without copying it.
using SharedBytes = std::shared_ptr<const std::string>;

inline SharedBytes share_bytes(std::string bytes) { return std::make_shared<const std::string>(std::move(bytes)); }

}  // namespace gridse::net
