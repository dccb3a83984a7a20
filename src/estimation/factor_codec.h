#pragma once

// Bit-exact encoding of what a feeder coordinator and the substation coordinator exchange.
// Decoding throws InputError unless all sizes and indices are consistent.

#include <string>
#include <string_view>

#include "estimation/border_factor.h"

namespace gridse::estimation {

std::string encode_factor(const BorderFactor& factor);
BorderFactor decode_factor(std::string_view bytes);

std::string encode_correction(const Correction& correction);
std::vector<std::string> encode_corrections(std::span<const Correction> corrections);
Correction decode_correction(std::string_view bytes);

}  // namespace gridse::estimation
