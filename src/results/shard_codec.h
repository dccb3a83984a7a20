#pragma once

// The stored form of one feeder's result for one snapshot (feeder_result.proto).

#include <string>
#include <string_view>

#include "estimation/result.h"

namespace gridse::results {

// Results with identical bits have identical bytes.
std::string encode_feeder_result(const estimation::FeederResult& result);

// Restores every bit, except that leg powers and wire currents have single precision and channel estimates are not
// stored. Throws InputError for malformed bytes or a newer format version.
estimation::FeederResult decode_feeder_result(std::string_view bytes);

}  // namespace gridse::results
