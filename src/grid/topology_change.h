#pragma once

// A topology change sets switch statuses and tap positions. Its JSON form is the `data` of a PGM update dataset:
//
//   {"line": [{"id": 7, "from_status": 1, "to_status": 1}], "transformer": [{"id": 9, "tap_pos": -2}]}
//
// Unlike in PGM, a sensor has a `status` too: 0 adds it to Network::excluded_sensors, and 1 removes it.

#include <functional>

#include "grid/network.h"

namespace gridse::grid {

// An empty member leaves the attribute unchanged.
struct ElementChange {
  Id id = 0;
  Component component = Component::kLine;
  // from_status and to_status of a branch, status_1 to status_3 of a three-winding transformer, status of an appliance
  // or a sensor.
  std::array<std::optional<bool>, 3> statuses;
  std::optional<int> tap_pos;
  std::optional<double> g1, b1;  // of a shunt; only an offline scenario may set them

  bool operator==(const ElementChange&) const = default;
};

// At most one entry per element.
using TopologyChange = std::vector<ElementChange>;

// The valid values of tap_pos.
struct TapRange {
  int lowest = 0;
  int highest = 0;

  [[nodiscard]] bool contains(int position) const { return position >= lowest && position <= highest; }
};

template <typename AnyTransformer>
TapRange get_tap_range(const AnyTransformer& transformer) {
  return {std::min(transformer.tap_min, transformer.tap_max), std::max(transformer.tap_min, transformer.tap_max)};
}

// Returns the range of the transformer at `location` if `change` sets a tap_pos outside it.
std::optional<TapRange> find_violated_tap_range(const ElementChange& change, const Network& network,
                                                ElementLocation location);

// Appends the entries of `source` to `target`. For an element that has an entry there, only the tap_pos is replaced.
void merge_tap_positions(const TopologyChange& source, TopologyChange& target);

using ElementFinder = std::function<std::optional<ElementLocation>(Id)>;

// Throws InputError for malformed JSON, an unknown or repeated element, an attribute that is neither a status nor
// tap_pos, a tap_pos outside the tap range, or a change that sets nothing. Validity does not depend on the current
// statuses and taps, so `network` may be of any topology version.
TopologyChange parse_topology_change(std::string_view json, const Network& network, const ElementIndex& index);
// The same with another index. Only the transformers of `network` are read.
TopologyChange parse_topology_change(std::string_view json, const Network& network, const ElementFinder& find_element);

// Returns canonical JSON: changes that set the same attributes to the same values have the same bytes.
std::string format_topology_change(const TopologyChange& change);

// Returns `json` without nulls, absent values and empty lists, and with integers for all statuses and positions. The
// elements of a component keep their order. Returns std::nullopt if `json` is invalid for every network.
std::optional<std::string> normalize_topology_change(std::string_view json);

// Applies all of `change`, or throws InputError and leaves `network` unchanged. Returns the change that undoes it.
TopologyChange apply_topology_change(const TopologyChange& change, const ElementIndex& index, Network& network);

// Returns `network` with its normal states as its states.
Network apply_normal_states(Network network);

}  // namespace gridse::grid
