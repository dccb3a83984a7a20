#pragma once

// Runs the aggregation of this gateway's areas. The gateways of area 0 also run the areas that only earlier models had.

#include "aggregates/area_aggregator.h"

namespace gridse::aggregates {

class Aggregator {
 public:
  explicit Aggregator(protocol::Reader& reader) : reader_(reader) {}

  void start();
  void fill_report(protocol::NodeReport& report) const;
  Scrubber& get_scrubber() { return scrubber_; }

 private:
  void record_settings();
  void schedule_poll();
  void poll_areas();
  AreaAggregator& get_area(Index area) { return areas_.try_emplace(area, reader_, scrubber_, area).first->second; }

  protocol::Reader& reader_;
  Scrubber scrubber_{reader_};
  bool has_recorded_settings_ = false;
  std::map<Index, AreaAggregator> areas_;
  std::vector<Index> polled_areas_;
};

}  // namespace gridse::aggregates
