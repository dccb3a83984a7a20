#pragma once

// The statistics of one area's published values during one interval.

#include <boost/unordered/unordered_flat_map.hpp>

#include "aggregates/rows.h"
#include "grid/element_mapping.h"
#include "reader/estimate.h"

namespace gridse::aggregates {

class Accumulator {
 public:
  // `mapping` leads from the estimate's model to that of the rows. An element without an ID there is omitted.
  void add_estimate(const protocol::Estimate& estimate, const grid::ElementMapping& mapping);
  void add_rows(const std::vector<Row>& rows);

  [[nodiscard]] bool is_empty() const { return rows_.empty(); }
  [[nodiscard]] std::vector<Row> list_rows(std::int64_t start_time_ms, std::int64_t end_time_ms) const;

 private:
  void add_zones(const protocol::Estimate& estimate);
  void add_voltages(const grid::ZonePlan& plan, const estimation::ZoneResult& result);
  void add_phases(const grid::ZonePlan& plan, std::span<const grid::PlanNode> conductors,
                  const estimation::ZoneResult& result);
  void add_voltage(Id bus_id, Channel channel, const estimation::BusEstimate& bus,
                   const estimation::ZoneResult& result);
  void add_loadings(const grid::ZonePlan& plan, const estimation::ZoneResult& result);
  void add_sample(Id element_id, Channel channel, double value, const estimation::ZoneResult& result);
  Statistics& find_or_add_series(Id element_id, Channel channel);

  // In the order of their first samples. Estimates repeat that order, so most lookups end at `next_index_`.
  std::vector<Row> rows_;
  Index next_index_ = 0;
  boost::unordered_flat_map<std::pair<Id, Channel>, Index> row_indices_;
};

}  // namespace gridse::aggregates
