#pragma once

#include <cstdint>

namespace gridse::alarms {

// The feeders around an element whose readings its exposure covers, in ascending order.
enum class InputScope : std::uint8_t { kAdjacentFeeders, kArea, kAdjacentAreas };

}  // namespace gridse::alarms
