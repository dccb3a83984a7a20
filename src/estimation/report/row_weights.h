#pragma once

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

RowWeight make_bus_weight(const grid::ZonePlan& plan, Index bus, double lowest_sigma);

void append_row_weights(const ZoneSolution& solution, std::vector<RowWeight>& weights);

}  // namespace gridse::estimation
