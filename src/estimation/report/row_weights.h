#pragma once

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

void append_row_weights(const ZoneSolution& solution, std::vector<RowWeight>& weights);

}  // namespace gridse::estimation
