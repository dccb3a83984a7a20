#pragma once

// The compact forms for storage and messages. Equal values give equal bytes. Decoding throws InputError.

#include <string>

#include "calibration/calibration.h"

namespace gridse::calibration {

std::string encode_calibration(const Calibration& calibration);
Calibration decode_calibration(std::string_view bytes);

std::string encode_proposal(const Proposal& proposal);
Proposal decode_proposal(std::string_view bytes);

}  // namespace gridse::calibration
