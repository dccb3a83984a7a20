#pragma once

// A lossless code for the bus and branch tables of a zone whose values are rounded (estimation/report/rounding.h).
// A table is a bit stream of integers (common/bit_stream.h): the row count, and then for each row
//
//   bus      a bit that announces a new status and reason of 8 bits each, sigma, u_pu, u_angle
//   branch   sigma, the real and the imaginary part of the correction
//
// A sigma is a bit that is set unless all of the row's numbers are 0, which ends the row, and then the difference of
// its high bits from the previous sigma's. Values are counted in the step of the row's sigma, and those of a bus
// relative to the previous bus's.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "estimation/result.h"

namespace gridse::results {

// These return std::nullopt if a value is not rounded.
std::optional<std::string> encode_table(std::span<const estimation::BusEstimate> buses);
std::optional<std::string> encode_table(std::span<const estimation::BranchError> branches);

// These throw InputError for malformed bytes.
std::vector<estimation::BusEstimate> decode_bus_table(std::string_view bytes);
std::vector<estimation::BranchError> decode_branch_table(std::string_view bytes);

}  // namespace gridse::results
