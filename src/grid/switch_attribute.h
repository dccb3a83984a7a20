#pragma once

// The attributes of an element that a switch report can set: its three statuses, as in ElementChange, and its tap.

#include "grid/topology_change.h"

namespace gridse::grid {

inline constexpr std::uint8_t kTapAttribute = 3;

inline std::optional<int> get_attribute(const ElementChange& change, std::uint8_t attribute) {
  return attribute == kTapAttribute ? change.tap_pos : std::optional<int>(change.statuses.at(attribute));
}

inline void set_attribute(ElementChange& change, std::uint8_t attribute, int value) {
  if (attribute == kTapAttribute) {
    change.tap_pos = value;
  } else {
    change.statuses.at(attribute) = value != 0;
  }
}

}  // namespace gridse::grid
