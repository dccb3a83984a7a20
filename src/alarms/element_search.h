#pragma once

// Finds the elements of an area's open alarms, wherever switching or a model activation has moved them.

#include <unordered_set>

#include "alarms/observation.h"
#include "reader/reader.h"

namespace gridse::alarms {

// Some elements of alarms.
class ElementSet {
 public:
  void add_elements(const Alarm& alarm) {
    ids_.at(alarm.kind()).insert(alarm.element_ids().begin(), alarm.element_ids().end());
  }
  // Removes those of `kinds` for which `plan` can have a value, and returns their kinds.
  Kinds remove_elements_of(const grid::FeederPlan& plan, Kinds kinds = Kinds().set());

  [[nodiscard]] bool contains(Kind kind, Id id) const { return ids_.at(kind).contains(id); }
  [[nodiscard]] bool is_empty() const { return std::ranges::all_of(ids_, &std::unordered_set<Id>::empty); }

 private:
  std::array<std::unordered_set<Id>, Kind_ARRAYSIZE> ids_;
};

// Where the elements of the open alarms are.
struct ElementLocations {
  ElementLocations() = default;
  explicit ElementLocations(const AlarmState& state);

  void add_groups(std::span<const protocol::FeederEstimate> groups);

  // By feeder ID: the kinds of the alarms that began in it, and of the elements that it has.
  std::map<Id, Kinds> alarm_kinds;
  std::map<Id, Kinds> element_kinds;
  ElementSet absent;
};

// What one search passes to the next, because it reads the plans of one area after another.
struct SearchHistory {
  std::set<Id> host_feeder_ids;
  // Of the model, if no other area had a feeder of the alarms. Only an activation moves one there.
  Digest directory_digest;
};

// Returns the feeders of `area`, and those of other areas that have an open alarm of `state` or one of its elements.
// `history` must outlive the result.
protocol::Future<protocol::Estimate> load_alarm_estimate(protocol::Reader& reader,
                                                         const protocol::Publication& publication, Id area,
                                                         const AlarmState& state, SearchHistory& history);

}  // namespace gridse::alarms
