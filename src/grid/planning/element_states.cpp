#include "grid/planning/element_states.h"

#include <algorithm>

#include "grid/model_transition.h"
#include "grid/planning/area_conditions.h"

namespace gridse::grid {

const ElementChange& ElementStates::get_current_state(const ElementChange& file_state) const {
  const auto changed = changed_states_.find(file_state.id);
  return changed == changed_states_.end() ? file_state : changed->second;
}

std::optional<ElementChange> ElementStates::find_state(Id id) const {
  const std::optional<ElementChange> file_state = table_->find_state(id);
  if (!file_state || file_state->component == Component::kNode) {
    return std::nullopt;
  }
  return get_current_state(*file_state);
}

TopologyChange ElementStates::apply_change(const TopologyChange& change) {
  TopologyChange inverse;
  for (const ElementChange& element : change) {
    const ElementChange file_state = table_->find_state(element.id).value();
    ElementChange state = inverse.emplace_back(get_current_state(file_state));
    for (std::size_t side = 0; side < state.statuses.size(); ++side) {
      state.statuses[side] = element.statuses[side] ? element.statuses[side] : state.statuses[side];
    }
    state.tap_pos = element.tap_pos ? element.tap_pos : state.tap_pos;
    changed_states_.erase(element.id);
    if (state != file_state) {
      changed_states_.emplace(element.id, state);
    }
    for (const Index area : table_->list_areas(element.id)) {
      auto& [changed_ids, encoded] = areas_[area];
      encoded.reset();
      changed_ids.erase(element.id);
      if (state != file_state) {
        changed_ids.insert(element.id);
      }
    }
  }
  return inverse;
}

TopologyChange ElementStates::get_cumulative_change() const {
  TopologyChange change;
  for (const auto& [id, state] : changed_states_) {
    change.push_back(table_->remove_invalid_tap(state));
  }
  return change;
}

const std::string& ElementStates::encode_area_states(Index area) {
  auto& [changed_ids, encoded] = areas_[area];
  if (!encoded) {
    TopologyChange states;
    std::ranges::transform(changed_ids, std::back_inserter(states), [this](Id id) { return changed_states_.at(id); });
    encoded = encode_states(states);
  }
  return *encoded;
}

TopologyChange ElementStates::compute_retained_states(const ElementStates& previous,
                                                      const Renumbering& renumbering) const {
  TopologyChange retained;
  table_->visit_states([&](const ElementChange& file_state) {
    const std::optional<MappedElement> predecessor = find_predecessor(renumbering, file_state.id);
    std::optional<ElementChange> state = predecessor ? previous.find_state(predecessor->id) : std::nullopt;
    if (!predecessor || !state ||
        get_component_family(state->component) != get_component_family(file_state.component)) {
      return;
    }
    state = table_->remove_invalid_tap(transfer_state(*state, *predecessor, file_state));
    if (const ElementChange& own_state = get_current_state(file_state);
        state->statuses != own_state.statuses || (state->tap_pos && state->tap_pos != own_state.tap_pos)) {
      retained.push_back(*state);
    }
  });
  return retained;
}

TopologyChange ElementStates::list_open_states_and_taps() const {
  TopologyChange states;
  table_->visit_states([&](const ElementChange& file_state) {
    if (const ElementChange state = table_->remove_invalid_tap(get_current_state(file_state));
        state.tap_pos || std::ranges::count(state.statuses, std::optional(false)) > 0) {
      states.push_back(state);
    }
  });
  return states;
}

}  // namespace gridse::grid
