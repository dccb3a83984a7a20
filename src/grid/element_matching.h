#pragma once

// Finds the element of the current model that each element of a new one continues. Converters number elements by their
// position, so an ID alone is no identity (journal/model-identity.md). Both networks are validated.

#include <optional>
#include <vector>

#include "grid/types.h"

namespace gridse::grid {

struct Network;

// An element of the current model. It is the predecessor only if it exists and has the same component.
struct Predecessor {
  Id id = 0;
  // The branch's from side is the predecessor's to side.
  bool is_reversed = false;
};

// Consecutive elements of the new model, whose predecessors are consecutive too or absent.
struct RenumberedRange {
  Id first_id = 0;
  Id last_id = 0;
  std::optional<Id> first_previous_id;
  bool is_reversed = false;

  bool operator==(const RenumberedRange&) const = default;
};

// Ascending and disjoint. An element in no range continues the one with its own ID.
using Renumbering = std::vector<RenumberedRange>;

std::optional<Predecessor> find_predecessor(const Renumbering& renumbering, Id id);

struct ElementMatching {
  // May be one element or two: the files agree on some of its ID, name and terminals, and disagree on the rest.
  struct AmbiguousPair {
    Id current_id = 0;
    Id next_id = 0;
  };

  Renumbering renumbering;
  // Their new elements have no predecessor.
  std::vector<AmbiguousPair> ambiguous_pairs;
};

ElementMatching match_elements(const Network& current, const Network& next);

}  // namespace gridse::grid
