#pragma once

#include <span>

#include "common/json_writer.h"
#include "estimation/result.h"

namespace gridse::results {

// Writes the row weights of `feeders` as one object of columns (docs/estimator.md#weights).
void write_weight_table(std::span<const estimation::FeederResult> feeders, JsonWriter& writer);

}  // namespace gridse::results
