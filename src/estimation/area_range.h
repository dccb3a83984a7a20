#pragma once

// The shape of the reduction tree above the areas. Areas are numbered by recursive bisection, so halving their range is
// a nested dissection.

#include <vector>

#include "grid/types.h"

namespace gridse::estimation {

// A range with more areas has two children. A node's cost is cubic in its children's borders, so a deeper tree is
// faster.
inline constexpr Index kAreaFanInLimit = 8;

// One area, or a region of consecutive areas.
struct AreaRange {
  Index first = 0;
  Index count = 1;

  auto operator<=>(const AreaRange&) const = default;
  [[nodiscard]] bool contains(Index area) const { return first <= area && area < first + count; }

  // Empty for one area.
  [[nodiscard]] std::vector<AreaRange> list_children() const {
    if (count > kAreaFanInLimit) return {{first, count / 2}, {first + (count / 2), count - (count / 2)}};
    std::vector<AreaRange> children;
    for (Index index = 0; count > 1 && index < count; ++index) children.push_back({first + index, 1});
    return children;
  }
};

}  // namespace gridse::estimation
