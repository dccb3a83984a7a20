#pragma once

#include <cstdint>
#include <optional>
#include <set>

namespace gridse::alarms {

// The feeders around an element whose readings its exposure covers, in ascending order.
enum class InputScope : std::uint8_t { kAdjacentFeeders, kArea, kAdjacentAreas };

// The IDs of the feeders whose elements get exposures, or std::nullopt for all.
using ExposedFeeders = std::optional<std::set<std::int32_t>>;

}  // namespace gridse::alarms
