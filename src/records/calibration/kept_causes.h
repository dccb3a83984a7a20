#pragma once

// Conversions between grid::KeptCause and its stored form.

#include "records/calibration/proposals.h"

namespace gridse::protocol {

void encode_causes(std::span<const grid::KeptCause> causes, KeptCauses::Group& group);
std::vector<grid::KeptCause> decode_causes(const KeptCauses::Group& group);

// Returns the causes of all groups as a proposal that replaces no entry of a calibration.
std::shared_ptr<const Proposals> make_cause_proposals(const KeptCauses& record);

}  // namespace gridse::protocol
