#pragma once

namespace gridse::protocol {

// Of the etcd keys that gateway/frozen_verdicts.proto lists.
inline constexpr const char* kFrozenKeyPrefix = "gridse/frozen/";

}  // namespace gridse::protocol
