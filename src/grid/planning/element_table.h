#pragma once

// The component of every element of a model, its state in the model's file, and the areas whose plans depend on it.
// That is all that validating and recording a topology change needs. An element takes about three bytes, whatever its
// ID.

#include <span>

#include "grid/planning/planning_model.h"

namespace gridse::grid {

class ElementTable {
 public:
  // `area_elements` has the ascending IDs of the elements in each area's part.
  ElementTable(const PlanningModel& model, std::span<const std::vector<Id>> area_elements);
  // Takes the result of encode_table. Throws InputError for malformed bytes or a newer format version.
  explicit ElementTable(std::string_view bytes);

  [[nodiscard]] std::string encode_table() const;

  // Returns all statuses and the tap position in the file. The state of a node has only its ID and component.
  [[nodiscard]] std::optional<ElementChange> find_state(Id id) const;
  // Passes that of every element, ascending by ID.
  void visit_states(const std::function<void(const ElementChange&)>& visit) const;
  // Requires an element other than a node. Ascending.
  [[nodiscard]] std::span<const Index> list_areas(Id id) const;
  // Throws InputError like parse_topology_change.
  [[nodiscard]] TopologyChange parse_change(std::string_view json) const;
  // Returns `state` without a tap position outside the element's range. Only a model's file can set such a position.
  [[nodiscard]] ElementChange remove_invalid_tap(ElementChange state) const;

 private:
  // A few dozen rows, which a lookup decodes in turn.
  struct Block {
    Id first_id = 0;
    std::uint32_t offset = 0;  // into `rows_`
  };

  struct Row {
    ElementChange state;
    Index area_set = 0;
    Index range = 0;
  };

  template <typename MaybeConstTable>
  static void map_columns(MaybeConstTable& table, auto& message);
  // Stops once visit(const Row&) returns false.
  void visit_rows(std::size_t block, const auto& visit) const;
  [[nodiscard]] std::optional<Row> find_row(Id id) const;

  // As in planning_model.proto.
  std::string rows_;
  std::vector<Block> blocks_;
  std::vector<std::vector<Index>> area_sets_;
  std::vector<TapRange> ranges_;
};

}  // namespace gridse::grid
