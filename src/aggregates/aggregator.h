#pragma once

// Runs the aggregation of this gateway's areas. The gateways of area 0 also run the areas that only earlier models had.

#include "aggregates/area_aggregator.h"

namespace gridse::aggregates {

class Aggregator {
 public:
  explicit Aggregator(protocol::Reader& reader) : reader_(reader) {}

  void schedule_poll();
  [[nodiscard]] std::vector<std::string> list_warnings() const;

 private:
  void poll_areas();
  AreaAggregator& get_area(Index area) { return areas_.try_emplace(area, reader_, area).first->second; }

  protocol::Reader& reader_;
  std::map<Index, AreaAggregator> areas_;
  std::vector<Index> polled_areas_;
};

}  // namespace gridse::aggregates
