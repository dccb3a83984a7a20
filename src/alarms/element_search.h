#pragma once

// Finds the elements of an area's open alarms, wherever switching or a model activation has moved them.

#include <unordered_set>

#include "alarms/alarms.pb.h"
#include "alarms/input_scope.h"
#include "protocol/reader/reader.h"

namespace gridse::alarms {

// The elements of some alarms that no plan so far has reported.
class AbsentElements {
 public:
  void add_element(Kind kind, Id id) { (kind == OVERLOAD ? branch_ids_ : node_ids_).insert(id); }
  // Removes those for which `plan` can have a value, and returns whether there was one.
  bool remove_elements_of(const protocol::GroupPlan& plan);

  [[nodiscard]] bool contains(Kind kind, Id id) const {
    return (kind == OVERLOAD ? branch_ids_ : node_ids_).contains(id);
  }
  [[nodiscard]] bool is_empty() const { return node_ids_.empty() && branch_ids_.empty(); }

 private:
  std::unordered_set<Id> node_ids_;
  std::unordered_set<Id> branch_ids_;
};

// Adds the inputs of the `exposed` feeders that have an element of an open alarm of `state`, and of those within two
// borders. Beyond InputScope::kAdjacentFeeders it adds those of all feeders, and for kAdjacentAreas the feeders of the
// two areas whose numbers are nearest to `area`.
protocol::Future<protocol::Estimate> add_exposure_inputs(protocol::Reader& reader,
                                                         const protocol::Publication& publication, Id area,
                                                         const AlarmState& state, const ExposedFeeders& exposed,
                                                         InputScope scope, const protocol::Estimate& estimate);

// Returns the feeders of `area`, and those of other areas that have an open alarm of `state` or one of its elements.
// `host_feeder_ids` caches the latter between calls, because a search reads the plans of one area after another. It
// must outlive the result.
protocol::Future<protocol::Estimate> load_alarm_estimate(protocol::Reader& reader,
                                                         const protocol::Publication& publication, Id area,
                                                         const AlarmState& state, std::set<Id>& host_feeder_ids);

}  // namespace gridse::alarms
