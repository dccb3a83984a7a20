#pragma once

// Translates the element IDs and sides of one network model to those of another. An ID that the mapping does not change
// need not exist in either model: a removed element keeps its ID until another element takes it.

#include <array>
#include <optional>
#include <vector>

#include "grid/components.h"

namespace gridse::grid {

// By side of an element, which is 0 for `from` and 1 for `to`: the same side in the other model.
using SideOrder = std::array<std::uint8_t, 3>;
inline constexpr SideOrder kSameSides{0, 1, 2};

// An element in the other model.
struct MappedElement {
  Id id = 0;
  SideOrder sides = kSameSides;

  bool operator==(const MappedElement&) const = default;
};

// Consecutive elements of the new model, whose predecessors are consecutive too or absent.
struct RenumberedRange {
  Id first_id = 0;
  Id last_id = 0;
  std::optional<Id> first_previous_id;
  SideOrder sides = kSameSides;

  bool operator==(const RenumberedRange&) const = default;
};

// Ascending and disjoint. An element in no range continues the one with its own ID.
using Renumbering = std::vector<RenumberedRange>;

// `range` must follow those of `renumbering`. It is omitted if it changes nothing.
void append_range(const RenumberedRange& range, Renumbering& renumbering);
std::optional<MappedElement> find_predecessor(const Renumbering& renumbering, Id id);

// Returns the component that stands for all into which an element of `component` can be converted.
Component get_component_family(Component component);

class ElementMapping {
 public:
  ElementMapping() = default;
  // Feeders that a network file declares have IDs of their own. Any other has the ID of an element.
  explicit ElementMapping(const Renumbering& renumbering, bool has_declared_feeders = false);

  // Both return std::nullopt if the other model has no such element, and may use the ID for another.
  [[nodiscard]] std::optional<MappedElement> find_successor(Id previous_id) const;
  [[nodiscard]] std::optional<MappedElement> find_predecessor(Id id) const;
  [[nodiscard]] std::optional<Id> find_successor_id(Id previous_id) const;
  // A feeder whose element has no successor keeps its ID.
  [[nodiscard]] Id map_feeder_id(Id previous_id) const {
    return has_declared_feeders_ ? previous_id : find_successor_id(previous_id).value_or(previous_id);
  }
  // Whether `id` stands for the same element, with the same sides, in both models.
  [[nodiscard]] bool preserves_element(Id id) const { return find_successor(id) == MappedElement{id}; }
  [[nodiscard]] bool is_identity() const { return backward_.empty(); }
  [[nodiscard]] const Renumbering& get_renumbering() const { return backward_; }
  [[nodiscard]] bool has_declared_feeders() const { return has_declared_feeders_; }

  [[nodiscard]] ElementMapping invert_mapping() const { return ElementMapping(forward_, has_declared_feeders_); }
  // Returns this mapping followed by `next`.
  [[nodiscard]] ElementMapping append_mapping(const ElementMapping& next) const;

  bool operator==(const ElementMapping&) const = default;

 private:
  // The renumbering of the opposite transition.
  Renumbering forward_;
  Renumbering backward_;
  bool has_declared_feeders_ = false;
};

}  // namespace gridse::grid
