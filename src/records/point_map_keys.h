#pragma once

namespace gridse::protocol {

// Followed by the hexadecimal digest of a gateway's own point map. The value is the decimal version of the model that
// its IDs refer to, and never changes.
inline constexpr const char* kPointMapKeyPrefix = "gridse/point-map/";

}  // namespace gridse::protocol
