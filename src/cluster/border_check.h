#pragma once

// Verifies, before each commit, that all zones that hold a border bus report identical bits for it. A worker compares
// the zones of one feeder, and the coordinator compares the feeders.

#include <array>
#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "cluster/schema/messages.pb.h"
#include "estimation/result.h"
#include "grid/plan_view.h"

namespace gridse::protocol {

// `shared_bus_ids` includes every bus that another plan holds.
BorderReport make_border_report(const grid::PlanView& plan, const std::unordered_set<Id>& shared_bus_ids,
                                const estimation::FeederResult& result);

class BorderCheck {
 public:
  using Words = std::array<std::uint64_t, 4>;

  // Returns whether this is the first value for the bus, or for that conductor of it.
  bool add_value(Id bus_id, const Words& words);
  void add_report(const BorderReport& report);
  // Returns the values of all buses except `excluded_bus_ids`, which is ascending.
  [[nodiscard]] BorderReport make_report(std::span<const Id> excluded_bus_ids) const;
  [[nodiscard]] std::optional<Id> get_mismatched_bus_id() const { return mismatched_bus_id_; }

 private:
  // By the number of the conductor, in the high half, and the bus ID.
  std::unordered_map<std::uint64_t, Words> values_;
  std::optional<Id> mismatched_bus_id_;
};

}  // namespace gridse::protocol
