#pragma once

// The shape of the reduction tree above the areas. Areas are numbered by recursive bisection, so halving their range is
// a nested dissection.

#include <vector>

#include "grid/types.h"

namespace gridse::estimation {

// A range with more areas has four children, and beyond the second limit two. A node's cost is cubic in its children's
// borders, but each level sends its factor and its correction once more (journal/tree-coordination.md).
inline constexpr Index kAreaFanInLimit = 8;
inline constexpr Index kQuarteredAreaLimit = 64;

// One area, or a region of consecutive areas.
struct AreaRange {
  Index first = 0;
  Index count = 1;

  auto operator<=>(const AreaRange&) const = default;
  [[nodiscard]] bool contains(Index area) const { return first <= area && area < first + count; }

  [[nodiscard]] AreaRange get_first_half() const { return {first, count / 2}; }
  [[nodiscard]] AreaRange get_second_half() const { return {first + (count / 2), count - (count / 2)}; }
  // Empty for one area.
  [[nodiscard]] std::vector<AreaRange> list_children() const {
    if (count > kQuarteredAreaLimit) return {get_first_half(), get_second_half()};
    if (count > kAreaFanInLimit) {
      return {get_first_half().get_first_half(), get_first_half().get_second_half(), get_second_half().get_first_half(),
              get_second_half().get_second_half()};
    }
    std::vector<AreaRange> children;
    for (Index index = 0; count > 1 && index < count; ++index) children.push_back({first + index, 1});
    return children;
  }
};

}  // namespace gridse::estimation
