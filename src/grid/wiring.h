#pragma once

// How an element connects to the conductors of its nodes, if it is not one of PGM's three-phase elements
// (docs/three-phase.md). The element keeps its ID, its parameters, its statuses and its tap changer.

#include <algorithm>
#include <optional>
#include <vector>

#include "grid/network.h"

namespace gridse::grid {

// The number of a conductor within its node. 1 to 3 are the phases a to c.
using Conductor = std::uint8_t;
inline constexpr Conductor kGround = 0;
inline constexpr Conductor kNeutralConductor = 4;
inline constexpr Conductor kMaxConductor = 31;

// Its voltage is that of `first` relative to `second`. The end of a line's wire is a leg to ground.
struct Leg {
  Conductor first = kGround;
  Conductor second = kGround;

  bool operator==(const Leg&) const = default;
};

struct Wiring {
  // By terminal, in the order of the element's statuses. Legs with equal indices are the two ends of one wire, or the
  // coils of one core.
  std::vector<std::vector<Leg>> terminals;
  // Empty, or by terminal: the conductors from which it is disconnected although its status is closed.
  std::vector<std::vector<Conductor>> open_conductors;
  // Empty, or by rows the admittance matrix over the legs of all terminals, in S. It replaces the impedances and
  // admittances among the attributes of a generic branch, a shunt or a source.
  std::vector<Complex> admittance;
  // The voltage across a leg, in V, to which a specified power or a source's u_ref refers.
  std::optional<double> u_rated;
  // The reactive power that the coils of each side of a transformer draw to ground, relative to its first rating.
  std::optional<double> stray;

  [[nodiscard]] bool is_open(std::size_t terminal, Conductor conductor) const {
    return !open_conductors.empty() && std::ranges::count(open_conductors[terminal], conductor) > 0;
  }
  bool operator==(const Wiring&) const = default;
};

// Returns the element's wiring, or else the three phases to ground at each of `terminal_count` terminals.
const Wiring& get_wiring(const Network& network, Id id, std::size_t terminal_count);

// Returns the index of the leg's values in a per-phase attribute, and of a wire in a ConductorMatrix.
constexpr std::size_t get_phase_index(Leg leg) { return leg.first - 1U; }

// Returns the index into a ConductorMatrix.
constexpr std::size_t get_matrix_index(std::size_t first, std::size_t second) {
  const auto [column, row] = std::minmax(first, second);
  return (row * (row + 1) / 2) + column;
}

// Returns the IDs of the element's nodes, by terminal.
template <typename Element>
auto list_terminal_nodes(const Element& element) {
  if constexpr (requires { element.sides; }) {
    return std::array{element.sides[0].node, element.sides[1].node, element.sides[2].node};
  } else if constexpr (requires { element.from_node; }) {
    return std::array{element.from_node, element.to_node};
  } else if constexpr (requires { element.node; }) {
    return std::array{element.node};
  } else {
    return std::array<Id, 0>{};
  }
}

}  // namespace gridse::grid
