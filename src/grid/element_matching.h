#pragma once

// Finds the element of the current model that each element of a new one continues. Converters number elements by their
// position, so an ID alone is no identity (journal/model-identity.md). Both networks are validated.

#include <map>

#include "grid/element_mapping.h"

namespace gridse::grid {

struct Network;

// By ID: a hash of the labels and terminals of each element that a model has removed, and whose ID is unused since.
using RemovedElements = std::map<Id, std::uint64_t>;

struct ElementMatching {
  // May be one element or two: the files agree on some of its ID, name and terminals, and disagree on the rest.
  struct AmbiguousPair {
    Id current_id = 0;
    Id next_id = 0;
  };

  // An element and its predecessor have the same component family.
  Renumbering renumbering;
  // Their new elements have no predecessor, unless they are split or joined branches.
  std::vector<AmbiguousPair> ambiguous_pairs;
  // Those of the new model.
  RemovedElements removed_elements;
  // In either model.
  bool has_declared_feeders = false;

  [[nodiscard]] ElementMapping make_mapping() const { return ElementMapping(renumbering, has_declared_feeders); }
  // Returns the current elements that may exist in the new model, but have no successor there, in ascending order.
  [[nodiscard]] std::vector<Id> list_unidentified_ids() const;
};

// `removed_elements` are those of `current`. One that returns unchanged continues itself.
ElementMatching match_elements(const Network& current, const Network& next, RemovedElements removed_elements = {});

}  // namespace gridse::grid
