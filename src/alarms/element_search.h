#pragma once

// Finds the elements of an area's open alarms, wherever switching or a model activation has moved them.

#include <unordered_set>

#include "alarms/alarms.pb.h"
#include "reader/reader.h"

namespace gridse::alarms {

// The elements of some alarms that no plan so far has reported.
class AbsentElements {
 public:
  void add_element(Kind kind, Id id) { ids_.at(kind).insert(id); }
  // Removes those for which `plan` can have a value, and returns whether there was one.
  bool remove_elements_of(const protocol::GroupPlan& plan);

  [[nodiscard]] bool contains(Kind kind, Id id) const { return ids_.at(kind).contains(id); }
  [[nodiscard]] bool is_empty() const { return std::ranges::all_of(ids_, &std::unordered_set<Id>::empty); }

 private:
  std::array<std::unordered_set<Id>, Kind_ARRAYSIZE> ids_;
};

AbsentElements list_elements(const Alarm& alarm, AbsentElements elements = {});
AbsentElements list_open_elements(const AlarmState& state);

// Returns the feeders of `area`, and those of other areas that have an open alarm of `state` or one of its elements.
// `host_feeder_ids` caches the latter between calls, because a search reads the plans of one area after another. It
// must outlive the result.
protocol::Future<protocol::Estimate> load_alarm_estimate(protocol::Reader& reader,
                                                         const protocol::Publication& publication, Id area,
                                                         const AlarmState& state, std::set<Id>& host_feeder_ids);

}  // namespace gridse::alarms
