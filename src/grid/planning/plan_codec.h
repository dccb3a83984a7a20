#pragma once

// The stored form of a feeder plan (feeder_plan.proto).

#include <string>
#include <string_view>

#include "grid/plan.h"

namespace gridse::grid {

// Plans with identical bits have identical bytes, so a digest of the bytes identifies a plan.
std::string encode_feeder_plan(const FeederPlan& plan);

// Restores every bit. Throws InputError for malformed bytes, an index out of range or a newer format version.
FeederPlan decode_feeder_plan(std::string_view bytes);

}  // namespace gridse::grid
