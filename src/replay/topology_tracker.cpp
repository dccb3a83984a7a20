#include "replay/topology_tracker.h"

#include <algorithm>

namespace gridse::replay {
namespace {

template <typename Element>
void copy_state(const Element& element, grid::ElementChange& state) {
  if constexpr (requires { element.status; }) state.statuses = {element.status};
  if constexpr (requires { element.from_status; }) state.statuses = {element.from_status, element.to_status};
  if constexpr (requires { element.sides; }) {
    state.statuses = {element.sides[0].status, element.sides[1].status, element.sides[2].status};
  }
  if constexpr (requires { element.tap_pos; }) {
    const auto [lowest, highest] = std::minmax(element.tap_min, element.tap_max);
    state.tap_pos = std::clamp(element.tap_pos.value_or(element.tap_nom), lowest, highest);
  }
}

}  // namespace

void TopologyTracker::record_change(const grid::TopologyChange& change) {
  for (const grid::ElementChange& element : change) {
    if (grid::is_sensor(element.component)) continue;  // A scenario does not say which sensors are excluded.
    const grid::ElementChange initial_state = get_initial_state(element.id);
    grid::ElementChange& state = changed_states_.try_emplace(element.id, initial_state).first->second;
    for (std::size_t side = 0; side < state.statuses.size(); ++side) {
      if (element.statuses[side].has_value()) state.statuses[side] = element.statuses[side];
    }
    if (element.tap_pos) state.tap_pos = element.tap_pos;
    if (state == initial_state) changed_states_.erase(element.id);
  }
}

grid::TopologyChange TopologyTracker::advance_to_state(const grid::TopologyChange& deviation) {
  std::map<Id, grid::ElementChange> previous_states = std::exchange(changed_states_, {});
  record_change(deviation);
  grid::TopologyChange transition;
  for (const auto& [id, state] : changed_states_) {
    const auto previous = previous_states.extract(id);
    if (!previous || previous.mapped() != state) transition.push_back(state);
  }
  for (const auto& [id, state] : previous_states) transition.push_back(get_initial_state(id));
  return transition;
}

grid::ElementChange TopologyTracker::get_state(Id id) const {
  const auto entry = changed_states_.find(id);
  return entry == changed_states_.end() ? get_initial_state(id) : entry->second;
}

grid::ElementChange TopologyTracker::get_initial_state(Id id) const {
  const grid::ElementLocation location = index_.get_element(id);
  grid::ElementChange state{.id = id, .component = location.component};
  grid::visit_equipment(network_, [&](grid::Component component, const auto& elements) {
    if (component == location.component) copy_state(elements[location.index], state);
  });
  return state;
}

}  // namespace gridse::replay
