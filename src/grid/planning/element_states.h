#pragma once

// The current statuses and taps of a model's elements, as the differences from its file.

#include <memory>
#include <set>

#include "grid/element_mapping.h"
#include "grid/planning/element_table.h"

namespace gridse::grid {

class ElementStates {
 public:
  explicit ElementStates(std::shared_ptr<const ElementTable> table) : table_(std::move(table)) {}

  [[nodiscard]] const ElementTable& get_table() const { return *table_; }
  // Returns the current statuses and tap of an element other than a node.
  [[nodiscard]] std::optional<ElementChange> find_state(Id id) const;

  // `change` must be valid. Returns its inverse.
  TopologyChange apply_change(const TopologyChange& change);

  // Returns one change that leads from the model to the current states; it is empty if they are equal.
  [[nodiscard]] TopologyChange get_cumulative_change() const;
  // Returns the part of it that concerns `area`, as by encode_states. The result is cached until that part changes.
  const std::string& encode_area_states(Index area);
  // Has the effect of grid::compute_retained_states on the networks of `previous` and of these states.
  [[nodiscard]] TopologyChange compute_retained_states(const ElementStates& previous,
                                                       const Renumbering& renumbering = {}) const;
  // Returns the change that sets every status that is 0, and every tap position that is within its range.
  [[nodiscard]] TopologyChange list_open_states_and_taps() const;

 private:
  struct AreaStates {
    std::set<Id> changed_ids;
    std::optional<std::string> encoded;
  };

  [[nodiscard]] const ElementChange& get_current_state(const ElementChange& file_state) const;

  std::shared_ptr<const ElementTable> table_;
  // By ID: the current state of each element whose state in the file differs.
  std::map<Id, ElementChange> changed_states_;
  std::map<Index, AreaStates> areas_;
};

}  // namespace gridse::grid
